// The calls behind bugs 141 to 242. Each passes when nothing is paged.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <sched.h>
#include <spawn.h>
#include <stddef.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "corners.h"

enum { BLOCK = 512, STACK = 64 };

static void* idle(void* unused) {
  while (!done) {
    usleep(1000);
  }
  return unused;
}

static void* keep_pressing(void* unused) {
  char* ballast = map(BALLAST, PRIVATE);
  for (long page = 0; !done; page++) {
    ballast[page % BALLAST * PAGE]++;
  }
  return unused;
}

// Cold pages are moved beside the other threads.
static void* keep_moving(void* unused) {
  char* block = map(N, PRIVATE);
  fill(block, model, N);
  press();
  while (!done) {
    MUST((block = mremap(block, N * PAGE, N * PAGE, MOVE, map(N, PRIVATE))) != MAP_FAILED);
    usleep(pick(8000));
  }
  check(block, model, N);
  return unused;
}

static void use_twice_the_limit(void) {
  fill(cold = map(BALLAST, PRIVATE), model, BALLAST);
  check(cold, model, BALLAST);
}

static pid_t start_sharer(int (*work)(void*), void* argument) {
  return clone(work, (char*)map(STACK, PRIVATE) + STACK * PAGE, CLONE_VM | CLONE_UNTRACED | SIGCHLD,
               argument);
}

static int status_of(void (*work)(void)) {
  int status;
  pid_t child = fork();
  if (!child) {
    work();
    _exit(99);
  }
  MUST(waitpid(child, &status, 0) == child);
  return status;
}

static void discard_holes(void) {
  for (long page = 0; page < N; page += 256) {
    MUST(!munmap(cold + (page + 1) * PAGE, PAGE));
    MUST(madvise(cold + page * PAGE, 3 * PAGE, MADV_DONTNEED) && errno == ENOMEM);
    check(cold + page * PAGE, zeros, 1);
    check(cold + (page + 2) * PAGE, zeros, 1);
    check(cold + (page + 3) * PAGE, model + page + 3, 253);
  }
}

static void discard_over_a_hole(void) {
  make_cold(PRIVATE);
  beside(idle, discard_holes);
}

static void within_own_limit(int resource) {
  static char* blocks[BALLAST / 64];
  long count = 0;
  MUST(!setrlimit(resource, &(struct rlimit){BALLAST * PAGE, RLIM_INFINITY}));
  while ((blocks[count] = malloc(64 * PAGE))) {
    count++;
  }
  for (long i = 0; i < count; i++) {
    fill(blocks[i], model + i * 64, 64);
  }
  for (long i = 0; i < count; i++) {
    check(blocks[i], model + i * 64, 64);
  }
}

static void at_the_data_limit(void) {
  within_own_limit(RLIMIT_DATA);
}

static void at_the_address_limit(void) {
  within_own_limit(RLIMIT_AS);
}

static void forks_within_the_task_limit(void) {
  int ends[2];
  MUST(!setrlimit(RLIMIT_NPROC, &(struct rlimit){40, 40}) && !setuid(100000 + getpid()));
  make_cold(PRIVATE);
  MUST(!pipe(ends));
  for (int i = 0; i < 30; i++) {
    pid_t worker = fork();
    MUST(worker >= 0);
    if (!worker) {
      close(ends[1]);
      _exit(read(ends[0], &i, 1));
    }
    usleep(100000);
  }
}

static void sparse_shared_within_total(void) {
  char* table = map(4 * BALLAST, SHARED | MAP_NORESERVE);
  madvise(table, 4 * BALLAST * PAGE, MADV_NOHUGEPAGE);
  for (long page = 0; page < BALLAST; page++) {
    fill(table + 4 * page * PAGE, model + page, 1);
  }
  for (long page = 0; page < BALLAST; page++) {
    check(table + 4 * page * PAGE, model + page, 1);
  }
}

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define RETURN(verdict) BPF_STMT(BPF_RET | BPF_K, verdict)
#define ON(value, verdict) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, 1), RETURN(verdict)
#define ALLOW(call) ON(call, SECCOMP_RET_ALLOW)
#define CONFINE(...)                                                                          \
  do {                                                                                        \
    struct sock_filter code[] = {LOAD(nr), __VA_ARGS__};                                      \
    struct sock_fprog filter = {sizeof code / sizeof *code, code};                            \
    MUST(!prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));                                            \
    MUST(!syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &filter)); \
  } while (0)

