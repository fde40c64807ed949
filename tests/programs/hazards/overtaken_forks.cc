// Changes that are made after a fork has copied the memory, and before the child runs.

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <signal.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <fstream>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

// Delays the next fork at just that point, while another thread makes a change. A fork tells the
// userfaultfds in the order of their lowest pages, and waits for each.
class Overtaker {
 public:
  // Locks the memory that there is so far, so that only the subject has pages out.
  Overtaker(std::chrono::milliseconds delay, const std::function<void()>& change) {
    constexpr uintptr_t kBelowAllElse = 0x10'0000;
    const int turnstile = own_userfaultfd(UFFD_FEATURE_EVENT_FORK);
    keeper_ = in_child([&] {
      pollfd fork{.fd = turnstile, .events = POLLIN};
      SYS(poll(&fork, 1, -1));
      copied_.post();
      std::this_thread::sleep_for(delay);
      uffd_msg event;
      SYS(syscall(SYS_read, turnstile, &event, sizeof event));
    });
    thread_ = std::jthread([this, change] {
      constexpr size_t kStackToCome = 8 * kPage;
      SYS(mlock(static_cast<char*>(__builtin_frame_address(0)) - kStackToCome, kStackToCome));
      copied_.await();
      change();
    });
    SYS(mlockall(MCL_CURRENT | MCL_ONFAULT));
    SYS(mmap(reinterpret_cast<void*>(kBelowAllElse), kPage, PROT_NONE,
             MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0));
    register_page(turnstile, kBelowAllElse);
  }
  ~Overtaker() { join_child(keeper_); }

 private:
  Pipe copied_;
  pid_t keeper_;
  std::jthread thread_;
};

constexpr size_t kSubjectBytes = 8 * kPagesPerMiB * kPage;
char* const kSubject = reinterpret_cast<char*>(0x2100'0000'0000);

Pages cold_subject() {
  return wholly_cold(
      SYS(mmap(kSubject, kSubjectBytes, kReadWrite, kPrivate | MAP_FIXED_NOREPLACE, -1, 0)),
      kSubjectBytes / kPage);
}

void advise_subject(int advice) {
  SYS(madvise(kSubject, kSubjectBytes, advice));
}

// The fork begins in the handler of a signal.
HAZARD(discard_overtakes_fork) {
  using namespace std::chrono_literals;
  const Overtaker overtaker(500ms, [] { advise_subject(MADV_DONTNEED); });
  static const Pages pages = cold_subject();
  static volatile pid_t child = 0;
  signal(SIGALRM, [](int) {
    child = SYS(_Fork());
    if (child == 0) {
      pages.check_all();
      _exit(0);
    }
  });
  size_t cold = 0;
  while (cold + 1 < pages.count() && !pages.is_out(cold)) {
    ++cold;
  }
  ualarm(std::chrono::microseconds(50ms).count(), 0);
  (void)*static_cast<volatile char*>(pages.at(cold));
  while (child == 0) {
    std::this_thread::sleep_for(1ms);
  }
  join_child(child);
}

// Forks, and has the child give the subject this advice as early as it can.
using Fork = std::function<pid_t(int)>;

pid_t library_fork(int advice) {
  const pid_t child = SYS(_Fork());
  if (child == 0) {
    advise_subject(advice);
  }
  return child;
}

// As other C libraries do it, the kernel stores no id in the child; nor does that touch any memory.
pid_t bare_fork(int advice) {
  long number = SYS_fork;
  asm volatile(
      "syscall; test %%rax, %%rax; jnz 1f;"
      "mov %[madvise], %%eax; mov %[start], %%rdi; mov %[bytes], %%esi; syscall; 1:"
      : "+a"(number)
      : "d"(advice), [madvise] "i"(SYS_madvise), [start] "b"(kSubject), [bytes] "i"(kSubjectBytes)
      : "rdi", "rsi", "rcx", "r11", "cc", "memory");
  EXPECT(number >= 0, "the fork or the advice failed with {}", number);
  return static_cast<pid_t>(number);
}

