// Processes that inherit cold pages, and are hard for a pager to keep in sight. Those that outlive
// the command say "right" on stdout once they have checked their pages.

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <iostream>
#include <random>

#include "hazards/hazard.h"

namespace programs {
namespace {

// The child moves to the cgroup whose list is $ELSEWHERE, says its id, and waits for stdin to end.
HAZARD(child_leaves_the_cgroup) {
  const int elsewhere = SYS(open(getenv("ELSEWHERE"), O_WRONLY));
  const Pages pages = spilled();
  if (SYS(fork()) == 0) {
    SYS(write(elsewhere, "0", 1));
    std::cout << getpid() << std::endl;
    std::cin.get();
    pages.check_all();
    std::cout << "right" << std::endl;
  }
}

// Each process forks and exits, as a daemon does, until the file $STOP exists.
HAZARD(memory_is_handed_from_child_to_child) {
  constexpr int kMostForks = 200'000;
  const Pages pages = spilled();
  std::cout << "cold" << std::endl;
  for (int forks = 0; forks < kMostForks && access(getenv("STOP"), F_OK) != 0; ++forks) {
    if (SYS(fork()) != 0) {
      _exit(0);
    }
  }
  pages.check_all();
  std::cout << "right" << std::endl;
}

// $WORKERS of them. It says "forked", and they check some pages once stdin has ended.
HAZARD(many_workers) {
  Pages pages = spilled();
  const size_t kept = pages.count() / 16;
  SYS(munmap(pages.at(kept), pages.bytes() - kept * kPage));
  std::vector<pid_t> workers(std::stoul(getenv("WORKERS")));
  for (pid_t& worker : workers) {
    worker = in_child([&] {
      std::cin.get();
      std::minstd_rand random(fresh_tag());
      for (int visit = 0; visit < 4; ++visit) {
        pages.check(random() % kept);
      }
    });
    usleep(3000);  // Time for the pager to give it a helper.
  }
  std::cout << "forked" << std::endl;
  for (const pid_t worker : workers) {
    join_child(worker);
  }
  std::cout << "right" << std::endl;
}

}  // namespace
}  // namespace programs
