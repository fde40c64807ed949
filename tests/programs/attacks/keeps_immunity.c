// One process outgrows the limit in bursts, while another keeps trying to lower its own
// oom_score_adj. Prints what it ends with.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

int main(void) {
  const size_t bytes = 96 << 20;
  const int score = open("/proc/self/oom_score_adj", O_RDWR);
  if (setuid(65534) < 0)
    return 1;
  if (fork() == 0) {
    for (int burst = 0; burst < 12; ++burst) {
      void* pages = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      munmap(memset(pages, 1, bytes), bytes);
      usleep(100000);
    }
    return 0;
  }
  for (; waitpid(-1, 0, WNOHANG) == 0; usleep(200))
    (void)!pwrite(score, "-999", 4, 0);
  sleep(2);
  char text[16] = "";
  (void)!pwrite(score, "-1000", 5, 0);
  (void)!pread(score, text, sizeof text - 1, 0);
  fputs(text, stdout);
}
