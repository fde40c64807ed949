// A program confines itself while it has pages out.

#include <fcntl.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

void expect_paging_to_go_on(Pages& pages) {
  pages.check_all();
  spill(pages);
  pages.check_all();
}

HAZARD(paged_process_enters_a_user_namespace) {
  Pages pages = spilled();
  Pipe made;
  const Pipe entered;
  const pid_t child = in_child([&] {
    usleep(100'000);
    SYS(unshare(CLONE_NEWUSER));
    made.post();
    entered.await();
    pages.check_all();
  });
  made.close_writing_end();
  made.await();
  SYS(setns(SYS(open(fmt::format("/proc/{}/ns/user", child).c_str(), O_RDONLY)), CLONE_NEWUSER));
  entered.post();
  join_child(child);
  expect_paging_to_go_on(pages);
}

HAZARD(paged_process_confines_all_its_threads) {
  Pages pages = spilled();
  const std::jthread reader([&](const std::stop_token& token) {
    const Pages own = spilled();
    while (!token.stop_requested()) {
      own.check_all();
    }
  });
  sock_filter allow = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  const sock_fprog filter{1, &allow};
  SYS(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
  for (int round = 0; round < 5; ++round) {
    const long laggard =
        SYS(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, &filter));
    EXPECT(laggard == 0, "thread {} could not follow", laggard);
    usleep(150'000);
  }
  expect_paging_to_go_on(pages);
}

HAZARD(large_call_follows_the_entry_to_a_user_namespace) {
  const Pages pages = spilled();
  const int zeros = SYS(open("/dev/zero", O_RDONLY));
  SYS(unshare(CLONE_NEWUSER));
  const size_t got = SYS(read(zeros, pages.at(0), pages.bytes()));
  EXPECT(got == pages.bytes(), "the read stopped after {} bytes", got);
}

}  // namespace
}  // namespace programs
