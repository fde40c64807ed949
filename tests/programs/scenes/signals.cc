// Paging takes no signal away, and starts no waiting call again.

#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <fstream>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

void block_in_this_thread(int signal) {
  sigset_t signals{};
  sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// SIGSTOP would discard it.
HAZARD(a_threads_pending_sigcont_outlasts_paging) {
  Pages pages = spilled();
  block_in_this_thread(SIGCONT);
  SYS(raise(SIGCONT));
  std::atomic<bool> done = false;
  const std::jthread mover([&] {
    pages.check_all();
    done = true;
  });
  while (!done) {
  }
  sigset_t pending{};
  SYS(sigpending(&pending));
  EXPECT(sigismember(&pending, SIGCONT) == 1, "it has gone");
}

// Until the thread sleeps in a function of the kernel's that has this in its name.
void await_sleep_in(const std::atomic<pid_t>& thread, std::string_view name) {
  for (std::string channel; channel.find(name) == channel.npos; usleep(1000)) {
    std::ifstream(fmt::format("/proc/self/task/{}/wchan", thread.load())) >> channel;
  }
}

// As in a server that has closed a connection, and got the same number for the next.
HAZARD(a_waiting_call_takes_nothing_from_the_next_file) {
  Pages pages = spilled();
  const Pipe first;
  const Pipe second;
  const int source = SYS(dup(first.reading_end()));
  const auto poller_of = [](const Pipe& pipe, uint32_t name) {
    const int poller = SYS(epoll_create1(0));
    epoll_event event{.events = EPOLLIN, .data = {.u32 = name}};
    SYS(epoll_ctl(poller, EPOLL_CTL_ADD, pipe.reading_end(), &event));
    return poller;
  };
  const int poller = poller_of(first, 1);
  std::atomic<pid_t> reader_id = 0;
  std::atomic<pid_t> waiter_id = 0;
  const std::jthread reader([&] {
    char got = 0;
    reader_id = gettid();
    SYS(read(source, &got, 1));
    EXPECT(got == '1', "it has read the next file");
  });
  const std::jthread waiter([&] {
    epoll_event got{};
    waiter_id = gettid();
    SYS(epoll_wait(poller, &got, 1, -1));
    EXPECT(got.data.u32 == 1, "it has taken the next poller's event");
  });
  await_sleep_in(reader_id, "pipe_read");
  await_sleep_in(waiter_id, "poll");
  SYS(dup2(second.reading_end(), source));
  SYS(dup2(poller_of(second, 2), poller));
  second.send("22", 2);
  pages.check_all();
  first.send("11", 2);
}

}  // namespace
}  // namespace programs