static void filter_on_advice(void) {
  CONFINE(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 3), LOAD(args[2]),
          BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 32, 0, 1), RETURN(SECCOMP_RET_KILL_PROCESS),
          RETURN(SECCOMP_RET_ALLOW));
  use_twice_the_limit();
}

static void break_a_list_of_allowed_calls(void) {
  CONFINE(ALLOW(SYS_write), ALLOW(SYS_mmap), ALLOW(SYS_munmap), ALLOW(SYS_madvise), ALLOW(SYS_exit),
          ALLOW(SYS_exit_group), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_read, 0, 3), LOAD(args[0]),
          ON(0, SECCOMP_RET_ALLOW), RETURN(SECCOMP_RET_KILL_THREAD));
  use_twice_the_limit();
  syscall(SYS_getppid);
}

static void filter_kills(void) {
  const int status = status_of(break_a_list_of_allowed_calls);
  MUST(WIFSIGNALED(status) && WTERMSIG(status) == SIGSYS);
}

static void* outlive_the_first_thread(void* status) {
  usleep(100000);
  use_twice_the_limit();
  syscall(SYS_exit, status);
  return NULL;
}

static void leave_a_thread_with_7(void) {
  pthread_t thread;
  MUST(!pthread_create(&thread, NULL, outlive_the_first_thread, (void*)7));
  syscall(SYS_exit, 0);
}

static void last_thread_gives_the_status(void) {
  MUST(status_of(leave_a_thread_with_7) == 7 << 8);
}

static void have_the_first_thread_killed(void) {
  pthread_t thread;
  CONFINE(ON(SYS_getppid, SECCOMP_RET_KILL_THREAD), RETURN(SECCOMP_RET_ALLOW));
  press();
  MUST(!pthread_create(&thread, NULL, outlive_the_first_thread, NULL));
  syscall(SYS_getppid);
}

static void filter_kills_one_thread(void) {
  MUST(status_of(have_the_first_thread_killed) == 0);
}

static void add_filters(void) {
  FOR_A_WHILE {
    CONFINE(RETURN(SECCOMP_RET_ALLOW));
    usleep(pick(200000));
  }
  check(cold, model, N);
}

static void many_late_filters(void) {
  make_cold(PRIVATE);
  beside(keep_pressing, add_filters);
}

static void dispatched_calls(void) {
  static volatile char selector;
  cold = map(BALLAST, PRIVATE);
  MUST(!prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, 0, 0, &selector));
  selector = SYSCALL_DISPATCH_FILTER_BLOCK;
  fill(cold, model, BALLAST);
  selector = SYSCALL_DISPATCH_FILTER_ALLOW;
  check(cold, model, BALLAST);
}

static void no_vdso(void) {
  MUST(!munmap((void*)getauxval(AT_SYSINFO_EHDR), 2 * PAGE));
  use_twice_the_limit();
}

static void extend_locked_pages(void) {
  FOR_A_WHILE {
    const long first = pick(N / BLOCK) * BLOCK;
    char *page = map(1, PRIVATE), *to = cold + first * PAGE;
    fill(page, model + first, 1);
    MUST(!mlock(page, PAGE) && mremap(page, PAGE, BLOCK * PAGE, MOVE, to) == to);
    MUST(!munlock(to, BLOCK * PAGE));
    check(to, model + first, 1);
    check(to + PAGE, zeros, BLOCK - 1);
    fill(to, model + first, BLOCK);
  }
  check(cold, model, N);
}

static void locked_growth_over_cold_pages(void) {
  make_cold(PRIVATE);
  beside(keep_pressing, extend_locked_pages);
}

static void* keep_forking(void* unused) {
  while (!done) {
    pid_t child = syscall(SYS_fork);
    if (!child) {
      _exit(0);
    }
    reap(child);
  }
  return unused;
}

