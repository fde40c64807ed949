// The calls behind bugs 244 to 303. Each passes when nothing is paged.
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include "corners.h"

enum { DROPPABLE = 8, NOBODY = 65534 };

static int ends[2];

// Cold pages are moved beside the other threads.
static void* keep_moving(void* unused) {
  char* ballast = map(BALLAST, PRIVATE);
  for (long page = 0; !done; usleep(pick(8000))) {
    MUST((cold = mremap(cold, N * PAGE, N * PAGE, MOVE, map(N, PRIVATE))) != MAP_FAILED);
    for (int i = 0; i < 64; i++) {
      ballast[page++ % BALLAST * PAGE]++;
    }
  }
  check(cold, model, N);
  return unused;
}

static void amid_stops(void (*mine)(void)) {
  make_cold(PRIVATE);
  beside(keep_moving, mine);
}

// The other end says when it had sent. Only a timeout well after that is false.
static void wait_for_answers(void) {
  MUST(!setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 800000},
                   sizeof(struct timeval)));
  for (double end = now() + 4 * SECONDS, sent; now() < end;) {
    MUST(write(ends[0], "?", 1) == 1);
    const double asked = now();
    int timeouts = 0;
    for (char answer; recv(ends[0], &answer, 1, 0) != 1; timeouts++) {
      MUST(errno == EAGAIN);
    }
    while (recv(ends[0], &sent, sizeof sent, 0) != sizeof sent) {
    }
    MUST(!timeouts || sent > asked + 0.7);
  }
}

static void answered_waits(void) {
  MUST(!socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends));
  if (!fork()) {
    close(ends[0]);
    for (char question; read(ends[1], &question, 1) == 1;) {
      usleep(200000);
      write(ends[1], "!", 1);
      write(ends[1], &(double){now()}, sizeof(double));
    }
    _exit(0);
  }
  amid_stops(wait_for_answers);
}

static void signal_of_a_parents_death(void) {
  MUST(!prctl(PR_SET_CHILD_SUBREAPER, 1) && !pipe(ends));
  make_cold(PRIVATE);
  for (int i = 0; i < 20; i++) {
    char ready;
    if (!fork()) {
      const pid_t parent = getpid();
      if (!fork()) {
        sigset_t set;
        sigemptyset(&set);
        sigaddset(&set, SIGUSR1);
        sigprocmask(SIG_BLOCK, &set, NULL);
        MUST(!prctl(PR_SET_PDEATHSIG, SIGUSR1) && write(ends[1], "!", 1) == 1);
        MUST(sigtimedwait(&set, NULL, &(struct timespec){20}) == SIGUSR1 && getppid() != parent);
        _exit(0);
      }
      MUST(read(ends[0], &ready, 1) == 1);
      usleep(200000);
      _exit(0);
    }
    for (int status; wait(&status) > 0;) {
      MUST(!status);
    }
  }
}

static void priority_of_a_group(void) {
  make_cold(PRIVATE);
  const pid_t child = fork();
  if (!child) {
    MUST(!setpgid(0, 0));
    press();
    MUST(!setuid(NOBODY) && !setpriority(PRIO_PGRP, 0, 19));
    _exit(0);
  }
  reap(child);
}

static void* update_at_random(void* seed) {
  for (random_state = (uint64_t)seed; !done;) {
    __sync_fetch_and_add(cold + pick(BALLAST) * PAGE, 1);
  }
  return NULL;
}

static void first_touches_beside_page_ins(void) {
  pthread_t workers[32];
  char* fresh = map(20 * 1024, PRIVATE);
  fill(cold = map(BALLAST, PRIVATE), model, BALLAST);
  for (int i = 0; i < 32; i++) {
    MUST(!pthread_create(&workers[i], NULL, update_at_random, (void*)draw(&random_state)));
  }
  sleep(1);
  for (int i = 0; i < 20; i++, usleep(10000)) {
    fresh[i * 1024 * PAGE] = 1;
  }
  done = 1;
  for (int i = 0; i < 32; i++) {
    pthread_join(workers[i], NULL);
  }
}

