// Processes that end thread by thread have the status that they would have with enough memory.

#include <linux/seccomp.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

void make_a_forbidden_call() {
  filter_calls({SYS_getppid}, SECCOMP_RET_KILL_THREAD);
  syscall(SYS_getppid);
}

void expect_sigsys_to_end(void (*body)()) {
  const rlimit none{};
  SYS(setrlimit(RLIMIT_CORE, &none));
  const pid_t child = in_child([body] {
    spilled();
    body();
  });
  int status = 0;
  SYS(waitpid(child, &status, 0));
  EXPECT(WIFSIGNALED(status) && WTERMSIG(status) == SIGSYS, "its status is {:#x}", status);
}

HAZARD(only_thread_is_killed_by_its_filter) {
  expect_sigsys_to_end(make_a_forbidden_call);
}

HAZARD(only_thread_makes_a_bare_exit_after_an_exec) {
  spilled();
  if (getenv("HAS_CALLED_EXEC") == nullptr) {
    SYS(setenv("HAS_CALLED_EXEC", "1", 1));
    const std::string limit = std::to_string(limit_pages() / kPagesPerMiB);
    SYS(execl("/proc/self/exe", "scenes", "only_thread_makes_a_bare_exit_after_an_exec",
              limit.c_str(), nullptr));
  }
  syscall(SYS_exit, 0);
}

HAZARD(only_thread_is_killed_by_a_filter_that_it_had_before_it_was_paged) {
  filter_calls({SYS_getppid, SYS_pause}, SECCOMP_RET_KILL_THREAD);
  alarm(60);
  expect_sigsys_to_end([] { syscall(SYS_getppid); });
}

HAZARD(first_thread_is_killed_by_its_filter_and_another_ends_well) {
  join_child(in_child([] {
    spilled();
    std::thread([] { sleep(4); }).detach();
    make_a_forbidden_call();
  }));
}

HAZARD(last_thread_is_killed_by_its_filter_after_the_first_has_left) {
  expect_sigsys_to_end([] {
    std::thread([] {
      usleep(300'000);
      make_a_forbidden_call();
    }).detach();
    syscall(SYS_exit, 0);
  });
}

HAZARD(brief_last_thread_is_killed_by_its_filter) {
  expect_sigsys_to_end([] {
    std::thread([first = pthread_self()] {
      pthread_join(first, nullptr);
      usleep(1000);
      make_a_forbidden_call();
    }).detach();
    syscall(SYS_exit, 0);
  });
}

HAZARD(processes_end_as_a_whole_after_their_first_threads) {
  for (int round = 0; round < 3; ++round) {
    join_child(in_child([] {
      spilled();
      std::thread([] {
        usleep(100'000);
        _exit(0);
      }).detach();
      syscall(SYS_exit, 5);
    }));
  }
}

// The others end with other numbers, the first among them.
void expect_the_last_to_count(int code) {
  const pid_t child = in_child([code] {
    spilled();
    std::thread([] { syscall(SYS_exit, 3); }).join();
    std::thread([code, first = pthread_self()] {
      pthread_join(first, nullptr);
      usleep(300'000);
      syscall(SYS_exit, code);
    }).detach();
    syscall(SYS_exit, 5);
  });
  int status = 0;
  SYS(waitpid(child, &status, 0));
  EXPECT(WIFEXITED(status) && WEXITSTATUS(status) == code, "its status is {:#x}", status);
}

HAZARD(last_thread_makes_a_bare_exit_after_the_first_has_left) {
  expect_the_last_to_count(7);
  expect_the_last_to_count(0);
}

// On one processor, the thread that is woken gets through its exit before the one that woke it.
void expect_the_joiner_to_count(int joined_code, int code) {
  const pid_t child = in_child([=] {
    spilled();
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    SYS(sched_setaffinity(0, sizeof one, &one));
    std::thread([=] {
      const sched_param none{};
      SYS(sched_setscheduler(0, SCHED_BATCH, &none));
      SYS(setpriority(PRIO_PROCESS, 0, 10));
      usleep(20'000);
      syscall(SYS_exit, joined_code);
    }).join();
    syscall(SYS_exit, code);
  });
  int status = 0;
  SYS(waitpid(child, &status, 0));
  EXPECT(WIFEXITED(status) && WEXITSTATUS(status) == code, "its status is {:#x}", status);
}

HAZARD(first_thread_makes_a_bare_exit_once_it_has_joined_the_other) {
  for (int round = 0; round < 2; ++round) {
    expect_the_joiner_to_count(0, 7);
    expect_the_joiner_to_count(3, 0);
  }
}

}  // namespace
}  // namespace programs
