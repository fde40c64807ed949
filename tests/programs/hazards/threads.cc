// Threads, their stacks, futexes and signals.

#include <alloca.h>
#include <signal.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <barrier>
#include <fstream>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kThreads = 8;

// Runs `body` on pages of the calling thread's stack.
void on_stack(size_t count, const std::function<void(Pages&)>& body) {
  const auto space = reinterpret_cast<uintptr_t>(alloca((count + 1) * kPage));
  Pages pages(reinterpret_cast<void*>(space + -space % kPage), count);
  for (size_t i = count; i-- > 0;) {
    pages.write(i);
  }
  body(pages);
}

HAZARD(thread_stacks) {
  constexpr size_t kPagesEach = 4 * kPagesPerMiB;
  const size_t count = oversize_pages() / kPagesEach;
  std::barrier together(static_cast<ptrdiff_t>(count));
  std::atomic<size_t> out = 0;
  in_threads(count, [&](size_t) {
    on_stack(kPagesEach, [&](const Pages& pages) {
      together.arrive_and_wait();
      out += pages.pages_out();
      together.arrive_and_wait();
      pages.check_all();
    });
  });
  expect_overflow_out(out);
}

HAZARD(main_stack_grows) {
  const Pages pages = spilled();
  on_stack(4 * kPagesPerMiB, [&](const Pages& stack) {
    pages.check_all();
    spilled();
    stack.check_all();
  });
}

// Every thread faults on the same pages, and no increment may be lost to an eviction.
HAZARD(contended_pages) {
  constexpr size_t kRounds = 2;
  const Pages pages = spilled();
  const auto counter = [&](size_t i) {
    return std::atomic_ref(*reinterpret_cast<uint64_t*>(pages.at(i)));
  };
  in_threads(kThreads, [&](size_t thread) {
    for (size_t step = 0; step < kRounds * pages.count(); ++step) {
      const size_t i = step % pages.count();
      ++counter(thread % 2 == 0 ? i : pages.count() - 1 - i);
    }
  });
  for (size_t i = 0; i < pages.count(); ++i) {
    counter(i) -= kThreads * kRounds;
    pages.check(i);
  }
}

HAZARD(futex_on_cold_pages) {
  constexpr size_t kSleepers = 64;
  Pages pages = spilled();
  const size_t stride = pages.count() / kSleepers;
  std::vector<std::jthread> sleepers;
  for (size_t i = 0; i < kSleepers * stride; i += stride) {
    const auto value = static_cast<uint32_t>(pages.tag(i));
    const timespec no_time{};
    EXPECT(futex_wait(pages.at(i), value, &no_time) == ETIMEDOUT, "futex {} read wrongly", i);
    sleepers.emplace_back([word = pages.at(i), value] {
      while (*reinterpret_cast<volatile uint32_t*>(word) == value) {
        const int error = futex_wait(word, value, nullptr);
        EXPECT(error == 0 || error == EAGAIN, "futex wait: {}", std::strerror(error));
      }
    });
  }
  // Pages that have just been wanted are spared for a while.
  constexpr int kMostRounds = 20;
  size_t out = 0;
  for (int round = 0; round < kMostRounds && out == 0; ++round) {
    const Pages pressure = spilled();
    pressure.check_all();
    press_with_unmapped_pages();
    for (size_t i = 0; i < kSleepers * stride; i += stride) {
      out += pages.is_out(i) ? 1 : 0;
    }
    SYS(munmap(pressure.at(0), pressure.bytes()));
  }
  for (size_t i = 0; i < kSleepers * stride; i += stride) {
    pages.write(i);
    futex_wake_all(pages.at(i));
  }
  expect_were_out(out, 1);
}

std::atomic<size_t> signals_handled = 0;

void count_signal(int number, int flags) {
  struct sigaction action {};
  action.sa_handler = [](int) { ++signals_handled; };
  action.sa_flags = flags;
  SYS(sigaction(number, &action, nullptr));
}

