// Calls that no helper may be in the way of, and those by which a program could pose as one.

#include <fcntl.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <sched.h>
#include <sys/ioctl.h>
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

HAZARD(large_call_follows_at_once_when_the_helper_has_stepped_aside) {
  const Pages pages = spilled();
  const int zeros = SYS(open("/dev/zero", O_RDONLY));
  SYS(unshare(CLONE_NEWUSER));
  const size_t got = SYS(read(zeros, pages.at(0), pages.bytes()));
  EXPECT(got == pages.bytes(), "the read stopped after {} bytes", got);
}

HAZARD(program_imitates_its_pager) {
  constexpr long kPassword = 0x5911'3a7d;
  constexpr uint32_t kNewUserfaultfd = _IO(UFFDIO, 0);
  Pages pages = spilled();
  const int device = SYS(open("/dev/userfaultfd", O_RDWR));
  for (const long own : {syscall(SYS_userfaultfd, O_NONBLOCK, 0, 0, kPassword),
                         syscall(SYS_ioctl, device, kNewUserfaultfd, O_NONBLOCK, kPassword)}) {
    EXPECT(own < 0 || getenv("PAGER_IS_FILTERED") != nullptr, "it got a userfaultfd");
    uffdio_api api{.api = UFFD_API};
    EXPECT(syscall(SYS_ioctl, own, UFFDIO_API, &api, kPassword) < 0, "it enabled a userfaultfd");
  }
  // Where there are no guards, rings are free to all.
  constexpr int kInstallGuard = 102;
  io_uring_params parameters{};
  if (const long ring = syscall(SYS_io_uring_setup, 1, &parameters, 0, kPassword);
      ring >= 0 && getenv("KERNEL_HAS_GUARDS") != nullptr) {
    auto* const entry = static_cast<io_uring_sqe*>(
        SYS(mmap(nullptr, kPage, kReadWrite, MAP_SHARED, ring, IORING_OFF_SQES)));
    auto* const rings =
        static_cast<char*>(SYS(mmap(nullptr, kPage, kReadWrite, MAP_SHARED, ring, 0)));
    *entry = {.opcode = IORING_OP_MADVISE};
    entry->fadvise_advice = kInstallGuard;
    *reinterpret_cast<volatile uint32_t*>(rings + parameters.sq_off.tail) = 1;
    SYS(syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0));
    const int result = reinterpret_cast<io_uring_cqe*>(rings + parameters.cq_off.cqes)->res;
    EXPECT(result == -EACCES, "its ring takes advice: {}", result);
  }
  pages.check_all();
}

}  // namespace
}  // namespace programs
