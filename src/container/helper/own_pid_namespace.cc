#include "container/helper/own_pid_namespace.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/nsfs.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "base/clock.h"
#include "container/procfs.h"
#include "os/file.h"

namespace spillway {
namespace {

// Debian 12's headers predate these. Unlike /proc, the ioctl gives a namespace that is still empty.
constexpr uint64_t kPidfdOfThread = O_EXCL;
constexpr uint64_t kGetNamespaceForChildren = _IO(0xFF, 6);

// setns() takes a few bytes of the container's memory. If there are none, the pager soon lends
// some.
constexpr Duration kMemoryPatience = 5s;
constexpr Duration kMemoryPause = 5ms;

Status return_or_die(Tracee& thread, const SystemCall& way_back) {
  const Instant deadline = monotonic_now() + kMemoryPatience;
  Result<uint64_t> returned = thread.call(way_back);
  while (!returned && returned.error().code == ENOMEM && monotonic_now() < deadline) {
    std::this_thread::sleep_for(kMemoryPause);
    returned = thread.call(way_back);
  }
  if (!returned && returned.error().code != ESRCH) {
    ::kill(thread.id(), SIGKILL);
    spdlog::error("thread {} has lost its children's PID namespace, so it has been killed: {}",
                  thread.id(), returned.error().message);
  }
  TRY(returned);
  return {};
}

Result<uint64_t> call_between(Tracee& thread, uint64_t own, uint64_t for_children,
                              const SystemCall& call) {
  const SystemCall way_back{SYS_setns, {for_children, CLONE_NEWPID}};
  TRY(thread.call(way_back));  // It changes nothing yet, but shows that it is allowed.
  TRY(thread.call({SYS_setns, {own, CLONE_NEWPID}}));
  Result<uint64_t> result = thread.call(call);
  TRY(return_or_die(thread, way_back));
  return result;
}

}  // namespace

Result<uint64_t> call_in_own_pid_namespace(Tracee& thread, const SystemCall& call) {
  TRY_ASSIGN(const uint64_t id, thread.call({SYS_gettid}));
  TRY_ASSIGN(const uint64_t own, thread.call({SYS_pidfd_open, {id, kPidfdOfThread}}));
  Result<uint64_t> result = thread.call({SYS_ioctl, {own, kGetNamespaceForChildren}});
  if (result) {
    const uint64_t for_children = *result;
    result = call_between(thread, own, for_children, call);
    (void)thread.call({SYS_close, {for_children}});
  }
  (void)thread.call({SYS_close, {own}});
  return result;
}

bool may_enter_own_pid_namespace(pid_t thread) {
  const auto own = open_file(proc_path(thread, "ns/pid"), O_RDONLY);
  if (!own || !has_capability(thread, CAP_SYS_ADMIN)) {
    return false;
  }
  std::error_code gone;
  const Path users = read_symlink(proc_path(thread, "ns/user"), gone);
  Fd owner(::ioctl(own->get(), NS_GET_USERNS));
  while (owner && read_symlink(path_to(owner), gone) != users) {
    owner = Fd(::ioctl(owner.get(), NS_GET_PARENT));
  }
  return static_cast<bool>(owner);
}

}  // namespace spillway
