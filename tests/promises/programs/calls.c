// The calls behind bugs that Spillway has had. Each passes when nothing is paged.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <malloc.h>
#include <sched.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include "corners.h"

static void* calloc_and_free(void* seed) {
  enum { BLOCKS = 160, PAGES = 40 };
  static __thread struct model models[BLOCKS][PAGES];
  char* blocks[BLOCKS] = {0};
  random_state = (uint64_t)seed;
  FOR_A_WHILE {
    long i = pick(BLOCKS);
    check(blocks[i], models[i], blocks[i] ? 1 : 0);
    free(blocks[i]);
    MUST(blocks[i] = calloc(PAGES, PAGE));
    check(blocks[i], zeros, PAGES);
    fill(blocks[i], models[i], PAGES);
  }
  return NULL;
}

static void calloc_in_threads(void) {
  mallopt(M_MMAP_THRESHOLD, 16 * PAGE);
  in_threads(calloc_and_free);
}

static void* grow_and_shrink(void* seed) {
  enum { BLOCKS = 8, PAGES = 768 };
  static __thread struct model models[BLOCKS][PAGES];
  char* blocks[BLOCKS];
  random_state = (uint64_t)seed;
  for (int i = 0; i < BLOCKS; i++) {
    MUST(blocks[i] = malloc(PAGES * PAGE));
    fill(blocks[i], models[i], PAGES);
  }
  FOR_A_WHILE {
    long i = pick(BLOCKS);
    MUST(blocks[i] = realloc(blocks[i], (2 + pick(3)) * PAGES * PAGE));
    MUST(blocks[i] = realloc(blocks[i], PAGES * PAGE));
  }
  for (int i = 0; i < BLOCKS; i++) {
    check(blocks[i], models[i], PAGES);
  }
  return NULL;
}

static void realloc_in_threads(void) {
  mallopt(M_MMAP_THRESHOLD, 16 * PAGE);
  in_threads(grow_and_shrink);
}

static void* discard_by_pidfd(void* unused) {
  struct iovec range = {map(N, PRIVATE), N * PAGE};
  int self = syscall(SYS_pidfd_open, getpid(), 0);
  while (!done) {
    memset(range.iov_base, 1, range.iov_len);
    pick(2) ? syscall(SYS_process_madvise, self, &range, 1, MADV_DONTNEED, 0)
            : madvise(range.iov_base, range.iov_len, MADV_DONTNEED);
  }
  return unused;
}

static void realloc_beside_discards(void) {
  beside(discard_by_pidfd, realloc_in_threads);
}

// Workers lock all their memory while a sibling keeps it going out.
static void mlockall_of_cold_pages(void) {
  pid_t sibling = fork();
  for (char* busy = sibling ? NULL : map(BALLAST, PRIVATE); busy;) {
    for (long page = 0; page < BALLAST; page++) {
      busy[page * PAGE]++;
    }
  }
  for (int i = 0; i < 24; i++) {
    pid_t worker = fork();
    if (!worker) {
      random_state += i;
      fill(cold = map(N / 2, PRIVATE), model, N / 2);
      usleep(200000);
      for (int touch = 0; touch < N / 16; touch++) {
        long page = pick(N / 2);
        check(cold + page * PAGE, model + page, 1);
      }
      usleep(pick(50000));
      MUST(!mlockall(MCL_CURRENT));
      check(cold, model, N / 2);
      _exit(0);
    }
    int status;
    if (waitpid(worker, &status, 0) != worker || status) {
      kill(sibling, SIGKILL);
      _exit(WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status));
    }
  }
  kill(sibling, SIGKILL);
}

static void locked_pages_stay(void) {
  static unsigned char resident[N];
  fill(cold = map(N / 2, PRIVATE), model, N / 2);
  press();
  MUST(!mlockall(MCL_CURRENT | MCL_ONFAULT));
  fill(cold, model, N / 2);
  press();
  MUST(!mincore(cold, N / 2 * PAGE, resident));
  MUST(!memchr(resident, 0, N / 2));
}

