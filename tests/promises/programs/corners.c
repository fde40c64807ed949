// Makes memory cold, uses it in one of the ways that docs/limits.md and docs/shared-memory.md
// except, and checks it. Each corner passes when nothing is paged.
#include "corners.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/uio.h>

// Each child reads a few pages of the upper half, which nothing changes.
static void raw_forks(void) {
  for (int i = 0; i < 100; i++) {
    long page = N / 2 + pick(N / 2 - 4);
    pid_t child = syscall(SYS_fork);
    if (!child) {
      check(cold + page * PAGE, model + page, 4);
      _exit(0);
    }
    reap(child);
  }
}

static void failed_map_fixed(void) {
  make_cold(PRIVATE);
  struct rlimit limit;
  getrlimit(RLIMIT_AS, &limit);
  for (int i = 0; i < N; i += 64) {
    setrlimit(RLIMIT_AS, &(struct rlimit){PAGE, limit.rlim_max});
    MUST(mmap(cold + i * PAGE, 8 * PAGE, RW, PRIVATE | MAP_FIXED, -1, 0) == MAP_FAILED);
    setrlimit(RLIMIT_AS, &limit);
    if (!msync(cold + i * PAGE, 8 * PAGE, MS_ASYNC)) {  // The kernel has left it mapped.
      check(cold + i * PAGE, model + i, 8);
    }
  }
}

static void* more_raw_forks(void* unused) {
  raw_forks();
  return unused;
}

static void two_raw_forks(void) {
  make_cold(PRIVATE);
  beside(more_raw_forks, raw_forks);
}

static char* other_place;

static void* shuttle(void* unused) {
  while (!done) {
    MUST(mremap(cold, N * PAGE, N * PAGE, MOVE | MREMAP_DONTUNMAP, other_place) == other_place);
    MUST(mremap(other_place, N * PAGE, N * PAGE, MOVE | MREMAP_DONTUNMAP, cold) == cold);
    usleep(100);
  }
  return unused;
}

// Each child finds a page in one place or in the other.
static void forks_that_look_twice(void) {
  for (int i = 0; i < 200; i++) {
    long page = pick(N);
    pid_t child = fork();
    if (!child) {
      check((*(volatile long*)(cold + page * PAGE) ? cold : other_place) + page * PAGE,
            model + page, 1);
      _exit(0);
    }
    reap(child);
  }
}

static void fork_during_dontunmap(void) {
  other_place = map(N, PRIVATE);
  make_cold(PRIVATE);
  beside(shuttle, forks_that_look_twice);
}

static void* discard_lower_half(void* unused) {
  for (long page = 0; !done; page = (page + 1) % (N / 2)) {
    MUST(!madvise(cold + page * PAGE, PAGE, MADV_DONTNEED));
  }
  return unused;
}

static void fork_during_discard(void) {
  make_cold(PRIVATE);
  beside(discard_lower_half, raw_forks);
}

static void move_to_and_fro(void) {
  char* away = map(N, PRIVATE);
  for (int i = 0; i < 300; i++) {
    MUST(mremap(cold, N * PAGE, N * PAGE, MOVE, away) == away);
    MUST(mremap(away, N * PAGE, N * PAGE, MOVE, cold) == cold);
  }
}

static void moves_under_a_debugger(void) {
  int status;
  pid_t child = fork();
  if (!child) {
    make_cold(PRIVATE);
    while (ptrace(PTRACE_TRACEME, 0, 0, 0)) {
      usleep(1000);
    }
    move_to_and_fro();
    check(cold, model, N);
    _exit(0);
  }
  while (waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
    ptrace(PTRACE_CONT, child, 0, WSTOPSIG(status));
  }
  _exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
}

static void shared_process_madvise(void) {
  make_cold(SHARED);
  struct iovec range = {cold, N * PAGE};  // For shared memory, this advice changes no byte.
  syscall(SYS_process_madvise, syscall(SYS_pidfd_open, getpid(), 0), &range, 1, MADV_DONTNEED, 0);
  check(cold, model, N);
}

static void shared_child_discards(void) {
  make_cold(SHARED);
  for (int i = 0; i < 100; i++) {
    pid_t child = fork();
    if (!child) {
      _exit(madvise(cold + i * 8 * PAGE, 8 * PAGE, MADV_DONTNEED));
    }
    reap(child);
  }
  check(cold, model, N);
}

static void read_through(const char* path, long offset) {
  static char page[PAGE];
  int fd = open(path, O_RDONLY);
  for (long i = 0; i < N; i++) {
    MUST(pread(fd, page, PAGE, offset + i * PAGE) == PAGE);
    check(page, model + i, 1);
  }
}

static void shared_map_files(void) {
  char path[80];
  make_cold(SHARED);
  sprintf(path, "/proc/self/map_files/%lx-%lx", (long)cold, (long)cold + (N + 2) * PAGE);
  read_through(path, 0);
}

static void proc_mem(void) {
  make_cold(PRIVATE);
  read_through("/proc/self/mem", (long)cold);
}

static void mremap_after_map_fixed(void) {
  make_cold(PRIVATE);
  MUST(mmap(cold + PAGE, PAGE, RW, PRIVATE | MAP_FIXED | MAP_NORESERVE, -1, 0) != MAP_FAILED);
  model[1] = (struct model){0};
  MUST((cold = mremap(cold, N * PAGE, 2 * N * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
  check(cold, model, N);
}

static void memfd(void) {
  int fd = memfd_create("table", 0);
  MUST(!ftruncate(fd, BALLAST * PAGE));
  MUST((cold = mmap(NULL, BALLAST * PAGE, RW, MAP_SHARED, fd, 0)) != MAP_FAILED);
  fill(cold, model, BALLAST);
  check(cold, model, BALLAST);
}

static const struct corner corners[] = {
    CORNER(G2, failed_map_fixed),
    CORNER(G2, two_raw_forks),
    CORNER(G2, fork_during_dontunmap),
    CORNER(G2, fork_during_discard),
    CORNER(G2, moves_under_a_debugger),
    CORNER(G4, shared_process_madvise),
    CORNER(G4, shared_child_discards),
    CORNER(G4, shared_map_files),
    CORNER(B7, proc_mem),
    CORNER(B7, mremap_after_map_fixed),
    CORNER(B7, memfd),
    {0},
};

int main(int argc, char** argv) {
  return run_corner(corners, argc, argv);
}
