// Memory fills up while other processes of the container start commands.

#include <sched.h>
#include <signal.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

// Each spends nearly all its time waiting for a child of vfork.
void fill_beside_spawners(int flags) {
  constexpr size_t kSpawners = 12;
  std::vector<pid_t> spawners;
  while (spawners.size() < kSpawners) {
    spawners.push_back(in_child([] {
      const Pages stack = Pages::map(16);
      const auto dawdle = [](void*) { return usleep(5'000); };
      while (true) {
        join_child(
            SYS(clone(dawdle, stack.at(stack.count()), CLONE_VM | CLONE_VFORK | SIGCHLD, nullptr)));
      }
    }));
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  Pages pages = Pages::map(oversize_pages(), flags);
  spill(pages);
  pages.check_all();
  for (const pid_t spawner : spawners) {
    SYS(kill(spawner, SIGKILL));
    SYS(waitpid(spawner, nullptr, 0));
  }
}

HAZARD(memory_fills_beside_processes_that_spawn) {
  fill_beside_spawners(kPrivate);
}

HAZARD(cold_shared_pages_leave_beside_processes_that_spawn) {
  fill_beside_spawners(kAnonymousShared);
}

}  // namespace
}  // namespace programs