// As a service or a login does. The parent then exits, which leaves the container's cgroup empty.
static void child_leaves_the_cgroup(void) {
  make_cold(PRIVATE);
  int outside = open(getenv("OUTER_CGROUP_PROCS"), O_WRONLY);
  if (fork()) {
    usleep(300000);
    return;
  }
  MUST(write(outside, "0", 1) == 1);
  sleep(2);
  check(cold, model, N);
  _exit(0);
}

static void* flip_protection(void* unused) {
  while (!done) {
    MUST(!mprotect(cold + PAGE, PAGE, PROT_NONE) && !mprotect(cold + PAGE, PAGE, RW));
  }
  return unused;
}

static void remove_all_but_the_start(void) {
  for (long page = 256; page < N; page += 4) {
    MUST(!madvise(cold + page * PAGE, 4 * PAGE, MADV_REMOVE));
  }
}

static void removal_beside_mprotect(void) {
  make_cold(SHARED);
  beside(flip_protection, remove_all_but_the_start);
  check(cold + 256 * PAGE, zeros, N - 256);
}

static void children_discard_private_memory(void) {
  char* scratch = memset(map(16, PRIVATE), 1, 16 * PAGE);
  make_cold(SHARED);
  FOR_A_WHILE {
    pid_t child = fork();
    if (!child) {
      madvise(scratch, 8 * PAGE, MADV_DONTNEED);
      _exit(madvise(scratch + 8 * PAGE, 8 * PAGE, MADV_DONTNEED));
    }
    reap(child);
  }
  check(cold, model, N);
}

static void writes_after_vmsplice(void) {
  static char page[PAGE];
  int ends[2];
  MUST(!pipe(ends));
  fill(cold = map(N, PRIVATE), model, N);
  MUST(vmsplice(ends[1], &(struct iovec){cold + N / 2 * PAGE, PAGE}, 1, 0) == PAGE);
  press();
  fill(cold, model, N);
  MUST(read(ends[0], page, PAGE) == PAGE);
  check(page, model + N / 2, 1);
}

static void pagemap_of_written_pages(void) {
  make_cold(PRIVATE);
  int pagemap = open("/proc/self/pagemap", O_RDONLY);
  for (long i = 0; i < N; i++) {
    uint64_t entry;
    MUST(pread(pagemap, &entry, 8, ((long)cold / PAGE + i) * 8) == 8);
    const int present_or_swapped = entry >> 62;
    MUST(present_or_swapped || !model[i].tag);
  }
}

static void grow_beside_spawns(int flags) {
  for (int i = 0; i < THREADS; i++) {
    if (!fork()) {
      FOR_A_WHILE {
        system("true");
      }
      _exit(0);
    }
  }
  fill(cold = map(BALLAST, flags), model, BALLAST);
  check(cold, model, BALLAST);
}

static void heap_beside_spawns(void) {
  grow_beside_spawns(PRIVATE);
}

static void shared_beside_spawns(void) {
  grow_beside_spawns(SHARED);
}

static void many_shared_mappings(void) {
  enum { PAGES = 64, MAPPINGS = 3000, USED = 8 };
  static char* mappings[MAPPINGS];
  for (int i = 0; i < MAPPINGS; i++) {
    fill(mappings[i] = map(PAGES, SHARED), model + i * USED, USED);
  }
  for (int i = 0; i < MAPPINGS; i++) {
    check(mappings[i], model + i * USED, USED);
  }
}

#define KILL_ON(call)                              \
  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), \
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS)

