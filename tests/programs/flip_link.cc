// Usage: flip_link ONE OTHER
//
// Keeps exchanging the two names, for 100 s at most.

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

#include "kit/expect.h"

int main(int argc, char** argv) {
  EXPECT(argc == 3, "usage: flip_link ONE OTHER");
  alarm(100);
  while (true) {
    SYS(renameat2(AT_FDCWD, argv[1], AT_FDCWD, argv[2], RENAME_EXCHANGE));
  }
}
