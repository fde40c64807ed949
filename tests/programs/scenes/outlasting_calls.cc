// Calls and io_uring requests that are under way while pages move. Some would notice if read-only
// memory were made writable in order to take pages out.

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <thread>
#include <vector>

#include "hazards/hazard.h"
#include "kit/ring.h"

namespace programs {
namespace {

Pages spilled_code() {
  const Pages code = spilled();
  SYS(mprotect(code.at(0), code.bytes(), kReadWrite | PROT_EXEC));
  return code;
}

Pages read_only_pages(size_t count) {
  Pages pages = Pages::map(count);
  pages.write_all();
  SYS(mprotect(pages.at(0), pages.bytes(), PROT_READ));
  return pages;
}

void keep_reading(const Pages& code, const Pages& pages) {
  repeat_for(std::chrono::seconds(3), [&] {
    code.check_all();
    pages.check_all();
  });
}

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
  const Pages code = spilled_code();
  const Pages pages = read_only_pages(limit_pages() / 3);
  for (size_t i = 0; i < kReceivers; ++i) {
    std::thread([source = sockets[i][0], buffer = pages.at(i * pages.count() / kReceivers)] {
      while (true) {
        EXPECT(recv(source, buffer, 8, 0) < 0, "recv has written to read-only memory");
      }
    }).detach();
  }
  keep_reading(code, pages);
}

io_uring_sqe splice_request(int from, int to, uint32_t bytes) {
  io_uring_sqe request{.opcode = IORING_OP_SPLICE, .fd = to, .len = bytes};
  request.off = request.splice_off_in = ~uint64_t{0};
  request.splice_fd_in = from;
  return request;
}

// Each worker sleeps in a splice, and goes on to a read.
HAZARD(no_rings_worker_writes_to_read_only_memory) {
  constexpr size_t kRings = 8;
  std::array<std::array<int, 2>, kRings> sockets{};
  for (auto& ends : sockets) {
    SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  }
  const int file = scratch_file();
  SYS(write(file, "spoiled", 8));
  in_child([&, parent = getpid()] {
    for (size_t turn = 0; getppid() == parent; usleep(200)) {
      send(sockets[turn++ % kRings][1], "x", 1, MSG_DONTWAIT);
    }
  });
  const Pages code = spilled_code();
  const Pages pages = read_only_pages(limit_pages() / 3);
  for (size_t i = 0; i < kRings; ++i) {
    std::thread([file, source = sockets[i][0], buffer = pages.at(i * pages.count() / kRings)] {
      const Ring ring(0, 2);
      const Pipe pipe;
      io_uring_sqe read{.opcode = IORING_OP_READ, .fd = file, .len = 8};
      read.addr = reinterpret_cast<uintptr_t>(buffer);
      for (std::array<char, kPage> drained{};;) {
        const auto [spliced, copied] =
            ring.perform_linked(splice_request(source, pipe.writing_end(), kPage), read);
        EXPECT(copied < 0, "a worker has written to read-only memory");
        pipe.receive(drained.data(), std::max(spliced, 0));
      }
    }).detach();
  }
  keep_reading(code, pages);
}

void expect_request_to_outlast(const std::function<void()>& work) {
  const Pipe pipe;
  std::array<int, 2> sockets{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()));
  const std::jthread sender([&] {
    usleep(100'000);
    work();
    SYS(write(sockets[1], "a", 1));
  });
  const int result = Ring().perform(splice_request(sockets[0], pipe.writing_end(), 1));
  EXPECT(result == 1, "the request gave {}", result);
}

HAZARD(request_waits_in_a_ring_among_many_threads) {
  for (int threads = 0; threads < 130; ++threads) {
    std::thread(pause).detach();
  }
  expect_request_to_outlast([] { spilled(); });
}

HAZARD(request_waits_in_a_ring_beside_some_read_only_memory) {
  const Pages constants = read_only_pages(limit_pages() / 8);
  expect_request_to_outlast([] {
    const Pages pages = spilled();
    repeat_for(std::chrono::seconds(1), [&] { pages.check_all(); });
  });
  constants.check_all();
}

HAZARD(request_waits_in_a_ring_while_executable_memory_must_leave) {
  const Pages pages = spilled_code();
  expect_request_to_outlast([&] { pages.check_all(); });
}

HAZARD(rings_workers_fill_new_memory) {
  const int zeros = SYS(open("/dev/zero", O_RDONLY));
  const Pages pages = Pages::map(2 * oversize_pages());
  constexpr size_t kRings = 4;
  const std::array<Ring, kRings> rings{Ring(), Ring(), Ring(), Ring()};
  in_threads(kRings, [&](size_t ring) {
    io_uring_sqe read{.opcode = IORING_OP_READ, .flags = IOSQE_ASYNC, .fd = zeros};
    read.addr = reinterpret_cast<uintptr_t>(pages.at(ring * pages.count() / kRings));
    read.len = pages.bytes() / kRings;
    const int result = rings[ring].perform(read);
    EXPECT(result == static_cast<int>(read.len), "the request gave {}", result);
  });
  expect_overflow_out(pages.pages_out());
}

HAZARD(no_read_from_a_disk_writes_to_read_only_memory) {
  constexpr size_t kReaders = 8;
  const Pages code = spilled_code();
  const Pages pages = read_only_pages(limit_pages() / 3);
  for (size_t i = 0; i < kReaders; ++i) {
    std::thread([file = scratch_file(), buffer = pages.at(i * pages.count() / kReaders)] {
      const std::vector<char> bytes(64 * kPage, 1);
      SYS(write(file, bytes.data(), bytes.size()));
      SYS(fsync(file));
      while (true) {
        posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
        EXPECT(pread(file, buffer, bytes.size(), 0) < 0, "pread has written to read-only memory");
      }
    }).detach();
  }
  keep_reading(code, pages);
}

HAZARD(a_rings_worker_is_busy_while_pages_move) {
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
  const std::jthread paging = keep_paging(pages);
  const Ring ring;
  const io_uring_sqe request = splice_request(pipe.reading_end(), sockets[0], plenty);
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
