// Other threads act on a call while the pager completes it.

#include <linux/io_uring.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <thread>
#include <vector>

#include "hazards/hazard.h"
#include "kit/ring.h"
#include "scenes/stopping.h"

namespace programs {
namespace {

constexpr size_t kHalf = 1 << 20;

// The same in both programs. Its second half is not zero.
volatile char* map_two_halves() {
  auto* const both =
      static_cast<char*>(SYS(mmap(reinterpret_cast<void*>(0x3000'0000'0000), 2 * kHalf, kReadWrite,
                                  kPrivate | MAP_FIXED, -1, 0)));
  std::memset(both + kHalf, 1, kHalf);
  return both;
}

HAZARD(successor_finds_its_memory_untouched) {
  volatile char* const first_half = map_two_halves();
  usleep(500'000);
  EXPECT(*first_half == 0, "the pager has written to the next program");
}

// The records that are done are made to show a gap of 1 GiB, which would take a while to close.
HAZARD(exec_comes_while_records_are_mended) {
  Pages pages = spilled();
  volatile char* const halves = map_two_halves();
  std::array<int, 2> ends{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  SYS(write(ends[0], "ab", 2));
  char byte = 0;
  iovec one{&byte, 1};
  std::vector<mmsghdr> records(3, {{.msg_iov = &one, .msg_iovlen = 1}});
  const std::jthread other([&] {
    usleep(300'000);
    std::vector<iovec> to(1024, {const_cast<char*>(halves), kHalf});
    std::vector<iovec> from(1024, {const_cast<char*>(halves) + kHalf, kHalf});
    records[0] = {{.msg_iov = to.data(), .msg_iovlen = to.size()}, 0};
    records[1] = {{.msg_iov = from.data(), .msg_iovlen = from.size()}, 1024 * kHalf};
    for (int stops = 0; stops < 200 && *halves == 0; ++stops) {
      cause_a_stop(pages);
      usleep(5000);
    }
    exec_hazard("successor_finds_its_memory_untouched");
  });
  recvmmsg(ends[1], records.data(), records.size(), 0, nullptr);
}

io_uring_sqe timeout_after(const __kernel_timespec& delay) {
  io_uring_sqe request{.opcode = IORING_OP_TIMEOUT};
  request.addr = reinterpret_cast<uintptr_t>(&delay);
  request.len = 1;
  return request;
}

HAZARD(another_thread_takes_a_rings_completions) {
  Pages pages = spilled();
  const std::jthread mover = keep_causing_stops(pages);
  const Ring ring;
  std::atomic<int> taken = 0;
  const std::jthread taker([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      taken += ring.drop_answer() ? 1 : 0;
    }
  });
  const __kernel_timespec delay{.tv_nsec = 20'000'000};
  alarm(60);
  for (int round = 1; round <= 50; ++round) {
    // A second completion would end a wait that has missed the first, so there is none until then.
    ring.submit_and_wait(timeout_after(delay));
    while (taken < round) {
      usleep(100);
    }
  }
}

// With bytes coming all the time, the kernel goes on to the next record though a stop is pending.
// So a pager may refuse the call, but must then serve it for one record at a time.
HAZARD(recvmmsg_leaves_no_gap_in_a_busy_stream) {
  constexpr size_t kRecords = 8;
  constexpr size_t kRecordBytes = 251 * 400;
  Pages pages = spilled();
  const std::jthread mover = keep_causing_stops(pages);
  std::vector<char> bytes(kRecords * kRecordBytes);
  for (size_t i = 0; i < bytes.size(); ++i) {
    bytes[i] = static_cast<char>(i % 251);
  }
  std::array<int, 2> ends{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  const pid_t sender = in_child([&] {
    SYS(close(ends[1]));
    for (size_t at = 0; send(ends[0], &bytes[at], 251, MSG_NOSIGNAL) > 0;) {
      at = (at + 251) % bytes.size();
    }
  });
  for (const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(3);
       std::chrono::steady_clock::now() < end;) {
    std::vector<char> got(bytes.size());
    std::array<iovec, 2 * kRecords> parts{};
    std::array<mmsghdr, kRecords> records{};
    for (size_t i = 0; i < kRecords; ++i) {
      parts[2 * i] = {&got[i * kRecordBytes], 1000};
      parts[2 * i + 1] = {&got[i * kRecordBytes + 1000], kRecordBytes - 1000};
      records[i].msg_hdr = {.msg_iov = &parts[2 * i], .msg_iovlen = 2};
    }
    int received = recvmmsg(ends[1], records.data(), kRecords, MSG_WAITALL, nullptr);
    if (received < 0 && errno == EOPNOTSUPP) {
      received = 0;
      for (mmsghdr& record : records) {
        received += SYS(recvmmsg(ends[1], &record, 1, MSG_WAITALL, nullptr));
      }
    }
    EXPECT(received == kRecords, "it was short");
    for (const mmsghdr& record : records) {
      EXPECT(record.msg_len == kRecordBytes, "a record has {} bytes", record.msg_len);
    }
    EXPECT(got == bytes, "wrong bytes arrived");
  }
  SYS(close(ends[1]));
  join_child(sender);
}

HAZARD(ring_is_waited_for_beside_another_thread) {
  Pages pages = spilled();
  const std::jthread mover = keep_causing_stops(pages);
  const __kernel_timespec delay{.tv_nsec = 300'000'000};
  Ring().perform_in_one_call(timeout_after(delay));
}

}  // namespace
}  // namespace programs