static void growth_beside_a_droppable_page(void) {
  make_cold(PRIVATE);
  FOR_A_WHILE {
    char* page = mmap(NULL, PAGE, RW, DROPPABLE | MAP_ANONYMOUS, -1, 0);  // Since Linux 6.11.
    char* block = map(1, PRIVATE);
    fill(block, model + N, 1);
    for (long pages = 1; pages < N; pages++) {
      MUST((block = mremap(block, pages * PAGE, (pages + 1) * PAGE, MREMAP_MAYMOVE)) != MAP_FAILED);
      fill(block + pages * PAGE, model + N + pages, 1);
    }
    check(block, model + N, N);
    munmap(block, N * PAGE);
    munmap(page, PAGE);
  }
  check(cold, model, N);
}

static void no_mapping_to_spare(void) {
  make_cold(PRIVATE);
  char* ballast = map(BALLAST, PRIVATE);
  for (long i = 0; i < 1 << 17; i++) {
    if (mmap(NULL, PAGE, i % 2 ? PROT_READ : PROT_NONE, PRIVATE, -1, 0) == MAP_FAILED) {
      break;
    }
  }
  check(cold, model, N);
  fill(ballast, model, BALLAST);
  check(ballast, model, BALLAST);
}

static void newborns_ask_to_be_traced(void) {
  make_cold(PRIVATE);
  FOR_A_WHILE {
    const pid_t child = fork();
    if (!child) {
      usleep(pick(2000));
      MUST(!ptrace(PTRACE_TRACEME, 0, 0, 0));
      _exit(0);
    }
    draw(&random_state);
    reap(child);
  }
}

static void receive_into_read_only_memory(void) {
  char* page = map(N, PRIVATE);
  fill(page, model + N, N);
  MUST(!mprotect(page, N * PAGE, PROT_READ));
  FOR_A_WHILE {
    MUST(recv(ends[0], page + pick(N) * PAGE, 1, 0) < 0 && errno == EFAULT);
  }
  check(page, model + N, N);
}

static void read_only_memory_stays_so(void) {
  MUST(!socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends));
  if (!fork()) {
    close(ends[0]);
    while (send(ends[1], "!", 1, MSG_NOSIGNAL) == 1) {
      usleep(2000);
    }
    _exit(0);
  }
  amid_stops(receive_into_read_only_memory);
}

static void keep_a_sigcont_pending(void) {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGCONT);
  pthread_sigmask(SIG_BLOCK, &set, NULL);
  FOR_A_WHILE {
    raise(SIGCONT);
    usleep(20000);
    MUST(sigtimedwait(&set, NULL, &(struct timespec){0}) == SIGCONT);
  }
}

static void pending_sigcont(void) {
  amid_stops(keep_a_sigcont_pending);
}

static void* wait_for_nothing(void* unused) {
  for (int poller = epoll_create1(0); !done;) {
    MUST(!epoll_wait(poller, &(struct epoll_event){0}, 1, 100));
  }
  return unused;
}

static void start_children(void) {
  pthread_t waiter;
  for (int i = 0; i < THREADS; i++) {
    MUST(!pthread_create(&waiter, NULL, wait_for_nothing, NULL));
  }
  FOR_A_WHILE {
    const pid_t child = vfork();
    if (!child) {
      execl("/bin/true", "true", NULL);
      _exit(99);
    }
    reap(child);
  }
}

static void ignored_sigchld(void) {
  amid_stops(start_children);
}

static void large_fallocate(void) {
  make_cold(PRIVATE);
  for (int i = 0; i < 3; i++) {
    const int file = memfd_create("block", 0);
    check(cold, model, N);
    fill(map(2 * N, PRIVATE), model + N, 2 * N);
    MUST(!fallocate(file, 0, 0, 2 * N * PAGE) && !close(file));
  }
}

static const struct corner calls[] = {
    CORNER(B7, answered_waits),
    CORNER(B7, signal_of_a_parents_death),
    CORNER(B7, priority_of_a_group),
    CORNER(G1, first_touches_beside_page_ins),
    CORNER(G2, growth_beside_a_droppable_page),
    CORNER(B7, no_mapping_to_spare),
    CORNER(B7, newborns_ask_to_be_traced),
    CORNER(G1, read_only_memory_stays_so),
    CORNER(B7, pending_sigcont),
    CORNER(B7, ignored_sigchld),
    CORNER(B7, large_fallocate),
    {0},
};

int main(int argc, char** argv) {
  return run_corner(calls, argc, argv);
}
