// What a process does to its kin works as it would with enough memory.

#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

// As is usual, the child takes the signal for a mere thread's exit while its parent is the same.
int await_the_death_of(pid_t parent, const Pipe& listening) {
  static pid_t first_parent = parent;
  signal(SIGUSR1, [](int) {
    if (getppid() != first_parent) {
      _exit(0);
    }
  });
  SYS(prctl(PR_SET_PDEATHSIG, SIGUSR1));
  listening.post();
  while (getppid() == parent) {
    usleep(1000);
  }
  usleep(500'000);
  return 1;
}

HAZARD(child_hears_of_its_parents_death) {
  SYS(prctl(PR_SET_CHILD_SUBREAPER, 1));
  for (int round = 0; round < 5; ++round) {
    join_child(in_child([] {
      const Pipe listening;
      in_child([&, parent = getpid()] { _exit(await_the_death_of(parent, listening)); });
      listening.await();
      spilled();
    }));
    int status = 0;
    SYS(wait(&status));
    EXPECT(status == 0, "no signal came once the parent had gone");
  }
}

HAZARD(group_is_made_nicer_after_root_has_been_given_up) {
  join_child(in_child([] {
    SYS(setpgid(0, 0));
    const Pages pages = spilled();
    SYS(setuid(54321));
    SYS(setpriority(PRIO_PGRP, 0, 19));
    pages.check_all();
  }));
}

HAZARD(group_is_made_nicer_by_a_child) {
  join_child(in_child([] {
    SYS(setpgid(0, 0));
    spilled();
    SYS(setuid(54321));
    join_child(in_child([] { SYS(setpriority(PRIO_PGRP, 0, 19)); }));
  }));
}

}  // namespace
}  // namespace programs
