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

// Each spends nearly all its time waiting for a child of vfork, and cannot be stopped meanwhile.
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

// The child maps the memory, and for longer than it takes to be given up on, cannot be stopped to
// have that registered.
HAZARD(cold_shared_pages_leave_once_a_long_vfork_has_ended) {
  Pages pages = Pages::map(oversize_pages(), kAnonymousShared);
  const Pipe waiting;
  const pid_t child = in_child([&] {
    const Pages own = spilled();  // So that the pager has attached to it.
    SYS(munmap(own.at(0), own.bytes()));
    const Pages stack = Pages::map(16);
    const auto dawdle = [](void* pipe) {
      static_cast<const Pipe*>(pipe)->post();
      return usleep(9'000'000);
    };
    join_child(SYS(clone(dawdle, stack.at(stack.count()), CLONE_VM | CLONE_VFORK | SIGCHLD,
                         const_cast<Pipe*>(&waiting))));
  });
  waiting.await();
  spill(pages);
  pages.check_all();
  join_child(child);
}

}  // namespace
}  // namespace programs
