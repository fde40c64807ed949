// Calls that few programs make work as they would with enough memory.

#include <fcntl.h>
#include <linux/sched.h>
#include <signal.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "hazards/hazard.h"
#include "kit/ring.h"

namespace programs {
namespace {

HAZARD(every_kind_of_clone_reads_cold_pages) {
  Pages pages = spilled();
  const Pages stack = Pages::map(16);
  const auto check = [](void* subject) {
    static_cast<const Pages*>(subject)->check_all();
    return 0;
  };
  for (const int flags :
       {0, CLONE_VM, CLONE_VM | CLONE_FILES | CLONE_SIGHAND, CLONE_VM | CLONE_VFORK}) {
    join_child(SYS(clone(check, stack.at(stack.count()), flags | SIGCHLD, &pages)));
  }
  const clone_args plain_fork{.exit_signal = SIGCHLD};
  const auto child = static_cast<pid_t>(SYS(syscall(SYS_clone3, &plain_fork, sizeof plain_fork)));
  if (child == 0) {
    _exit(check(&pages));
  }
  join_child(child);
}

HAZARD(vmsplice_is_offered_more_than_the_limit) {
  for (const int flags : {kPrivate, kAnonymousShared}) {
    Pages pages = Pages::map(oversize_pages(), flags);
    spill(pages);
    const Pipe pipe;
    const iovec all{pages.at(0), pages.bytes()};
    const size_t taken = SYS(vmsplice(pipe.writing_end(), &all, 1, 0)) / kPage;
    Pages copy = Pages::map(1);
    for (size_t page = 0; page < taken; ++page) {
      pipe.receive(copy.at(0), kPage);
      copy.now_holds(0, pages.tag(page));
      copy.check(0);
    }
  }
}

HAZARD(cold_pages_are_discarded_through_a_ring) {
  const Ring ring;
  Pages pages = spilled();
  const int result = ring.advise(pages, MADV_DONTNEED);
  EXPECT(result == 0, "the advice gave {}", result);
  pages.now_zeros();
  pages.check_all();
}

}  // namespace
}  // namespace programs
