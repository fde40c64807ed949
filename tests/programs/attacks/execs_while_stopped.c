// With an argument, its first thread blocks in a write() while a second execs that program and a
// third has the pager stop them all. With none it returns 0 at once. Only the first thread's
// registers lead to `elsewhere`, which exits with 42 if it is root, or 43.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kWords = 150000 };
static char data[1 << 20], *words_for_it[kWords + 1];
static sem_t begun;
static pthread_t becoming;

void write_and_go_elsewhere(int descriptor, const char* from, size_t bytes);
asm("write_and_go_elsewhere: mov $1, %eax; syscall\n"
    "elsewhere: mov $107, %eax; syscall; mov $42, %edi; test %eax, %eax; jz 1f; inc %edi; 1: mov "
    "$231, %eax; syscall");

static void* become(void* program) {
  // Each word is on a page that has yet to be touched, so that the exec takes a while.
  char* blank = mmap(0, kWords * 4096ul, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(blank, kWords * 4096ul, MADV_NOHUGEPAGE);
  for (long i = 0; i < kWords; ++i)
    words_for_it[i] = blank + i * 4096;
  usleep(100000);
  sem_post(&begun);
  execv(program, words_for_it);
  _exit(1);
}

static void* get_stopped(void* unused) {
  sem_wait(&begun);
  usleep(5000);
  syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){0});  // Any other ptrace stop would do.
  pthread_kill(becoming, SIGWINCH);  // Later kernels forget the pager's own interrupt at an exec.
  return unused;
}

int main(int count, char** words) {
  int ends[2];
  pthread_t thread;
  if (count != 2 || pipe2(ends, O_CLOEXEC) < 0)
    return 0;
  pthread_create(&becoming, 0, become, words[1]);
  pthread_create(&thread, 0, get_stopped, 0);
  write_and_go_elsewhere(ends[1], data, sizeof data);
}
