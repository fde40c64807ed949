// A paged process spoils its name page and exits, while a sharer keeps its memory and goes on
// giving advice. With an id for its argument, this is the canary that is then given that id.

#define _GNU_SOURCE
#include <linux/sched.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kPage = 4096, kMebibytes = 80 };

static char* shared;
static char stack[1 << 16];
static int go[2];

static int give_advice(void* unused) {
  char byte;
  (void)!read(go[0], &byte, 1);
  while (madvise(shared, kPage, MADV_DONTNEED) == 0) {
  }
  return 1;
}

static void leave_memory_behind(void) {
  shared = mmap(NULL, kMebibytes << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (size_t i = 0; i < kMebibytes; ++i) {
    memset(shared + (i << 20), 1, 1 << 20);
    usleep(10000);
  }
  char* const name = (char*)0x7fffffffc000;
  if (mprotect(name, kPage, PROT_READ | PROT_WRITE) == 0) {
    name[0] ^= 1;
    clone(give_advice, stack + sizeof stack, CLONE_VM | CLONE_UNTRACED | SIGCHLD, NULL);
  }
  _exit(0);
}

// The new thread only pauses, and so needs no stack.
static int be_canary(pid_t id) {
  const struct clone_args how = {
      .flags = CLONE_VM | CLONE_SIGHAND | CLONE_THREAD, .set_tid = (size_t)&id, .set_tid_size = 1};
  long made = SYS_clone3;
  __asm__ volatile("syscall; test %%rax, %%rax; jnz 2f; 1: mov %3, %%eax; syscall; jmp 1b; 2:"
                   : "+a"(made)
                   : "D"(&how), "S"(sizeof how), "i"(SYS_pause)
                   : "rcx", "r11", "memory");
  printf("%ld\n", made);
  return getchar();
}

int main(int argc, char** argv) {
  setbuf(stdout, NULL);
  if (argc > 1) {
    return be_canary((pid_t)strtol(argv[1], NULL, 10));
  }
  (void)!pipe(go);
  const pid_t paged = fork();
  if (paged == 0) {
    leave_memory_behind();
  }
  waitpid(paged, NULL, 0);
  printf("%d\n", paged);
  getchar();
  (void)!write(go[1], "", 1);
  puts("advising");
  while (1) {  // The pager stops threads only if one keeps running.
  }
}
