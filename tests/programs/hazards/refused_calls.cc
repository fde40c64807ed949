// Calls that could give a paged program wrong bytes fail instead, and their harmless forms work.

#include <fcntl.h>
#include <linux/sched.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

#include "hazards/hazard.h"

namespace programs {
namespace {

HAZARD(only_threads_spawns_and_leak_checkers_share_memory) {
  const Pages pages = spilled();
  const Pages stack = Pages::map(16);
  const auto start = [&](int flags) {
    return clone([](void*) { return 0; }, stack.at(stack.count()), flags | SIGCHLD, nullptr);
  };
  for (const int flags : {CLONE_VM, CLONE_VM | CLONE_FILES | CLONE_SIGHAND}) {
    EXPECT(start(flags) < 0 && errno == EPERM, "clone was allowed the flags {:#x}", flags);
  }
  for (const int flags : {0, CLONE_VM | CLONE_VFORK, CLONE_VM | CLONE_UNTRACED}) {
    join_child(SYS(start(flags)));
  }
  const clone_args plain_fork{.exit_signal = SIGCHLD};
  EXPECT(syscall(SYS_clone3, &plain_fork, sizeof plain_fork) < 0 && errno == ENOSYS,
         "clone3 was allowed");
  pages.check_all();
}

HAZARD(recvmmsg_waits_for_all_of_one_record_at_most) {
  const Pages pages = spilled();
  std::array<int, 2> ends{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()));
  SYS(write(ends[0], "abcde", 5));
  char byte = 0;
  iovec one{&byte, 1};
  const mmsghdr record{{.msg_iov = &one, .msg_iovlen = 1}};
  std::array records{record, record};
  const auto receive = [&](int count, int flags) {
    return recvmmsg(ends[1], records.data(), count, flags, nullptr);
  };
  EXPECT(receive(2, MSG_WAITALL) < 0 && errno == EOPNOTSUPP, "it may wait for two");
  EXPECT(receive(1, MSG_WAITALL) == 1 && byte == 'a', "it may not wait for one");
  EXPECT(receive(2, MSG_WAITALL | MSG_DONTWAIT) == 2 && byte == 'c', "it may not try for two");
  EXPECT(receive(2, 0) == 2 && byte == 'e', "it may not receive two");
  pages.check_all();
}

HAZARD(vmsplice_is_offered_any_private_memory_but_little_shared) {
  const auto offer_all = [](const Pages& pages) {
    const iovec all{pages.at(0), pages.bytes()};
    return vmsplice(Pipe().writing_end(), &all, 1, 0);
  };
  SYS(offer_all(spilled()));
  EXPECT(offer_all(spilled_shared()) < 0 && errno == ENOMEM, "it was offered more than the limit");
}

}  // namespace
}  // namespace programs
