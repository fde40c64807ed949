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
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

// A userfaultfd of its own holds the fork up for as long as a third process pushes the pages out.
HAZARD(shared_memory_is_unmapped_during_a_fork_that_is_held_throughout) {
  const Pages shared = Pages::map(limit_pages() / 8, kAnonymousShared);
  char* const bytes = reinterpret_cast<char*>(shared.at(0));
  const int turnstile = own_userfaultfd(UFFD_FEATURE_EVENT_FORK);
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

    std::memset(bytes, 'x', shared.bytes());
    filled.post();
    unmapped.await();
    push_out(shared);
    pressed.post();
    checked.await();
  });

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