static void locked_growth_beside_forks(void) {
  make_cold(PRIVATE);
  beside(keep_forking, extend_locked_pages);
}

static void* move_own_block(void* seed) {
  static __thread struct model own[BLOCK];
  char* block = map(BLOCK, PRIVATE);
  random_state = (uint64_t)seed;
  fill(block, own, BLOCK);
  press();
  FOR_A_WHILE {
    char* old = block;
    block = mremap(old, BLOCK * PAGE, BLOCK * PAGE, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, NULL);
    MUST(block != MAP_FAILED && !munmap(old, BLOCK * PAGE));
  }
  check(block, own, BLOCK);
  return NULL;
}

static void moves_that_keep_the_source(void) {
  in_threads(move_own_block);
}

static void moves_that_shrink(void) {
  make_cold(PRIVATE);
  for (long page = 0; page < N; page += 64) {
    char *from = cold + page * PAGE, *to = from + 32 * PAGE;
    MUST(mmap(from + 8 * PAGE, 8 * PAGE, PROT_NONE, PRIVATE | MAP_FIXED, -1, 0) != MAP_FAILED);
    MUST(mremap(from, 16 * PAGE, 8 * PAGE, MOVE, to) == to);
    check(to, model + page, 8);
    check(to + 8 * PAGE, model + page + 40, 24);
  }
}

static int keep_discarding(void* page) {
  while (!done) {
    madvise(page, PAGE, MADV_DONTNEED);
  }
  return 0;
}

static void busy_sharers(void) {
  char* own = memset(map(16, PRIVATE), 1, 16 * PAGE);
  make_cold(PRIVATE);
  pid_t first = start_sharer(keep_discarding, own),
        second = start_sharer(keep_discarding, own + 8 * PAGE);
  check(cold, model, N);
  done = 1;
  reap(first);
  reap(second);
}

static void plain_sharer(void) {
  char* own = memset(map(8, PRIVATE), 1, 8 * PAGE);
  char* stack = (char*)map(STACK, PRIVATE) + STACK * PAGE;
  make_cold(PRIVATE);
  pid_t sharer = clone(keep_discarding, stack, CLONE_VM | SIGCHLD, own);
  MUST(sharer > 0);
  check(cold, model, N);
  done = 1;
  reap(sharer);
}

static int unmap_page_by_page(void* block) {
  for (long page = 0; page < 128; page++) {
    munmap((char*)block + page * PAGE, PAGE);
    done = page > 3;
  }
  return 0;
}

static void killed_sharers(void) {
  make_cold(PRIVATE);
  MUST(!madvise(cold, 16 * PAGE, MADV_FREE));
  for (long page = N / 2; page < N / 2 + 8 * 128; page += 128) {
    done = 0;
    pid_t sharer = start_sharer(unmap_page_by_page, cold + page * PAGE);
    while (!done) {
      sched_yield();
    }
    MUST(!kill(sharer, SIGKILL) && waitpid(sharer, NULL, 0) == sharer);
  }
  for (long page = 0; page < 16; page++) {
    char* freed = cold + page * PAGE;
    __atomic_fetch_or(freed, 0, __ATOMIC_SEQ_CST);  // A write, after which it stays as it is.
    check(freed, *(uint64_t*)freed ? model + page : zeros, 1);
  }
  check(cold + 16 * PAGE, model + 16, N / 2 - 16);
}

static void* discard_now_and_then(void* page) {
  while (!done) {
    madvise(page, PAGE, MADV_DONTNEED);
    usleep(300);
  }
  return NULL;
}

static void* spawn_with_cold_arguments(void* seed) {
  random_state = (uint64_t)seed;
  FOR_A_WHILE {
    pid_t child;
    char* words[] = {"true", cold + pick(BALLAST) * PAGE, NULL};
    MUST(!(errno = posix_spawn(&child, "/bin/true", NULL, NULL, words, NULL)));
    reap(child);
  }
  return NULL;
}

