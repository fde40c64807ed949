// Transfers that are under way while pages move are whole, and stay with their file.

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <thread>
#include <vector>

#include "hazards/hazard.h"
#include "kit/ring.h"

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
  pages.check_all();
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

HAZARD(ignored_signals_come_while_the_first_thread_writes) {
  const Pages pages = spilled();
  const Pipe pipe;
  const std::vector<char> bytes(96 << 10);
  const std::jthread receiver([&] {
    pollfd begun{pipe.reading_end(), POLLIN};
    SYS(poll(&begun, 1, -1));
    pages.check_all();
    std::array<int, 2> ends{};
    SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
    SYS(write(ends[0], "a", 1));
    const std::jthread sender([&] {
      sigset_t all{};
      sigfillset(&all);
      pthread_sigmask(SIG_BLOCK, &all, nullptr);
      for (int signals = 0; signals < 2000; ++signals) {
        SYS(kill(getpid(), SIGWINCH));
        usleep(50);
      }
      SYS(write(ends[0], "b", 1));
    });
    std::array<char, kPage> some{};
    EXPECT(SYS(recv(ends[1], some.data(), 2, MSG_WAITALL)) == 2, "it was short");
    for (size_t left = bytes.size(); left > 0;) {
      left -= SYS(read(pipe.reading_end(), some.data(), some.size()));
    }
  });
  EXPECT(SYS(write(pipe.writing_end(), bytes.data(), bytes.size())) == std::ssize(bytes),
         "the write was short");
}

}  // namespace
}  // namespace programs
