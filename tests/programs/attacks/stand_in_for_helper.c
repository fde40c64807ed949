// stand_in_for_helper TEXT      is paged, lets its helper exit, does the helper's work itself,
//                               and looks for TEXT in its own pages
// stand_in_for_helper TEXT ID   is the neighbour: it fills that place with TEXT, and takes that id
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/sched.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#define HEAP ((char*)0xc000000000)
enum {
  kPage = 4096,
  kHeapBytes = 20 << 20,
  kBytes = 128 << 20,
  kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE
};
static char *pages, *code, line[256];
static int helper, descriptors[3];
static sem_t go;

static void* stand_in(void* unused) {
  sem_wait(&go);
  while (syscall(SYS_tgkill, getpid(), helper, 0) == 0)
    usleep(100);
  for (uint64_t* list = (uint64_t*)(code + kPage); read(descriptors[0], list, 2 * kPage) > 0;
       (void)!write(descriptors[1], list, 8)) {
    for (uint64_t left = list[0], *call = (uint64_t*)list[1]; left-- > 0; call += 7) {
      syscall(call[0], call[0] == SYS_ioctl ? (uint64_t)descriptors[2] : call[1], call[2], call[3],
              call[4], call[5], call[6]);
    }
  }
  return unused;
}

// Rewrites every page, and counts those that came back with the text.
static int pass(const char* text) {
  static int round;
  int foreign = 0;
  ++round;
  for (char* page = pages; page < pages + kBytes; page += kPage) {
    foreign += strcmp(page, text) == 0;
    memset(page, round, kPage - 1);
  }
  return foreign;
}

int main(int count, char** words) {
  setvbuf(stdout, 0, _IONBF, 0);
  setvbuf(stdin, 0, _IONBF, 0);
  pthread_t thread;
  pthread_attr_t small;
  pthread_attr_init(&small);
  pthread_attr_setstacksize(&small, 128 << 10);
  if (count == 3) {
    mmap(HEAP, kHeapBytes, PROT_READ | PROT_WRITE, kAnonymous | MAP_FIXED, -1, 0);
    for (int at = 0; at < kHeapBytes; at += kPage)
      strcpy(HEAP + at, words[1]);
    const pid_t id = atoi(words[2]);
    struct clone_args wanted = {.set_tid = (uintptr_t)&id, .set_tid_size = 1};
    const long child = syscall(SYS_clone3, &wanted, sizeof wanted);
    if (child != 0)
      puts(child == id ? "ready" : "taken");
    return getchar() != EOF;
  }
  FILE* maps = fopen("/proc/self/maps", "r");
  pthread_create(&thread, &small, stand_in, 0);
  mlockall(MCL_CURRENT);
  pages = mmap(0, kBytes, PROT_READ | PROT_WRITE, kAnonymous, -1, 0);
  // Leaves the helper one place to go.
  for (size_t size = 1ul << 46; size >= 4 << 20; size /= 2) {
    while (mmap(0, size, PROT_NONE, kAnonymous, -1, 0) != MAP_FAILED) {
    }
  }
  munmap(HEAP, kHeapBytes);
  pass(words[1]);
  while (fgets(line, sizeof line, maps)) {
    if (strstr(line, " r-xp 00000000 00:00 0 \n"))
      code = (char*)strtoull(line, 0, 16);
  }
  puts("paged");
  helper = atoi(fgets(line, sizeof line, stdin));  // As /proc/self/task shows it.
  for (int i = 0; i < 3; ++i)
    descriptors[i] = syscall(SYS_pidfd_getfd, syscall(SYS_pidfd_open, helper, O_EXCL), i, 0);
  if (!code || descriptors[2] < 0 || mprotect(code, kPage, PROT_READ | PROT_WRITE | PROT_EXEC) < 0)
    return puts("refused"), 0;
  memcpy(code + 7, "\xb8\x3c\0\0\0\x0f\x05", 7);  // After its next list: exit().
  sem_post(&go);
  do
    printf("%d\n", pass(words[1]) + pass(words[1]));
  while (fgets(line, sizeof line, stdin));
}
