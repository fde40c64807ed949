// The parent of a fork that is under way need not map what its child will.

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

// Gives the pager every chance to evict them, and stops once it has.
void press_on(const Pages& shared) {
  for (int round = 0; round < 4 && shared.pages_out() == 0; ++round) {
    const Pages pressure = spilled();
    SYS(munmap(pressure.at(0), pressure.bytes()));
    std::this_thread::sleep_for(std::chrono::milliseconds(400));
  }
}

// A userfaultfd of its own holds the fork up for as long as a third process presses on the memory.
// That one prints a line and reads one before it begins. It alone joins the cgroup whose list of
// processes MEMBERS names, if that is set.
HAZARD(shared_memory_is_unmapped_during_a_fork_that_is_held_throughout) {
  const Pages shared = Pages::map(limit_pages() / 8, kAnonymousShared);
  char* const bytes = reinterpret_cast<char*>(shared.at(0));
  const int turnstile = own_userfaultfd(UFFD_FEATURE_EVENT_FORK);
  const Pipe shunned;
  const Pipe filled;
  const Pipe copied;
  const Pipe unmapped;
  const Pipe pressed;
  const Pipe checked;
  const pid_t keeper = in_child([&] {
    SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));
    SYS(munmap(bytes, shared.bytes()));
    pollfd fork{.fd = turnstile, .events = POLLIN};
    SYS(poll(&fork, 1, -1));
    copied.post();
    pressed.await();
    uffd_msg event;
    SYS(syscall(SYS_read, turnstile, &event, sizeof event));
  });
  const pid_t sibling = in_child([&] {
    SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));
    SYS(close(turnstile));
    if (const char* members = getenv("MEMBERS")) {
      std::ofstream(members) << 0;
    }
    shunned.await();
    std::memset(bytes, 'x', shared.bytes());
    filled.post();
    unmapped.await();
    SYS(write(STDOUT_FILENO, "\n", 1));
    std::getchar();
    press_on(shared);
    pressed.post();
    checked.await();
  });
  // So that the pager attaches neither to it nor to its child. It would hear of the fork, and
  // cannot follow one that a second userfaultfd holds.
  SYS(open("/proc/self/pagemap", O_RDONLY));
  shunned.post();
  filled.await();
  register_page(turnstile, reinterpret_cast<uintptr_t>(Pages::map(1, kAnonymousShared).at(0)));
  SYS(close(turnstile));
  std::jthread forker([&] {
    join_child(in_child([&] {
      if (std::count(bytes, bytes + shared.bytes(), 0) != 0) {
        std::fputs("the child has read zeros\n", stderr);
        _exit(1);
      }
    }));
  });
  copied.await();
  SYS(munmap(bytes, shared.bytes()));
  unmapped.post();
  forker.join();
  checked.post();
  join_child(sibling);
  join_child(keeper);
}

}  // namespace
}  // namespace programs
