// One thread calls exec while the pager sets up a ring for the first, whose id it takes over.

#include <linux/io_uring.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <latch>
#include <string>
#include <thread>
#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

// At the same address in both programs.
io_uring_params* map_parameters() {
  return static_cast<io_uring_params*>(SYS(mmap(reinterpret_cast<void*>(0x3000'0000'0000), kPage,
                                                kReadWrite, kPrivate | MAP_FIXED, -1, 0)));
}

void make_ring(io_uring_params* parameters) {
  *parameters = {};
  SYS(close(static_cast<int>(SYS(syscall(SYS_io_uring_setup, 1, parameters)))));
}

HAZARD(successor_finds_no_ring_parameters) {
  volatile io_uring_params* const parameters = map_parameters();
  parameters->flags = IORING_SETUP_R_DISABLED;
  usleep(5000);
  EXPECT(parameters->flags == IORING_SETUP_R_DISABLED && parameters->sq_entries == 0,
         "the pager has written to the next program");
}

HAZARD(exec_comes_while_a_ring_is_set_up) {
  io_uring_params* const parameters = map_parameters();
  // Copying a large environment keeps the exec under way when the stop comes.
  for (int i = 0; i < 12; ++i) {
    SYS(setenv(fmt::format("BALLAST{}", i).c_str(), std::string(100'000, 'x').c_str(), 1));
  }
  for (int round = 0; round < 150; ++round) {
    join_child(in_child([&] {
      const std::jthread other([&] {
        usleep(3000 + 20 * round);
        exec_hazard("successor_finds_no_ring_parameters");
      });
      while (true) {
        make_ring(parameters);
      }
    }));
  }
}

HAZARD(rings_are_made_while_threads_come_and_go) {
  const auto churn = [](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      std::thread([] {}).join();
    }
  };
  const std::jthread one(churn);
  const std::jthread another(churn);
  for (int round = 0; round < 500; ++round) {
    io_uring_params parameters{};
    make_ring(&parameters);
  }
}

// The child ends only once the ring has been made.
HAZARD(ring_is_made_while_another_thread_waits_for_its_vfork_child) {
  static std::array<int, 2> ends;
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  const std::jthread parent([] {
    const auto child = [](void*) {
      char byte = 0;
      close(ends[0]);
      return int{write(ends[1], &byte, 1) != 1 || read(ends[1], &byte, 1) != 1};
    };
    std::vector<char> stack(64 << 10);
    join_child(SYS(clone(child, stack.data() + stack.size(), CLONE_VFORK | SIGCHLD, nullptr)));
  });
  alarm(30);
  char byte = 0;
  SYS(read(ends[0], &byte, 1));
  io_uring_params parameters{};
  make_ring(&parameters);
  SYS(write(ends[0], &byte, 1));
}

// The debugger could let that thread go, and call exec, at any moment.
HAZARD(no_ring_is_made_beside_a_thread_that_cannot_be_stopped) {
  std::latch traced(1);
  std::thread([&] {
    get_a_debugger();
    traced.count_down();
    pause();
  }).detach();
  traced.wait();
  alarm(60);
  io_uring_params parameters{};
  EXPECT(syscall(SYS_io_uring_setup, 1, &parameters) < 0 && errno == ENOSYS, "it was not refused");
}

}  // namespace
}  // namespace programs
