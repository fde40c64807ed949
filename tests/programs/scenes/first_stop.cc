// Under `attach`, a process is stopped once before it has the filter that refuses some calls.

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <latch>
#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kStreamPeriod = 251;

void send_small_pieces(int socket) {
  std::array<uint8_t, kStreamPeriod> piece{};
  std::ranges::generate(piece, [next = uint8_t{0}]() mutable { return next++; });
  while (send(socket, piece.data(), piece.size(), MSG_NOSIGNAL) > 0) {
  }
}

// The last record of a call may be short, as after a signal. No other may.
void receive_records_until_refused(int socket, std::latch& begun) {
  constexpr size_t kRecords = 64;
  constexpr size_t kRecordBytes = 20'000;
  constexpr size_t kHeadBytes = 1000;
  std::vector<uint8_t> got(kRecords * kRecordBytes);
  std::array<iovec, 2 * kRecords> parts{};
  std::array<mmsghdr, kRecords> records{};
  for (size_t i = 0; i < kRecords; ++i) {
    parts[2 * i] = {&got[i * kRecordBytes], kHeadBytes};
    parts[2 * i + 1] = {&got[i * kRecordBytes + kHeadBytes], kRecordBytes - kHeadBytes};
    records[i].msg_hdr = {.msg_iov = &parts[2 * i], .msg_iovlen = 2};
  }
  const int flags = MSG_WAITALL | (getenv("CLOEXEC") != nullptr ? MSG_CMSG_CLOEXEC : 0);
  begun.count_down();
  size_t offset = 0;
  for (int count = 0; (count = recvmmsg(socket, records.data(), kRecords, flags, nullptr)) > 0;) {
    for (int i = 0; i < count - 1; ++i) {
      EXPECT(records[i].msg_len == kRecordBytes, "record {} of {} is short", i, count);
    }
    const size_t bytes = (count - 1) * kRecordBytes + records[count - 1].msg_len;
    for (size_t i = 0; i < bytes; ++i, ++offset) {
      EXPECT(got[i] == offset % kStreamPeriod, "byte {} of the stream is wrong", offset);
    }
  }
  EXPECT(errno == EOPNOTSUPP, "recvmmsg: {}", std::strerror(errno));
  uint8_t next = 0;
  EXPECT(recv(socket, &next, 1, 0) == 1 && next == offset % kStreamPeriod, "bytes are missing");
}

HAZARD(records_arrive_while_the_process_grows) {
  constexpr size_t kStreams = 4;
  std::array<int, kStreams> sockets{};
  for (int& socket : sockets) {
    std::array<int, 2> ends{};
    SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
    in_child([&] {
      SYS(close(ends[1]));
      send_small_pieces(ends[0]);
    });
    socket = ends[1];
  }
  std::latch begun(kStreams);
  in_threads(kStreams + 1, [&](size_t index) {
    if (index < kStreams) {
      return receive_records_until_refused(sockets[index], begun);
    }
    begun.wait();
    spilled();
  });
}

}  // namespace
}  // namespace programs