static void spawns_beside_discards(void) {
  pthread_t thread;
  cold = map(BALLAST + 40, PRIVATE);
  for (long page = 0; page < BALLAST + 40; page++) {
    strcpy(cold + page * PAGE, "argument");
  }
  for (long page = BALLAST; page < BALLAST + 40; page++) {
    MUST(!pthread_create(&thread, NULL, discard_now_and_then, cold + page * PAGE));
  }
  MUST(!pthread_create(&thread, NULL, keep_pressing, NULL));
  in_threads(spawn_with_cold_arguments);
}

static void bare_clone(void) {
  make_cold(PRIVATE);
  pid_t child = syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0);
  press();
  check(cold, model, N);
  if (!child) {
    _exit(0);
  }
  reap(child);
}

static int stream[2];

static void connect_by_tcp(void) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  int server = socket(AF_INET, SOCK_STREAM, 0);
  MUST(!bind(server, &address, size) && !listen(server, 1));
  MUST(!getsockname(server, &address, &size));
  MUST(!connect(stream[1] = socket(AF_INET, SOCK_STREAM, 0), &address, size));
  MUST((stream[0] = accept(server, NULL, NULL)) >= 0);
}

// From a process of its own, which dies with the stream.
static void send_counting_words(long words, long pause) {
  connect_by_tcp();
  if (fork()) {
    return;
  }
  close(stream[0]);
  static uint64_t piece[8192];
  for (uint64_t next = 0;; usleep(pause)) {
    for (long i = 0; i < words; i++) {
      piece[i] = next++;
    }
    if (send(stream[1], piece, words * 8, MSG_NOSIGNAL) < 0) {
      _exit(0);
    }
  }
}

static void receive_records(void) {
  enum { RECORDS = 8, WORDS = 16384 };
  static uint64_t words[RECORDS * WORDS];
  struct iovec parts[RECORDS];
  struct mmsghdr records[RECORDS];
  uint64_t next = 0;
  for (int i = 0; i < RECORDS; i++) {
    parts[i] = (struct iovec){words + i * WORDS, WORDS * 8};
    records[i] = (struct mmsghdr){{.msg_iov = parts + i, .msg_iovlen = 1}};
  }
  for (double end = now() + 3 * SECONDS; now() < end;) {
    MUST(recvmmsg(stream[0], records, RECORDS, MSG_WAITALL, NULL) == RECORDS);
    for (long i = 0; i < RECORDS * WORDS; i++) {
      MUST(records[i / WORDS].msg_len == WORDS * 8);
      MUST(words[i] == next++);
    }
  }
}

static void records_are_whole(void) {
  send_counting_words(1000, 20);
  beside(keep_moving, receive_records);
}

static void peek(void) {
  uint64_t words[32];
  for (double end = now() + 2 * SECONDS; now() < end;) {
    MUST(recv(stream[0], words, sizeof words, MSG_PEEK | MSG_WAITALL) == sizeof words);
    MUST(recv(stream[0], words, sizeof words, MSG_WAITALL) == sizeof words);
  }
}

static void peeks_are_whole(void) {
  send_counting_words(8, 10000);
  beside(keep_moving, peek);
}

static void* read_into_cold_pages(void* unused) {
  for (long at = 0, count; at < N * PAGE; at += count) {
    MUST((count = read(stream[0], cold + at, N * PAGE - at)) > 0);
  }
  return unused;
}

static void write_all_at_once(void) {
  char* source = map(N, PRIVATE);
  fill(source, model + N, N);
  press();
  MUST(write(stream[1], source, N * PAGE) == N * PAGE);
}

static void pipe_write_is_whole(void) {
  make_cold(PRIVATE);
  MUST(!pipe(stream));
  beside(read_into_cold_pages, write_all_at_once);
  check(cold, model + N, N);
}

static void* press_and_send(void* unused) {
  usleep(100000);
  press();
  MUST(write(stream[1], "hello", 5) == 5);
  return unused;
}