// The child must have what the flags said before the change, even if it makes the same change.
void overtake_fork(int advice_before, const std::function<void()>& change,
                   const Fork& fork = library_fork) {
  const Overtaker overtaker(std::chrono::milliseconds(50), change);
  Pages pages = cold_subject();
  advise_subject(advice_before);
  const bool wiped = advice_before == MADV_WIPEONFORK;
  const pid_t child = fork(wiped ? MADV_KEEPONFORK : MADV_WIPEONFORK);
  if (child == 0) {
    if (wiped) {
      pages.now_zeros();
    }
    pages.check_all();
    _exit(0);
  }
  join_child(child);
}

// In the hierarchy of version 2.
std::string own_cgroup() {
  std::ifstream membership("/proc/thread-self/cgroup");
  std::string line;
  while (std::getline(membership, line) && !line.starts_with("0::")) {
  }
  const bool hybrid = access("/sys/fs/cgroup/unified", F_OK) == 0;
  return fmt::format("/sys/fs/cgroup{}{}", hybrid ? "/unified" : "", line.substr(3));
}

HAZARD(wipe_on_fork_is_set_too_late) {
  overtake_fork(MADV_KEEPONFORK, [] { advise_subject(MADV_WIPEONFORK); });
}

HAZARD(wipe_on_fork_is_set_too_late_for_a_bare_fork) {
  overtake_fork(
      MADV_KEEPONFORK, [] { advise_subject(MADV_WIPEONFORK); }, bare_fork);
}

HAZARD(wipe_on_fork_is_cleared_too_late_for_a_bare_fork) {
  const std::string home = own_cgroup();
  overtake_fork(
      MADV_WIPEONFORK, [] { advise_subject(MADV_KEEPONFORK); }, bare_fork);
  EXPECT(own_cgroup() == home, "the parent was left in {}", own_cgroup());
}

HAZARD(threads_make_bare_forks_at_once) {
  constexpr size_t kThreads = 4;
  constexpr size_t kChildren = 10;
  const Pages pages = cold_subject();
  in_threads(kThreads, [&](size_t thread) {
    for (size_t round = 0; round < kChildren; ++round) {
      const pid_t child = bare_fork(MADV_WIPEONFORK);
      if (child == 0) {
        pages.check(thread * kChildren + round);
        _exit(0);
      }
      join_child(child);
    }
  });
}

HAZARD(bare_fork_after_the_main_thread_has_exited) {
  std::thread([main_thread = pthread_self(), pages = cold_subject()] {
    pthread_join(main_thread, nullptr);
    const std::string home = own_cgroup();
    const pid_t child = bare_fork(MADV_WIPEONFORK);
    if (child == 0) {
      pages.check_all();
      _exit(0);
    }
    join_child(child);
    EXPECT(own_cgroup() == home, "the parent was left in {}", own_cgroup());
    _exit(0);
  }).detach();
  pthread_exit(nullptr);
}

// The spawning thread waits in clone3() for as long as its child waits to open the FIFO.
HAZARD(fork_beside_a_slow_spawn) {
  const Pages pages = cold_subject();
  const std::string fifo = fmt::format("/tmp/hazard-{}", getpid());
  SYS(mkfifo(fifo.c_str(), S_IRWXU));
  std::atomic<pid_t> spawner = 0;
  std::thread spawning([&] {
    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, fifo.c_str(), O_RDONLY, 0);
    const std::array<char*, 2> arguments = {const_cast<char*>("true")};
    pid_t child = 0;
    spawner = gettid();
    EXPECT(posix_spawnp(&child, "true", &actions, nullptr, arguments.data(), environ) == 0,
           "cannot spawn");
    join_child(child);
  });
  for (long call = 0; call != SYS_clone3 && call != SYS_clone;) {
    std::ifstream(fmt::format("/proc/self/task/{}/syscall", spawner.load())) >> call;
  }
  const pid_t child = in_child([&] { pages.check_all(); });
  SYS(open(fifo.c_str(), O_WRONLY));
  SYS(unlink(fifo.c_str()));
  spawning.join();
  join_child(child);
}

