// A stop holds every thread, takes no signal away, and leaves no thread traced.

#include <fcntl.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <fstream>
#include <thread>
#include <vector>

#include "hazards/hazard.h"
#include "kit/ring.h"
#include "scenes/stopping.h"

namespace programs {
namespace {

void repeat_for(std::chrono::milliseconds duration, const std::function<void()>& step) {
  for (const auto end = std::chrono::steady_clock::now() + duration;
       std::chrono::steady_clock::now() < end;) {
    step();
  }
}

void block_in_this_thread(int signal) {
  sigset_t signals{};
  sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// A pager makes such memory writable while it takes pages out.
HAZARD(no_waiting_call_writes_to_read_only_memory) {
  constexpr size_t kReceivers = 8;
  std::array<std::array<int, 2>, kReceivers> sockets{};
  for (auto& ends : sockets) {
    SYS(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends.data()));
  }
  in_child([&, parent = getpid()] {
    for (size_t turn = 0; getppid() == parent; usleep(200)) {
      send(sockets[turn++ % kReceivers][1], "spoiled", 8, MSG_DONTWAIT);
    }
  });
  const Pages pages = spilled();
  SYS(mprotect(pages.at(0), pages.bytes(), PROT_READ));
  for (size_t i = 0; i < kReceivers; ++i) {
    std::thread([source = sockets[i][0], buffer = pages.at(i * pages.count() / kReceivers)] {
      while (true) {
        EXPECT(recv(source, buffer, 8, 0) < 0, "recv has written to read-only memory");
      }
    }).detach();
  }
  repeat_for(std::chrono::seconds(3), [&] { pages.check_all(); });
}

// SIGSTOP would discard it.
HAZARD(a_threads_pending_sigcont_outlasts_stops) {
  Pages pages = spilled();
  block_in_this_thread(SIGCONT);
  SYS(raise(SIGCONT));
  std::atomic<bool> done = false;
  const std::jthread mover([&] {
    for (int stops = 0; stops < 10; ++stops) {
      cause_a_stop(pages);
    }
    done = true;
  });
  while (!done) {
  }
  sigset_t pending{};
  SYS(sigpending(&pending));
  EXPECT(sigismember(&pending, SIGCONT) == 1, "it has gone");
}

// Asks after each of some stops, once the first thread sleeps in read() again. The pager may just
// then make a stop of its own, so a few such answers prove nothing.
void expect_seldom_after_a_stop(const char* what, const std::function<bool()>& happens) {
  constexpr int kStops = 20;
  Pages pages = spilled();
  const Pipe done;
  int times = 0;
  std::jthread mover([&] {
    block_in_this_thread(SIGCHLD);
    for (int stops = 0; stops < kStops; ++stops) {
      await_sleep_in(getpid(), "pipe_read");
      cause_a_stop(pages);
      await_sleep_in(getpid(), "pipe_read");
      times += happens() ? 1 : 0;
    }
    done.post();
  });
  done.await();
  mover.join();
  EXPECT(times < kStops / 2, "{} after {} stops of {}", what, times, kStops);
}

HAZARD(a_first_thread_that_waits_is_let_go_with_the_others) {
  expect_seldom_after_a_stop("it was still traced", [] {
    std::ifstream status("/proc/self/status");
    std::string line;
    while (std::getline(status, line) && !line.starts_with("TracerPid:")) {
    }
    return line != "TracerPid:\t0";
  });
}

std::atomic<int> failed_waits = 0;

void start_a_thread_that_waits() {
  std::thread([poller = SYS(epoll_create1(0))] {
    for (epoll_event event{};;) {
      failed_waits += epoll_wait(poller, &event, 1, 5) < 0 ? 1 : 0;
    }
  }).detach();
}

HAZARD(sigchld_comes_after_a_stop) {
  start_a_thread_that_waits();
  expect_seldom_after_a_stop("another thread's wait failed", [] {
    usleep(20'000);
    const int before = failed_waits;
    for (int signals = 0; signals < 50; ++signals) {
      SYS(kill(getpid(), SIGCHLD));
      usleep(100);
    }
    return failed_waits != before;
  });
}

HAZARD(children_end_during_stops) {
  Pages pages = spilled();
  start_a_thread_that_waits();
  const std::jthread mover = keep_causing_stops(pages);
  const std::jthread spawner([] {
    repeat_for(std::chrono::seconds(3), [] {
      std::array<char*, 2> arguments = {const_cast<char*>("/bin/true"), nullptr};
      pid_t child = 0;
      EXPECT(posix_spawn(&child, arguments[0], nullptr, nullptr, arguments.data(), environ) == 0,
             "it cannot start a child");
      join_child(child);
      EXPECT(failed_waits == 0, "another thread's wait has failed");
    });
  });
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
  cause_a_stop(pages);
  usleep(100'000);
  first.send("11", 2);
}

// The worker is running at one stop or another, on its way to wait.
HAZARD(a_rings_worker_is_busy_during_stops) {
  Pages pages = spilled();
  const Pipe pipe;
  std::array<int, 2> sockets{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()));
  const int plenty = 1 << 20;
  SYS(fcntl(pipe.writing_end(), F_SETPIPE_SZ, plenty));
  std::vector<char> bytes(plenty);
  const pid_t reader = in_child([&] {
    SYS(close(sockets[0]));
    while (SYS(read(sockets[1], bytes.data(), bytes.size())) > 0) {
    }
  });
  const std::jthread mover = keep_causing_stops(pages);
  const Ring ring;
  io_uring_sqe request{.opcode = IORING_OP_SPLICE, .fd = sockets[0]};
  request.off = request.splice_off_in = ~uint64_t{0};
  request.splice_fd_in = pipe.reading_end();
  request.len = plenty;
  for (const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(2);
       std::chrono::steady_clock::now() < end;) {
    pipe.send(bytes.data(), plenty);
    const int result = ring.perform(request);
    EXPECT(result == plenty, "the request gave {}", result);
  }
  SYS(close(sockets[0]));
  join_child(reader);
}

}  // namespace
}  // namespace programs
