#include "doctor/host.h"

#include <fcntl.h>
#include <linux/capability.h>
#include <sys/resource.h>
#include <sys/utsname.h>

#include <thread>

#include "base/text.h"
#include "container/procfs.h"
#include "os/threads.h"
#include "pager/checks/checks.h"
#include "pager/pager.h"
#include "pager/process/dumps/core_file.h"
#include "pager/process/dumps/dump_notices.h"
#include "pager/process/memory/memory_view.h"

namespace spillway::pager::checks {
namespace {

constexpr uint64_t kPtraceForbidden = 3;
// A donor has two connections for each volume, and a pager a few descriptors for each process.
constexpr rlim_t kEnoughDescriptors = 16384;

bool may_trace() {
  return ::geteuid() == 0 && has_capability(::gettid(), CAP_SYS_PTRACE);
}

bool may_run_first() {
  bool allowed = false;
  std::thread([&] {
    run_first(::pthread_self());
    allowed = (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO;
  }).join();
  return allowed;
}

Finding check_paging() {
  utsname system{};
  ::uname(&system);
  // Without the privilege, userfaultfd would be refused on any kernel.
  const Status able = may_trace() ? pager::Pager::check_host() : MemoryView::check_support();
  if (!able) {
    return failed(fmt::format("Linux {} can lend memory, but not page programs", system.release),
                  able.error().message);
  }
  return good(fmt::format("Linux {} {}", system.release,
                          may_trace() ? "can page programs" : "is new enough to page programs"));
}

}  // namespace

Findings check_kernel() {
  return {check_paging()};
}

Findings check_core_dumps() {
  const auto banned = [](const Error& why, std::string_view remedy) -> Findings {
    return {
        warning(fmt::format("a paged program will not dump core: {}", why.message),
                fmt::format("{}; or take cores with zeros in them, by --partial-cores", remedy))};
  };
  if (const auto pattern = CoreFile::pattern(); !pattern) {
    return banned(pattern.error(), "set that sysctl to a path, such as /var/crash/core.%e.%p");
  }
  if (const auto notices = DumpNotices::subscribe(); !notices && may_trace()) {
    return banned(notices.error(), "run Spillway in the host's PID and network namespaces");
  }
  return {good("a paged program's core dump will be complete")};
}

Findings check_privileges() {
  if (!may_trace()) {
    return {failed("paging needs root, with CAP_SYS_PTRACE", "run this again with sudo")};
  }
  Findings findings;
  if (to_number(read_file("/proc/sys/kernel/yama/ptrace_scope").value_or("")) == kPtraceForbidden) {
    findings.push_back(failed("ptrace is forbidden, even to root",
                              "set the sysctl kernel.yama.ptrace_scope to 2 or less, and reboot"));
  }
  if (!open_file("/dev/userfaultfd", O_RDWR)) {
    findings.push_back(
        failed("/dev/userfaultfd cannot be opened, so only privileged programs can be paged",
               "make that device available: outside a container, and without PrivateDevices="));
  }
  if (!may_run_first()) {
    findings.push_back(warning(
        "without real-time priority, a burst is likelier to overrun a limit, and munmap is slow",
        "grant CAP_SYS_NICE, and on cgroup v1 some cpu.rt_runtime_us"));
  }
  if (rlimit limit{};
      ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && limit.rlim_max < kEnoughDescriptors) {
    findings.push_back(
        warning(fmt::format("a process may have only {} descriptors", limit.rlim_max),
                fmt::format("raise `ulimit -Hn` to {} or more", kEnoughDescriptors)));
  }
  return findings.empty() ? Findings{good("root, with ptrace, userfaultfd and real-time priority")}
                          : findings;
}

Findings check_cgroups() {
  Findings findings = doctor::check_cgroups();
  const Result<Path> own = Cgroup::path_of(::getpid());
  const bool is_version_2 = own && read_file(*own / "cgroup.controllers");
  if (findings.front().verdict == Verdict::kGood && is_version_2 &&
      !has_capability(::gettid(), CAP_SYS_RESOURCE)) {
    return {warning("on version 2, one very large read() can get a container OOM-killed",
                    "grant CAP_SYS_RESOURCE, with which the pager prevents that")};
  }
  return findings;
}

}  // namespace spillway::pager::checks
