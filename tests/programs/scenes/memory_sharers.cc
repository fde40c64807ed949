#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <signal.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <thread>
#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

// Sets a filter that allows all, for all threads, and then needs more memory.
HAZARD(process_confines_its_threads_beside_a_sharer) {
  const Pages pages = spilled();
  std::vector<char> stack(64 << 10);
  const auto wait_for_ever = [](void*) { return static_cast<int>(syscall(SYS_pause)); };
  const pid_t sharer =
      SYS(clone(wait_for_ever, stack.data() + stack.size(), kShareMemory | SIGCHLD, nullptr));
  sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  const sock_fprog filter{1, &allow};
  SYS(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
  EXPECT(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &filter) == 0,
         "the call was refused");
  spilled();
  pages.check_all();
  SYS(kill(sharer, SIGKILL));
  SYS(waitpid(sharer, nullptr, 0));
}

// Until its exec, a spawned child is a sharer, and waits there for the page with its argument.
// `start` is given a string that is likely to be cold, and returns a child.
void start_while_many_threads_discard(size_t starters, int seconds, pid_t (*start)(char*)) {
  constexpr size_t kDiscarders = 64;
  const Pages scratch = Pages::map(kDiscarders);
  const Pages words = Pages::map(oversize_pages());
  for (size_t page = 0; page < words.count(); ++page) {
    *words.at(page) = 'x';
  }
  expect_overflow_out(words.pages_out());
  std::atomic<size_t> next = 0;
  std::atomic<bool> done = false;
  const auto discard = [&](size_t page) {
    for (; !done; usleep(300)) {
      SYS(madvise(scratch.at(page), kPage, MADV_DONTNEED));
    }
  };
  const auto spawn = [&] {
    while (!done) {
      join_child(start(words.at(next.fetch_add(97) % words.count())));
    }
  };
  std::vector<std::jthread> threads;
  for (size_t i = 0; i < kDiscarders + starters; ++i) {
    threads.push_back(i < kDiscarders ? std::jthread(discard, i) : std::jthread(spawn));
  }
  sleep(seconds);
  done = true;
}

HAZARD(commands_are_spawned_while_many_threads_discard) {
  start_while_many_threads_discard(4, 6, [](char* word) {
    const std::array<char*, 3> arguments = {const_cast<char*>("true"), word};
    pid_t child = 0;
    EXPECT(posix_spawn(&child, "/bin/true", nullptr, nullptr, arguments.data(), environ) == 0,
           "cannot spawn");
    return child;
  });
}

int fault_in_a_call_as_a_signal_comes(void* word) {
  signal(SIGALRM, [](int) {});
  ualarm(200, 0);
  (void)!access(static_cast<char*>(word), F_OK);
  return 0;
}

HAZARD(children_of_vfork_repeat_their_faults_while_many_threads_discard) {
  start_while_many_threads_discard(16, 4, [](char* word) -> pid_t {
    thread_local const Pages stack = Pages::map(16);
    return SYS(clone(fault_in_a_call_as_a_signal_comes, stack.at(stack.count()),
                     CLONE_VM | CLONE_VFORK | SIGCHLD, word));
  });
}

}  // namespace
}  // namespace programs
