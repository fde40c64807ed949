#include "pager/process/helper/own_pid_namespace.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <linux/nsfs.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "base/clock.h"
#include "container/procfs.h"
#include "container/ptrace_calls.h"
#include "container/thread_handle.h"
#include "os/descriptors.h"
#include "os/file.h"
#include "pager/process/tracing/seccomp_filters.h"

namespace spillway {
namespace {

// Debian 12's headers predate these. Unlike /proc, the ioctl gives a namespace that is still empty.
constexpr uint64_t kPidfdOfThread = O_EXCL;
constexpr uint64_t kGetNamespaceForChildren = _IO(0xFF, 6);

// setns() takes a few bytes of the container's memory. If there are none, the pager soon lends
// some.
constexpr Duration kMemoryPatience = 5s;
constexpr Duration kMemoryPause = 5ms;

Result<Fd> namespace_for_children_of(pid_t thread) {
  TRY_ASSIGN(const ThreadHandle handle, ThreadHandle::open(thread));
  Fd space(static_cast<int>(
      despite_shortage([&] { return ::ioctl(handle.fd().get(), kGetNamespaceForChildren, 0); })));
  if (!space) {
    return errno_failure("open the PID namespace of the children of thread {}", thread);
  }
  return space;
}

Status check_is_back(pid_t thread, const Fd& before) {
  TRY_ASSIGN(const Fd now, namespace_for_children_of(thread));
  std::error_code unknown;
  return equivalent(path_to(before), path_to(now), unknown)
             ? Status()
             : failure("a process that shares its descriptors has put another in its place");
}

Status return_or_die(Tracee& thread, const SystemCall& way_back, const Fd& before) {
  const Instant deadline = monotonic_now() + kMemoryPatience;
  Result<uint64_t> returned = thread.call(way_back);
  while (!returned && returned.error().code == ENOMEM && monotonic_now() < deadline) {
    std::this_thread::sleep_for(kMemoryPause);
    returned = thread.call(way_back);
  }
  if (!returned && returned.error().code == ESRCH && has_exited(thread.id())) {
    return returned.error();
  }
  Status is_back = check_is_back(thread.id(), before);
  if (!is_back) {
    ::kill(thread.id(), SIGKILL);
    spdlog::error("thread {} has lost its children's PID namespace, so it has been killed: {}",
                  thread.id(), returned ? is_back.error().message : returned.error().message);
  }
  return is_back;
}

Result<uint64_t> call_between(Tracee& thread, uint64_t own, uint64_t for_children,
                              const SystemCall& call) {
  TRY_ASSIGN(const Fd before, namespace_for_children_of(thread.id()));
  const SystemCall way_back{SYS_setns, {for_children, CLONE_NEWPID}};
  Result<uint64_t> result = [&]() -> Result<uint64_t> {
    TRY(thread.call(way_back));  // It changes nothing yet, but shows that it is allowed.
    TRY(thread.call({SYS_setns, {own, CLONE_NEWPID}}));
    return thread.call(call);
  }();
  TRY(return_or_die(thread, way_back, before));
  return result;
}

// The program can swap the descriptors, and take over a thread that is made in between.
bool could_do_so_itself(const Tracee& thread) {
  const SeccompFilters filters = SeccompFilters::of(thread.id());
  const auto is_allowed = [&](const SystemCall& call) {
    return !filters.forbid(call) && !filters.any_gives(SECCOMP_RET_USER_NOTIF, call);
  };
  return thread.unfiltered() && is_allowed({SYS_pidfd_open}) &&
         is_allowed({SYS_setns, {0, CLONE_NEWPID}});
}

}  // namespace

Result<uint64_t> call_in_own_pid_namespace(Tracee& thread, const SystemCall& call) {
  if (!could_do_so_itself(thread)) {
    return Error{EPERM, "its seccomp filter may forbid that"};
  }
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
