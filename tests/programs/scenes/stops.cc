// A stop holds every thread, takes no signal away, and leaves no thread traced.

#include <netinet/in.h>
#include <poll.h>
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

#include "hazards/hazard.h"
#include "scenes/stopping.h"

namespace programs {
namespace {

void block_in_this_thread(int signal) {
  sigset_t signals{};
  sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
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

// For awkward_stops.cc, which the scenes that call this need in their pager.
void name_thread(pid_t thread, const char* name) {
  std::ofstream(fmt::format("/proc/self/task/{}/comm", thread)) << name;
}

void expect_no_wait_to_notice_an_ignored_signal() {
  Pages pages = spilled();
  start_a_thread_that_waits();
  std::atomic<pid_t> parent_id = 0;
  std::thread([&] {
    in_child([parent = getpid()] {
      while (getppid() == parent) {
        usleep(10'000);
      }
    });
    parent_id = gettid();
    pause();
  }).detach();
  start_a_thread_that_waits();
  block_in_this_thread(SIGWINCH);
  await_sleep_in(parent_id, "pause");
  name_thread(parent_id, "signalled");
  for (int stops = 0; stops < 10; ++stops) {
    cause_a_stop(pages);
    usleep(30'000);
  }
  EXPECT(failed_waits == 0, "another thread's wait has failed");
}

HAZARD(ignored_signals_come_as_a_stop_begins_and_ends) {
  expect_no_wait_to_notice_an_ignored_signal();
}

HAZARD(ignored_signals_come_as_many_threads_are_stopped) {
  for (int threads = 0; threads < 40; ++threads) {
    std::thread(pause).detach();
  }
  expect_no_wait_to_notice_an_ignored_signal();
}

int bound_udp_socket(sockaddr_in& address) {
  const int socket = SYS(::socket(AF_INET, SOCK_DGRAM, 0));
  address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  SYS(bind(socket, reinterpret_cast<sockaddr*>(&address), size));
  SYS(getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size));
  return socket;
}

// The call has one datagram of two, and is stopped, when another process provokes the error.
void expect_error_after_recvmmsg(const char* thread_name) {
  Pages pages = spilled();
  sockaddr_in here{};
  sockaddr_in there{};
  const int socket = bound_udp_socket(here);
  const int peer = bound_udp_socket(there);
  SYS(connect(socket, reinterpret_cast<sockaddr*>(&there), sizeof there));
  SYS(sendto(peer, "a", 1, 0, reinterpret_cast<sockaddr*>(&here), sizeof here));
  SYS(connect(peer, reinterpret_cast<sockaddr*>(&there), sizeof there));  // It refuses all others.
  const Pipe stopping;
  in_child([&] {
    stopping.await();
    usleep(500'000);
    if (send(socket, "b", 1, 0) < 0) {  // The interruption may have been left in the socket.
      SYS(send(socket, "b", 1, 0));
    }
  });
  std::atomic<pid_t> receiver_id = 0;
  const std::jthread receiver([&] {
    char byte = 0;
    iovec one{&byte, 1};
    std::array<mmsghdr, 2> records{};
    records.fill({{.msg_iov = &one, .msg_iovlen = 1}});
    receiver_id = gettid();
    EXPECT(SYS(recvmmsg(socket, records.data(), 2, 0, nullptr)) == 1, "it has got another");
    pollfd error{socket};
    EXPECT(poll(&error, 1, 1000) == 1 && recv(socket, &byte, 1, MSG_DONTWAIT) < 0 &&
               errno == ECONNREFUSED,
           "the socket's error is gone");
  });
  // After an earlier stop, the pager has it wait in poll().
  await_sleep_in(receiver_id, {"wait_for_more_packets", "poll"});
  name_thread(receiver_id, thread_name);
  stopping.post();
  cause_a_stop(pages);
}

HAZARD(a_sockets_error_comes_while_recvmmsg_is_stopped) {
  expect_error_after_recvmmsg("held-long");
}

HAZARD(a_sockets_error_comes_just_as_recvmmsg_stops) {
  expect_error_after_recvmmsg("seen-late");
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

}  // namespace
}  // namespace programs
