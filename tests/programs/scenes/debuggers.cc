// What a debugger inside the container does, and meets. See test_debuggers.py.

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <unistd.h>

#include <chrono>

#include "hazards/hazard.h"

namespace programs {
namespace {

HAZARD(newborn_children_ask_to_be_traced) {
  const Pages pages = spilled();
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(3);
  for (int pause = 0; std::chrono::steady_clock::now() < end; pause = (pause + 700) % 20'000) {
    join_child(in_child([pause] {
      SYS(prctl(PR_SET_NAME, "seized-early"));  // See awkward_stops.cc.
      usleep(pause);
      SYS(ptrace(PTRACE_TRACEME, 0, 0, 0));
    }));
  }
}

// The memory of a memfd cannot be paged, so only the debugged process could make room for it.
HAZARD(neighbour_fills_a_memfd) {
  const Pages block = Pages::map(kPagesPerMiB);
  const int file = SYS(memfd_create("scratch", 0));
  for (size_t page = 0; page < limit_pages() * 5 / 9; page += block.count()) {
    (void)!write(file, block.at(0), block.bytes());
    usleep(10'000);
  }
}

HAZARD(waits_for_gdb) {
  const Pages pages = spilled();
  SYS(write(STDOUT_FILENO, "\n", 1));
  while (true) {
    usleep(100'000);
  }
}

}  // namespace
}  // namespace programs