// As systemd starts a unit with User= and SystemCallFilter=~@privileged.
static void hardened_service(void) {
  struct sock_filter code[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      KILL_ON(SYS_capset),
      KILL_ON(SYS_setgroups),
      KILL_ON(SYS_setresuid),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  MUST(!setgid(65534) && !setuid(65534) && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
  MUST(!prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER,
              &(struct sock_fprog){sizeof code / sizeof *code, code}));
  make_cold(PRIVATE);
  check(cold, model, N);
}

static void pieces_with_protection(int protection) {
  if (!fork()) {
    FOR_A_WHILE {
      munmap(map(2 * N, PRIVATE | MAP_POPULATE), 2 * N * PAGE);
    }
    _exit(0);
  }
  cold = map(BALLAST, PRIVATE);
  for (long page = 0; page < BALLAST; page += 8) {
    fill(cold + page * PAGE, model + page, 8);
    MUST(!mprotect(cold + (page + 1) * PAGE, 7 * PAGE, protection));
  }
  FOR_A_WHILE {
    check(cold, model, BALLAST);
  }
}

static void read_only_memory(void) {
  pieces_with_protection(PROT_READ);
}

static void executable_memory(void) {
  pieces_with_protection(RW | PROT_EXEC);
}

// The kernel remembers each name that is not there, and charges that to the container.
static void many_file_names(void) {
  char name[80];
  for (long i = 0; i < 400000; i++) {
    sprintf(name, "/usr/no-such-file-%d-%ld", getpid(), i);
    MUST(access(name, F_OK));
  }
  sleep(2);
}

static void forked_readers_within_total(void) {
  pid_t readers[THREADS];
  fill(cold = map(BALLAST, PRIVATE), model, BALLAST);
  for (int i = 0; i < THREADS; i++) {
    if (!(readers[i] = fork())) {
      check(cold, model, BALLAST);
      check(cold, model, BALLAST);
      usleep(500000);
      _exit(0);
    }
  }
  for (int i = 0; i < THREADS; i++) {
    reap(readers[i]);
  }
}

static void untouched_reads_within_total(void) {
  char* table = map(2 * BALLAST, PRIVATE);
  fill(cold = map(BALLAST, PRIVATE), model, BALLAST);
  for (long page = 0; page < 2 * BALLAST; page++) {
    check(table + page * PAGE, zeros, 1);
  }
  usleep(500000);
  check(cold, model, BALLAST);
}

static void futex_writes_to_a_cold_page(void) {
  static unsigned own;
  make_cold(PRIVATE);
  MUST(syscall(SYS_futex, &own, FUTEX_WAKE_OP_PRIVATE, 1, 1, cold + N / 2 * PAGE,
               FUTEX_OP(FUTEX_OP_ADD, 0, FUTEX_OP_CMP_EQ, 0)) >= 0);
  check(cold, model, N);
}

static void* lock_and_unlock(void* mutex) {
  MUST(!(errno = pthread_mutex_lock(mutex)) && !(errno = pthread_mutex_unlock(mutex)));
  return NULL;
}

static void priority_inheriting_mutex(void) {
  pthread_t waiter;
  pthread_mutexattr_t kind;
  char* state = memset(map(N, PRIVATE), 1, N * PAGE);
  pthread_mutex_t* mutex = (void*)(state + N / 2 * PAGE);
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
  MUST(!pthread_mutex_init(mutex, &kind) && !pthread_mutex_lock(mutex));
  MUST(!pthread_create(&waiter, NULL, lock_and_unlock, mutex));
  for (int i = 0; i < 4; i++) {
    press();
  }
  MUST(!pthread_mutex_unlock(mutex));
  pthread_join(waiter, NULL);
}

static void* exit_with_a_cold_word(void* word) {
  syscall(SYS_set_tid_address, word);
  press();
  syscall(SYS_exit, 0);
  return NULL;
}

static void exit_word_is_cleared(void) {
  pthread_t thread;
  make_cold(PRIVATE);
  volatile int* word = (int*)((char*)memset(map(N, PRIVATE), 1, N * PAGE) + N / 2 * PAGE);
  MUST(!pthread_create(&thread, NULL, exit_with_a_cold_word, (void*)word));
  struct stat before, after;
  MUST(!stat("/proc/self/task", &before));
  do {
    usleep(10000);
    MUST(!stat("/proc/self/task", &after));
  } while (after.st_nlink >= before.st_nlink);
  MUST(*word == 0);
}

// Cold pages are unmapped beside the other threads.
static void* replace_cold_blocks(void* unused) {
  for (long page = 0; !done; page = (page + 16) % N) {
    MUST(mmap(cold + page * PAGE, 16 * PAGE, RW, PRIVATE | MAP_FIXED, -1, 0) != MAP_FAILED);
    usleep(30000);
  }
  return unused;
}

static void wait_for_a_datagram(void) {
  int ends[2];
  char byte;
  struct mmsghdr message = {{.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1}};
  MUST(!socketpair(AF_UNIX, SOCK_DGRAM, 0, ends));
  MUST(!setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1}, sizeof(struct timeval)));
  const double began = now();
  MUST(recvmmsg(ends[0], &message, 1, 0, NULL) < 0 && errno == EAGAIN);
  MUST(now() - began < 3);
}

