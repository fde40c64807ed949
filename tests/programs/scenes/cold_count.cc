// The kernel writes the count of a call to a page that has left while the call waited.

#include <poll.h>
#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

HAZARD(header_of_sendmmsg_goes_cold_while_it_waits) {
  constexpr size_t kLength = 512 << 10;
  std::array<int, 2> ends{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  const Pages pages = spilled();
  const size_t page = pages.count() / 2;
  iovec part{SYS(mmap(nullptr, kLength, PROT_READ, kPrivate, -1, 0)), kLength};
  auto* const message = reinterpret_cast<mmsghdr*>(pages.at(page));
  *message = {{nullptr, 0, &part, 1}};
  const auto send = [&] {
    SYS(sendmmsg(ends[0], message, 1, 0));
    SYS(shutdown(ends[0], SHUT_WR));
  };
  const auto receive = [&] {
    pollfd begun{ends[1], POLLIN};
    SYS(poll(&begun, 1, -1));
    for (int round = 0; round < 3 || (round < 20 && !pages.is_out(page)); ++round) {
      SYS(munmap(spilled().at(0), pages.bytes()));
      press_with_unmapped_pages();
    }
    expect_were_out(pages.is_out(page) ? 1 : 0, 1);
    size_t arrived = 0;
    std::array<char, kPage> some{};
    while (const size_t got = SYS(read(ends[1], some.data(), some.size()))) {
      arrived += got;
    }
    EXPECT(arrived == message->msg_len, "{} arrived, of {} sent", arrived, message->msg_len);
  };
  const std::jthread sender(send);
  receive();
}

}  // namespace
}  // namespace programs
