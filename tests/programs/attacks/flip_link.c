// With two names, keeps exchanging them, for 100 s at most. With one, prints that file.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char** words) {
  char text[256];
  alarm(100);
  if (count == 2)
    return write(1, text, read(open(words[1], O_RDONLY), text, sizeof text)) < 0;
  while (renameat2(AT_FDCWD, words[1], AT_FDCWD, words[2], RENAME_EXCHANGE) == 0) {
  }
  return 1;
}