HAZARD(signals_interrupt_faults) {
  count_signal(SIGALRM, SA_RESTART);
  const timeval period{.tv_usec = 500};
  const itimerval timer{.it_interval = period, .it_value = period};
  SYS(setitimer(ITIMER_REAL, &timer, nullptr));
  const Pages pages = spilled();
  pages.check_all();
  pages.check_all();
  EXPECT(signals_handled > 0, "the timer never fired");
}

HAZARD(signal_frames_on_cold_pages) {
  constexpr size_t kStackPages = 16;
  const Pages stacks = spilled();
  count_signal(SIGUSR1, SA_ONSTACK);
  for (size_t first = 0; first < stacks.count(); first += kStackPages) {
    const stack_t stack{.ss_sp = stacks.at(first), .ss_size = kStackPages * kPage};
    SYS(sigaltstack(&stack, nullptr));
    raise(SIGUSR1);
    stacks.check(first);
  }
  EXPECT(signals_handled == stacks.count() / kStackPages, "signals were lost");
}

HAZARD(signals_reach_only_the_program) {
  static constexpr size_t kSignals = 100;
  join_child(in_child([] {
    SYS(setpgid(0, 0));
    count_signal(SIGUSR1, 0);
    const Pages pages = spilled();
    signal(SIGTERM, SIG_IGN);
    SYS(kill(0, SIGTERM));
    for (size_t i = 0; i < kSignals; ++i) {
      SYS(kill(i % 2 == 0 ? 0 : getpid(), SIGUSR1));
    }
    pages.check_all();
    EXPECT(signals_handled == kSignals, "{} signals ran {} handlers", kSignals,
           signals_handled.load());
  }));
}

// Stopping or freezing a thread makes some waits fail with EINTR although no signal was sent.
HAZARD(waits_are_not_interrupted) {
  const Pipe done;
  const int poller = SYS(epoll_create1(0));
  epoll_event event{.events = EPOLLIN};
  SYS(epoll_ctl(poller, EPOLL_CTL_ADD, done.reading_end(), &event));
  const std::jthread worker([&] {
    spilled().check_all();
    done.post();
  });
  SYS(epoll_wait(poller, &event, 1, -1));
}

