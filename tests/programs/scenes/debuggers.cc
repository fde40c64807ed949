// A debugger inside the container.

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
      usleep(pause);
      SYS(ptrace(PTRACE_TRACEME, 0, 0, 0));
    }));
  }
}

}  // namespace
}  // namespace programs
