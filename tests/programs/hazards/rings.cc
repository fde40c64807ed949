// Programs that use io_uring.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>
#include <utility>

#include "hazard.h"
#include "kit/ring.h"

namespace programs {
namespace {

constexpr std::array<uint32_t, 4> kKindsOfRing = {
    0, IORING_SETUP_SQPOLL, IORING_SETUP_R_DISABLED,
    IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};

// The ring must work, and leave zeros behind a guard. Kernels before 6.13 have none.
void try_guard(const Ring& ring, Pages& pages) {
  EXPECT(ring.perform({.opcode = IORING_OP_NOP}) == 0, "the ring does not work");
  const int result = ring.advise(pages, kInstallGuard);
  EXPECT(result == 0 || madvise(nullptr, 0, kInstallGuard) < 0, "the guard gave {}", result);
  if (result == 0) {
    EXPECT(ring.advise(pages, kRemoveGuard) == 0, "the guard cannot be removed");
    pages.now_zeros();
  }
}

bool some_thread_sleeps_in(std::string_view function) {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string channel;
    if (std::ifstream(task.path() / "wchan") >> channel && channel.starts_with(function)) {
      return true;
    }
  }
  return false;
}

HAZARD(guard_through_a_ring) {
  const Ring early;
  Pages pages = spilled();
  const auto try_every_kind = [&] {
    for (const uint32_t flags : kKindsOfRing) {
      try_guard(Ring(flags), pages);
    }
    try_guard(early, pages);
    pages.check_all();
  };
  join_child(in_child(try_every_kind));
  try_every_kind();
}

HAZARD(a_request_waits_in_a_rings_worker_while_pages_move) {
  const Pages pages = spilled();
  const Pipe pipe;
  std::array<int, 2> sockets{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()));
  const std::jthread sender([&] {
    while (!some_thread_sleeps_in("unix_stream")) {
      usleep(10'000);
    }
    const std::jthread paging = keep_paging(pages);
    usleep(150'000);
    SYS(write(sockets[1], "hello", 5));
  });
  io_uring_sqe request{.opcode = IORING_OP_SPLICE, .fd = pipe.writing_end()};
  request.off = request.splice_off_in = ~uint64_t{0};
  request.splice_fd_in = sockets[0];
  request.len = 5;
  alarm(60);
  const int result = Ring().perform(request);
  EXPECT(result == 5, "the request gave {}", result);
}

HAZARD(rings_are_made_amid_signals_and_paging) {
  constexpr size_t kThreads = 4;
  constexpr size_t kRingsEach = 20;
  Pages pages = spilled();
  struct sigaction ignore {};
  ignore.sa_handler = [](int) {};
  ignore.sa_flags = SA_RESTART;
  SYS(sigaction(SIGALRM, &ignore, nullptr));
  const itimerval often{{.tv_usec = 1000}, {.tv_usec = 1000}};
  SYS(setitimer(ITIMER_REAL, &often, nullptr));
  const int lowest_free = SYS(dup(0));
  SYS(close(lowest_free));
  in_threads(kThreads, [&](size_t thread) {
    Pages own = Pages::map(1);
    for (size_t i = 0; i < kRingsEach; ++i) {
      own.write_all();
      try_guard(Ring(kKindsOfRing[i % kKindsOfRing.size()]), own);
      own.check_all();
      pages.check((thread * kRingsEach + i) * pages.count() / (kThreads * kRingsEach));
    }
  });
  for (int descriptor = lowest_free; descriptor <= lowest_free + int{kThreads}; ++descriptor) {
    EXPECT(close(descriptor) < 0, "descriptor {} was left open", descriptor);
  }
  EXPECT(syscall(SYS_io_uring_setup, 1, nullptr) < 0 && errno == EFAULT, "no EFAULT");
  io_uring_params parameters{};
  EXPECT(syscall(SYS_io_uring_setup, 0, &parameters) < 0 && errno == EINVAL, "no EINVAL");
  EXPECT(parameters.flags == 0, "a failed call left the flags {:#x}", parameters.flags);
}

// The transfers are done by the kernel's polling thread and its workers, not the program's thread.
HAZARD(ring_writes_and_reads_cold_pages) {
  constexpr size_t kStep = 16;  // As many pages as a pipe holds.
  const Ring ring(IORING_SETUP_SQPOLL);
  const Pipe pipe;
  const auto transfer = [&](uint8_t opcode, int descriptor, const Pages& pages, size_t first) {
    io_uring_sqe request{.opcode = opcode, .fd = descriptor};
    request.flags = first / kStep % 2 == 0 ? IOSQE_ASYNC : 0;
    request.addr = reinterpret_cast<uintptr_t>(pages.at(first));
    request.len = kStep * kPage;
    const int result = ring.perform(request);
    EXPECT(std::cmp_equal(result, request.len), "operation {} gave {}", opcode, result);
  };
  const Pages source = spilled();
  Pages copy = spilled();
  for (size_t first = 0; first + kStep <= source.count(); first += kStep) {
    transfer(IORING_OP_WRITE, pipe.writing_end(), source, first);
    transfer(IORING_OP_READ, pipe.reading_end(), copy, first);
    for (size_t page = first; page < first + kStep; ++page) {
      copy.now_holds(page, source.tag(page));
    }
  }
  copy.check_all();
}

// The ring keeps the pages that it was given. If one of them were evicted and brought back,
// the ring and the program would no longer see each other's writes.
void exchange_through_registered_buffer(Pages pages) {
  const size_t registered = limit_pages() / 8;
  const Ring ring;
  const Pipe pipe;
  ring.register_buffer(pages.at(0), registered * kPage);
  const auto transfer = [&](uint8_t opcode, int descriptor, size_t page) {
    io_uring_sqe request{.opcode = opcode, .fd = descriptor};
    request.addr = reinterpret_cast<uintptr_t>(pages.at(page));
    request.len = kPage;
    const int result = ring.perform(request);
    EXPECT(std::cmp_equal(result, kPage), "operation {} gave {}", opcode, result);
  };
  spilled().check_all();
  for (size_t from = 0, to = registered / 2; to < registered; ++from, ++to) {
    pages.write(from);
    transfer(IORING_OP_WRITE_FIXED, pipe.writing_end(), from);
    transfer(IORING_OP_READ_FIXED, pipe.reading_end(), to);
    pages.now_holds(to, pages.tag(from));
  }
  pages.check_all();
}

HAZARD(a_registered_buffer_stays_the_programs_memory) {
  exchange_through_registered_buffer(spilled());
  exchange_through_registered_buffer(spilled_shared());
}

}  // namespace
}  // namespace programs