static void timeout_expires(void) {
  make_cold(PRIVATE);
  beside(replace_cold_blocks, wait_for_a_datagram);
}

static void wait_for_a_whole_message(void) {
  int ends[2];
  char message[100];
  MUST(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
  pid_t sender = fork();
  for (size_t i = 0; !sender; i++) {
    usleep(20000);
    if (i == sizeof message || write(ends[1], "x", 1) != 1) {
      _exit(0);
    }
  }
  struct msghdr whole = {.msg_iov = &(struct iovec){message, sizeof message}, .msg_iovlen = 1};
  MUST(recvmsg(ends[0], &whole, MSG_WAITALL) == sizeof message);
}

static void transfer_is_whole(void) {
  make_cold(PRIVATE);
  beside(replace_cold_blocks, wait_for_a_whole_message);
}

static void enter_a_user_namespace(void) {
  make_cold(PRIVATE);
  MUST(!unshare(CLONE_NEWUSER));
  check(cold, model, N);
}

static void* idle(void* unused) {
  while (!done) {
    usleep(1000);
  }
  return unused;
}

// A PID namespace whose first process has exited takes no other.
static void fork_into_a_dead_namespace(void) {
  MUST(!unshare(CLONE_NEWPID));
  pid_t first = fork();
  if (!first) {
    _exit(0);
  }
  reap(first);
  alarm(20);
  MUST(fork() < 0 && errno == ENOMEM);
}

static void fork_that_must_fail(void) {
  make_cold(PRIVATE);
  beside(idle, fork_into_a_dead_namespace);
}

static const struct corner calls[] = {
    CORNER(G2, calloc_in_threads),
    CORNER(G2, realloc_in_threads),
    CORNER(G2, realloc_beside_discards),
    CORNER(G1, mlockall_of_cold_pages),
    CORNER(G13, locked_pages_stay),
    CORNER(G14, child_leaves_the_cgroup),
    CORNER(G4, removal_beside_mprotect),
    CORNER(G4, children_discard_private_memory),
    CORNER(B7, writes_after_vmsplice),
    CORNER(B7, pagemap_of_written_pages),
    CORNER(G1, heap_beside_spawns),
    CORNER(G4, shared_beside_spawns),
    CORNER(G4, many_shared_mappings),
    CORNER(B7, hardened_service),
    CORNER(B7, read_only_memory),
    CORNER(G2, executable_memory),
    CORNER(B7, many_file_names),
    CORNER(G7, forked_readers_within_total),
    CORNER(G7, untouched_reads_within_total),
    CORNER(B7, futex_writes_to_a_cold_page),
    CORNER(B7, priority_inheriting_mutex),
    CORNER(B7, exit_word_is_cleared),
    CORNER(B7, timeout_expires),
    CORNER(B7, transfer_is_whole),
    CORNER(B7, enter_a_user_namespace),
    CORNER(B7, fork_that_must_fail),
    {0},
};

int main(int argc, char** argv) {
  return run_corner(calls, argc, argv);
}
