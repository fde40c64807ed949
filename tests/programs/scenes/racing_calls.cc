// Other threads act on a call that waits while pages move.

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

namespace programs {
namespace {

io_uring_sqe timeout_after(const __kernel_timespec& delay) {
  io_uring_sqe request{.opcode = IORING_OP_TIMEOUT};
  request.addr = reinterpret_cast<uintptr_t>(&delay);
  request.len = 1;
  return request;
}

HAZARD(another_thread_takes_a_rings_completions) {
  Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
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

HAZARD(recvmmsg_leaves_no_gap_in_a_busy_stream) {
  constexpr size_t kRecords = 8;
  constexpr size_t kRecordBytes = 251 * 400;
  Pages pages = spilled();
  const std::jthread paging = keep_paging(pages);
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
    const int received = recvmmsg(ends[1], records.data(), kRecords, MSG_WAITALL, nullptr);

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
  const std::jthread paging = keep_paging(pages);
  const __kernel_timespec delay{.tv_nsec = 300'000'000};
  Ring().perform_in_one_call(timeout_after(delay));
}

}  // namespace
}  // namespace programs