void write_to_a_slow_reader(const std::function<void()>& after_each_page) {
  constexpr size_t kPagesEach = 64;
  Pages sent = Pages::map(2 * kPagesEach);
  sent.write_all();
  Pages received = Pages::map(sent.count());
  std::array<int, 2> ends{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  std::array halves = {iovec{sent.at(0), sent.bytes() / 2},
                       iovec{sent.at(kPagesEach), sent.bytes() / 2}};
  const msghdr message{.msg_iov = halves.data(), .msg_iovlen = halves.size()};
  const auto expect_whole = [&](const char* name, const std::function<ssize_t()>& send) {
    const std::jthread slow_reader([&] {
      for (size_t i = 0; i < sent.count(); ++i) {
        const size_t got = SYS(recv(ends[1], received.at(i), kPage, MSG_WAITALL));
        EXPECT(got == kPage, "recv stopped after {} bytes", got);
        received.now_holds(i, sent.tag(i));
        received.check(i);
        after_each_page();
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    });
    const size_t done = SYS(send());
    EXPECT(done == sent.bytes(), "{} stopped after {} bytes", name, done);
  };
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
  expect_whole("write", [&] { return write(ends[0], sent.at(0), sent.bytes()); });
  expect_whole("writev", [&] { return writev(ends[0], halves.data(), halves.size()); });
  expect_whole("sendmsg", [&] { return sendmsg(ends[0], &message, 0); });
}

HAZARD(blocking_writes_are_whole) {
  write_to_a_slow_reader([] {});
}

HAZARD(ignored_signals_do_not_shorten_writes) {
  write_to_a_slow_reader([] { SYS(kill(getpid(), SIGWINCH)); });
}

HAZARD(many_waiting_receives_are_whole) {
  constexpr size_t kReaders = 32;
  Pages sent = Pages::map(1);
  sent.write_all();
  std::array<std::array<int, 2>, kReaders> sockets{};
  std::vector<std::jthread> readers;
  for (auto& ends : sockets) {
    SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
    readers.emplace_back([&] {
      Pages received = Pages::map(1);
      const size_t got = SYS(recv(ends[1], received.at(0), kPage, MSG_WAITALL));
      EXPECT(got == kPage, "recv stopped after {} bytes", got);
      received.now_holds(0, sent.tag(0));
      received.check(0);
    });
  }
  const Pages pages = spilled();
  {
    const std::jthread paging = keep_paging(pages, 0);
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  for (const auto& ends : sockets) {
    SYS(write(ends[0], sent.at(0), kPage));
  }
}

HAZARD(faults_are_served_while_another_thread_never_stops_remapping) {
  constexpr size_t kStride = 37;
  constexpr size_t kBystanders = 32;
  const Pipe done;
  std::vector<std::jthread> bystanders;
  while (bystanders.size() < kBystanders) {
    bystanders.emplace_back([&] { done.await(); });
  }
  const Pages moving = spilled();
  const Pages steady = spilled();
  const std::jthread paging = keep_paging(moving, 0);
  for (size_t i = 0; i < steady.count(); i += kStride) {
    steady.check(i);
  }
  done.send(std::string(kBystanders, '.').data(), kBystanders);
}

// As musl does it: the word that the kernel clears at a thread's exit is not in its own record.
HAZARD(exit_word_is_cleared) {
  const Pages words = Pages::map(limit_pages() / 8);
  std::memset(words.at(0), 1, words.bytes());
  auto* const word = reinterpret_cast<volatile uint32_t*>(words.at(words.count() / 2));
  *word = 1;
  SYS(syscall(SYS_set_tid_address, word));
  std::thread([word, main_thread = getpid()] {
    const std::string state = fmt::format("/proc/self/task/{}/stat", main_thread);
    for (std::string line; line.find(") Z") == std::string::npos; usleep(1000)) {
      std::getline(std::ifstream(state), line);
    }
    EXPECT(*word == 0, "the word was not cleared, so a join would hang");
    _exit(0);
  }).detach();
  const Pages pages = spilled();
  pages.check_all();
  pages.check_all();
  syscall(SYS_exit, 0);
}

// The kernel marks them when their owner exits, and so must get their pages back.
HAZARD(robust_mutexes_outlive_their_owner) {
  constexpr size_t kMutexes = 64;
  const Pages pages = spilled();
  const auto mutex = [&](size_t number) {
    return reinterpret_cast<pthread_mutex_t*>(pages.at(number * (pages.count() / kMutexes)));
  };
  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  std::jthread([&] {
    for (size_t number = 0; number < kMutexes; ++number) {
      pthread_mutex_init(mutex(number), &robust);
      pthread_mutex_lock(mutex(number));
    }
    spilled().check_all();
    expect_overflow_out(pages.pages_out());
  }).join();
  for (size_t number = 0; number < kMutexes; ++number) {
    EXPECT(pthread_mutex_trylock(mutex(number)) == EOWNERDEAD, "mutex {} stays locked", number);
  }
}

HAZARD(timed_waits_end) {
  using namespace std::chrono_literals;
  constexpr auto kTimeout = 300ms;
  const Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
  const auto expect_timeout = [&](const char* name, const std::function<bool()>& wait) {
    const auto start = std::chrono::steady_clock::now();
    EXPECT(wait(), "{} did not time out: errno {}", name, errno);
    EXPECT(std::chrono::steady_clock::now() - start >= kTimeout, "{} timed out early", name);
  };
  const int poller = SYS(epoll_create1(0));
  epoll_event event{};
  expect_timeout("epoll_wait", [&] { return epoll_wait(poller, &event, 1, kTimeout / 1ms) == 0; });
  const sigset_t none{};
  const timespec timeout{.tv_nsec = kTimeout / 1ns};
  expect_timeout("sigtimedwait",
                 [&] { return sigtimedwait(&none, nullptr, &timeout) < 0 && errno == EAGAIN; });
}

}  // namespace
}  // namespace programs