HAZARD(wipe_on_fork_is_cleared_too_late) {
  overtake_fork(MADV_WIPEONFORK, [] { advise_subject(MADV_KEEPONFORK); });
}

HAZARD(wipe_on_fork_is_unmapped_too_late) {
  overtake_fork(MADV_WIPEONFORK, [] { SYS(munmap(kSubject, kSubjectBytes)); });
}

HAZARD(wipe_on_fork_is_moved_too_late) {
  overtake_fork(MADV_WIPEONFORK, [] {
    SYS(mremap(kSubject, kSubjectBytes, kSubjectBytes, MREMAP_MAYMOVE | MREMAP_FIXED,
               kSubject + kSubjectBytes));
  });
}

HAZARD(dont_fork_is_set_too_late) {
  overtake_fork(MADV_KEEPONFORK, [] { advise_subject(MADV_DONTFORK); });
}

HAZARD(child_of_a_bare_fork_sets_wipe_on_fork_at_once) {
  constexpr size_t kChildren = 20;
  const Pages pages = cold_subject();
  for (size_t round = 0; round < kChildren; ++round) {
    const pid_t child = bare_fork(MADV_WIPEONFORK);
    if (child == 0) {
      pages.check(round);
      _exit(0);
    }
    join_child(child);
  }
}

// Here the order is plain, and no child may be denied its zeros.
HAZARD(fork_straight_after_discard) {
  constexpr size_t kChildren = 200;
  const Pipe done;
  const std::jthread bystander([&] { done.await(); });
  Pages pages = spilled();
  for (size_t round = 0, index = 0; round < kChildren; ++round) {
    while (index + 1 < pages.count() && !pages.is_out(index)) {
      ++index;
    }
    pages.now_holds(index, kZeros);
    SYS(madvise(pages.at(index), kPage, MADV_DONTNEED));
    join_child(in_child([&] { pages.check(index); }));
    index = std::min(index + 1, pages.count() - 1);
  }
  done.post();
}

// As after malloc_trim(), and in a crowd of threads.
HAZARD(fork_straight_after_many_discards) {
  constexpr size_t kChildren = 40;
  constexpr size_t kDiscards = 5;
  constexpr size_t kBystanders = 80;
  for (size_t i = 0; i < kBystanders; ++i) {
    std::thread(pause).detach();
  }
  Pages pages = spilled();
  for (size_t round = 0, index = 0; round < kChildren; ++round) {
    std::vector<size_t> cold;
    for (; cold.size() < kDiscards && index < pages.count(); ++index) {
      if (pages.is_out(index)) {
        cold.push_back(index);
        pages.now_holds(index, kZeros);
      }
    }
    for (const size_t page : cold) {
      SYS(madvise(pages.at(page), kPage, MADV_DONTNEED));
    }
    join_child(in_child([&] {
      for (const size_t page : cold) {
        pages.check(page);
      }
    }));
  }
}

// Either order is right.
HAZARD(fork_while_another_thread_discards) {
  constexpr size_t kChildren = 60;
  Pages pages = spilled();
  std::atomic<size_t> next = 0;
  const std::jthread discarder([&](const std::stop_token& token) {
    for (; !token.stop_requested() && next + 1 < pages.count(); ++next) {
      SYS(madvise(pages.at(next), kPage, MADV_DONTNEED));
    }
  });
  for (size_t round = 0; round < kChildren; ++round) {
    join_child(in_child([&] {
      const size_t index = next;
      const auto wrong = mismatch(pages.at(index), pages.tag(index), true);
      EXPECT(!wrong, "{}", *wrong);
      pages.check(std::min(index + 1, pages.count() - 1));
    }));
  }
}

}  // namespace
}  // namespace programs
