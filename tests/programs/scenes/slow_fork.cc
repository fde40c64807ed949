// A fork is under way while shared pages leave.

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

// A userfaultfd of its own holds the fork up once that has copied the memory, as a crowded host
// can.
void fork_slowly(bool unmaps) {
  const int turnstile = own_userfaultfd(UFFD_FEATURE_EVENT_FORK);
  const Pipe copied;
  const pid_t keeper = in_child([&] {
    pollfd fork{.fd = turnstile, .events = POLLIN};
    SYS(poll(&fork, 1, -1));
    copied.post();
    std::this_thread::sleep_for(std::chrono::seconds(2));
    uffd_msg event;
    SYS(syscall(SYS_read, turnstile, &event, sizeof event));
  });
  Pages shared = Pages::map(limit_pages() / 32, kAnonymousShared);
  shared.write_all();
  const Pipe pressed;
  const auto stay = [&] {
    SYS(prctl(PR_SET_PDEATHSIG, SIGKILL));
    pressed.await();
  };
  const pid_t sibling = unmaps ? in_child(stay) : 0;
  register_page(turnstile, reinterpret_cast<uintptr_t>(Pages::map(1, kAnonymousShared).at(0)));
  Pages pressure = Pages::map(oversize_pages());  // During the fork, malloc() would wait.
  const Pipe born;
  const std::jthread forker([&] {
    join_child(in_child([&] {
      born.post();
      pressed.await();
      shared.check_all();
    }));
  });
  copied.await();
  if (unmaps) {
    SYS(munmap(shared.at(0), shared.bytes()));
  }
  pressure.write_all();
  born.await();
  press_on_memory();
  pressed.post();
  if (unmaps) {
    pressed.post();
    join_child(sibling);
  }
  join_child(keeper);
}

HAZARD(shared_memory_has_a_child_that_was_being_forked_as_paging_began) {
  fork_slowly(false);
}

HAZARD(shared_memory_is_unmapped_while_a_child_is_being_forked) {
  fork_slowly(true);
}

}  // namespace
}  // namespace programs
