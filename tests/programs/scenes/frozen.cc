// What a program does while its watchdog freezes it.

#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "hazards/hazard.h"
#include "kit/ring.h"

namespace programs {
namespace {

// The test pauses the pager once this has printed its pid, and then writes a line. It has the
// container frozen while the clone waits for the pager.
HAZARD(cgroup_namespace_is_made_while_the_pager_is_paused) {
  const Pages pages = spilled();
  fmt::print("{}\n", getpid());
  std::fflush(stdout);
  char line = 0;
  SYS(read(STDIN_FILENO, &line, 1));
  const Pipe thawed;
  const auto child = SYS(syscall(SYS_clone, CLONE_NEWCGROUP | SIGCHLD, 0, 0, 0, 0));
  if (child == 0) {
    thawed.await();
    std::array<char, kPage> cgroups{};
    SYS(read(SYS(open("/proc/self/cgroup", O_RDONLY)), cgroups.data(), cgroups.size() - 1));
    EXPECT(std::strstr(cgroups.data(), "..") == nullptr, "it is outside its namespace's root");
    _exit(0);
  }
  SYS(read(STDIN_FILENO, &line, 1));
  thawed.post();
  join_child(static_cast<pid_t>(child));
}

// The test has the container frozen, and then writes a line.
HAZARD(request_waits_in_a_ring_for_a_line) {
  const Pages pages = spilled();
  const Pipe pipe;
  const Ring ring;
  io_uring_sqe request{.opcode = IORING_OP_SPLICE, .fd = pipe.writing_end()};
  request.off = request.splice_off_in = ~uint64_t{0};
  request.splice_fd_in = STDIN_FILENO;
  request.len = 1;
  fmt::print("{}\n", getpid());
  std::fflush(stdout);
  const int result = ring.perform(request);
  EXPECT(result == 1, "the request gave {}", result);
}

}  // namespace
}  // namespace programs