// Submits one request that needs `stream`, and waits for it in the same call or in another.
static void wait_in_a_ring(struct io_uring_sqe request, int at_once) {
  struct io_uring_params p = {0};
  pthread_t sender;
  int ring = syscall(SYS_io_uring_setup, 1, &p);
  char* rings = mmap(NULL, PAGE, RW, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  MUST(rings != MAP_FAILED);
  *(struct io_uring_sqe*)mmap(NULL, PAGE, RW, MAP_SHARED, ring, IORING_OFF_SQES) = request;
  *(volatile unsigned*)(rings + p.sq_off.tail) = 1;
  MUST(!pthread_create(&sender, NULL, press_and_send, NULL));
  MUST(syscall(SYS_io_uring_enter, ring, 1, at_once, IORING_ENTER_GETEVENTS, NULL, 0) == 1);
  MUST(at_once || !syscall(SYS_io_uring_enter, ring, 0, 1, IORING_ENTER_GETEVENTS, NULL, 0));
  const unsigned completions = *(volatile unsigned*)(rings + p.cq_off.tail);
  MUST(completions == 1);
  const int result = ((volatile struct io_uring_cqe*)(rings + p.cq_off.cqes))->res;
  errno = -result;
  MUST(result == 5);
  pthread_join(sender, NULL);
}

static void ring_waits_for_its_completion(void) {
  static char word[5];
  MUST(!pipe(stream));
  wait_in_a_ring(
      (struct io_uring_sqe){
          .opcode = IORING_OP_READ, .fd = stream[0], .off = -1, .addr = (long)word, .len = 5},
      1);
}

static void ring_worker_is_not_interrupted(void) {
  int ends[2];
  MUST(!pipe(ends) && !socketpair(AF_UNIX, SOCK_STREAM, 0, stream));
  wait_in_a_ring((struct io_uring_sqe){.opcode = IORING_OP_SPLICE,
                                       .fd = ends[1],
                                       .off = -1,
                                       .splice_off_in = -1,
                                       .splice_fd_in = stream[0],
                                       .len = 5},
                 0);
}

// One byte of every page that `maps` calls readable, as a collector of garbage might read.
static void scan_own_mappings(void) {
  FOR_A_WHILE {
    char line[512], access[8];
    FILE* maps = fopen("/proc/self/maps", "r");
    for (char *low, *high; fgets(line, sizeof line, maps);) {
      sscanf(line, "%p-%p %s", &low, &high, access);
      const int wanted = !strcmp(access, "rw-p") && high - low <= N * PAGE && !strchr(line, '/');
      for (; wanted && low < high; low += PAGE) {
        *(volatile char*)low;
      }
    }
    fclose(maps);
  }
  check(cold, model, N);
}

static void scan_beside_evictions(void) {
  make_cold(PRIVATE);
  beside(keep_pressing, scan_own_mappings);
}

static const struct corner calls[] = {
    CORNER(G2, discard_over_a_hole),
    CORNER(B7, at_the_data_limit),
    CORNER(B7, at_the_address_limit),
    CORNER(B7, forks_within_the_task_limit),
    CORNER(G7, sparse_shared_within_total),
    CORNER(B7, filter_on_advice),
    CORNER(B7, filter_kills),
    CORNER(B7, last_thread_gives_the_status),
    CORNER(B7, filter_kills_one_thread),
    CORNER(B7, many_late_filters),
    CORNER(B7, dispatched_calls),
    CORNER(B7, no_vdso),
    CORNER(G2, locked_growth_over_cold_pages),
    CORNER(G2, locked_growth_beside_forks),
    CORNER(G2, moves_that_keep_the_source),
    CORNER(G2, moves_that_shrink),
    CORNER(G2, busy_sharers),
    CORNER(G2, killed_sharers),
    CORNER(G2, spawns_beside_discards),
    CORNER(G1, bare_clone),
    CORNER(B7, records_are_whole),
    CORNER(B7, peeks_are_whole),
    CORNER(G1, pipe_write_is_whole),
    CORNER(G3, ring_waits_for_its_completion),
    CORNER(G3, ring_worker_is_not_interrupted),
    CORNER(B7, scan_beside_evictions),
    CORNER(B7, plain_sharer),
    {0},
};

int main(int argc, char** argv) {
  return run_corner(calls, argc, argv);
}
