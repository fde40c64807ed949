// See test_cold_count.py.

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

// With `without_helper`, it is the first thread that sends, and the other has the helper dismissed.
void let_header_go_cold(bool without_helper) {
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
    }
    if (without_helper) {
      unshare(CLONE_NEWUSER);  // It fails, since there are two threads.
    }
    const char* const turn = std::getenv("TURN");
    SYS(unlink(turn));
    while (access(turn, F_OK) < 0) {
      usleep(10'000);
    }
    size_t arrived = 0;
    std::array<char, kPage> some{};
    while (const size_t got = SYS(read(ends[1], some.data(), some.size()))) {
      arrived += got;
    }
    EXPECT(arrived == message->msg_len, "{} arrived, of {} sent", arrived, message->msg_len);
  };
  const std::jthread other([&] { without_helper ? receive() : send(); });
  without_helper ? send() : receive();
}

HAZARD(header_of_sendmmsg_goes_cold_while_it_waits) {
  let_header_go_cold(false);
}

HAZARD(header_of_sendmmsg_goes_cold_and_the_helper_steps_aside) {
  let_header_go_cold(true);
}

}  // namespace
}  // namespace programs
