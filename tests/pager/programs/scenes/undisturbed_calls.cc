// A stop leaves a thread in any call that it would spoil.

#include <fcntl.h>
#include <poll.h>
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

// The reader of the first pipe must get all that the call says it has written.
HAZARD(descriptor_goes_to_another_pipe_during_a_write) {
  const Pages pages = spilled();
  std::array<int, 2> first{};
  SYS(pipe(first.data()));
  const Pipe second;
  const std::vector<char> bytes(96 << 10);
  size_t written = 0;
  std::jthread writer([&] { written = SYS(write(first[1], bytes.data(), bytes.size())); });
  pollfd begun{first[0], POLLIN};
  SYS(poll(&begun, 1, -1));
  SYS(dup2(second.writing_end(), first[1]));
  // Moving cold pages makes a pager stop every thread.
  void* const to = SYS(mmap(nullptr, pages.bytes(), PROT_NONE, kPrivate, -1, 0));
  SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), MREMAP_MAYMOVE | MREMAP_FIXED, to));
  usleep(100'000);
  size_t arrived = 0;
  std::array<char, kPage> some{};
  while (const size_t got = SYS(read(first[0], some.data(), some.size()))) {
    arrived += got;
  }
  writer.join();
  EXPECT(arrived == written, "{} bytes were written, but the pipe got {}", written, arrived);
}

HAZARD(descriptor_goes_to_a_full_pipe_during_a_write) {
  const Pages pages = spilled();
  std::array<int, 2> first{};
  SYS(pipe(first.data()));
  const Pipe second;
  const std::vector<char> bytes(96 << 10);
  std::vector<char> filling(SYS(fcntl(second.writing_end(), F_GETPIPE_SZ)));
  second.send(filling.data(), filling.size());
  size_t written = 0;
  std::jthread writer([&] { written = SYS(write(first[1], bytes.data(), bytes.size())); });
  pollfd begun{first[0], POLLIN};
  SYS(poll(&begun, 1, -1));
  SYS(dup2(second.writing_end(), first[1]));
  // Moving cold pages makes a pager stop every thread.
  void* const to = SYS(mmap(nullptr, pages.bytes(), PROT_NONE, kPrivate, -1, 0));
  SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), MREMAP_MAYMOVE | MREMAP_FIXED, to));
  usleep(100'000);
  second.receive(filling.data(), filling.size());
  size_t arrived = 0;
  std::array<char, kPage> some{};
  while (const size_t got = SYS(read(first[0], some.data(), some.size()))) {
    arrived += got;
  }
  writer.join();
  EXPECT(arrived == written, "{} bytes were written, but the pipe got {}", written, arrived);
}

HAZARD(recvmsg_with_room_for_descriptors_waits_for_all) {
  std::array<int, 2> ends{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  SYS(write(ends[0], "a", 1));
  const std::jthread sender([&] {
    usleep(100'000);
    spilled();
    SYS(write(ends[0], "b", 1));
  });
  std::array<char, 2> bytes{};
  std::array<char, 64> control{};
  iovec part{bytes.data(), bytes.size()};
  msghdr message{nullptr, 0, &part, 1, control.data(), control.size()};
  EXPECT(SYS(recvmsg(ends[1], &message, MSG_WAITALL)) == 2, "it was short");
}

HAZARD(request_waits_in_a_ring_among_many_threads) {
  for (int threads = 0; threads < 130; ++threads) {
    std::thread(pause).detach();
  }
  const Pipe pipe;
  std::array<int, 2> sockets{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()));
  const std::jthread sender([&] {
    usleep(100'000);
    spilled();
    SYS(write(sockets[1], "a", 1));
  });
  io_uring_sqe request{.opcode = IORING_OP_SPLICE, .fd = pipe.writing_end()};
  request.off = request.splice_off_in = ~uint64_t{0};
  request.splice_fd_in = sockets[0];
  request.len = 1;
  const int result = Ring().perform(request);
  EXPECT(result == 1, "the request gave {}", result);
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

HAZARD(ring_is_waited_for_during_many_stops) {
  Pages pages = spilled();
  const std::jthread mover([&](const std::stop_token& stop) {
    usleep(500'000);
    while (!stop.stop_requested()) {
      cause_a_stop(pages);
      usleep(5000);
    }
  });
  const __kernel_timespec delay{.tv_sec = 2};
  io_uring_sqe request{.opcode = IORING_OP_TIMEOUT};
  request.addr = reinterpret_cast<uintptr_t>(&delay);
  request.len = 1;
  Ring().perform_in_one_call(request);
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

// The parent's pages must leave, though both its threads stay in their calls meanwhile.
HAZARD(every_thread_waits_in_a_call) {
  Pages pages = Pages::map(limit_pages() / 2);
  pages.write_all();
  const Pipe done;
  const std::jthread other([&] { done.await(); });
  const pid_t child = in_child([&] {
    SYS(munmap(pages.at(0), pages.bytes()));
    usleep(100'000);
    const Pages locked = Pages::map(limit_pages() / 2);
    for (size_t page = 0; page < locked.count(); page += kPagesPerMiB) {
      SYS(mlock(locked.at(page), kPagesPerMiB * kPage));
      usleep(10'000);
    }
    done.post();
    done.post();
  });
  done.await();
  EXPECT(absent_pages(pages.at(0), pages.count()) > 0, "none of its pages has left");
  pages.check_all();
  join_child(child);
}

HAZARD(a_thread_that_stays_in_its_call_is_let_go) {
  Pages pages = spilled();
  const Pipe pipe;
  const std::jthread watcher([&] {
    await_sleep_in(getpid(), "pipe_read");
    cause_a_stop(pages);
    alarm(30);
    for (std::string line; line != "TracerPid:\t0"; usleep(10'000)) {
      std::ifstream status("/proc/self/status");
      while (std::getline(status, line) && !line.starts_with("TracerPid:")) {
      }
    }
    pipe.post();
  });
  pipe.await();
}

// The pager stops threads with a signal of its own, which would discard this one.
HAZARD(a_pending_sigcont_outlasts_stops) {
  sigset_t signals{};
  sigaddset(&signals, SIGCONT);
  SYS(sigprocmask(SIG_BLOCK, &signals, nullptr));
  SYS(kill(getpid(), SIGCONT));
  Pages pages = spilled();
  const std::jthread mover = keep_causing_stops(pages);
  for (const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds(300);
       std::chrono::steady_clock::now() < end;) {
  }
  SYS(sigpending(&signals));
  EXPECT(sigismember(&signals, SIGCONT) == 1, "it has gone");
}

}  // namespace
}  // namespace programs
