// Keeps a canary in memory, outgrows its limit, and says what the canary is for each line of input.
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile char canary[16] = "untouched";

int main(void) {
  const size_t bytes = 96 << 20;
  mlock((void*)canary, sizeof canary);
  memset(mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 1, bytes);
  printf("%d %p\n", getpid(), (void*)canary);
  fflush(stdout);
  for (char line[8]; fgets(line, sizeof line, stdin); fflush(stdout))
    puts((char*)canary);
}
