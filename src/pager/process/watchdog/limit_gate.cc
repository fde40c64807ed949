#include "pager/process/watchdog/limit_gate.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/fanotify.h>

#include <csignal>

#include "base/size.h"
#include "container/cgroups/hierarchy.h"
#include "container/openings.h"
#include "container/procfs.h"
#include "os/pidfd.h"
#include "pager/process/watchdog/stand_in.h"

namespace spillway {
namespace {

// The writer may be slow to write once it is let through.
constexpr Duration kKeepLoanAwayFor = 1s;
constexpr Duration kPatienceWithStoppedPager = 3s;
constexpr Duration kLongestHold = 30s;
constexpr int kCheckEveryMilliseconds = 5;

// What `docker pause` writes to. Nothing if that would freeze the watchdog too, which could then
// not let anybody thaw it.
Path pause_file_of(const Cgroup& cgroup) {
  if (cgroup.version() == 2) {
    return cgroup.path() / "cgroup.freeze";
  }
  const std::vector<pid_t> processes = cgroup.processes();
  const Result<Path> theirs = cgroup_of(processes.empty() ? 0 : processes.front(), "freezer");
  const Result<Path> ours = cgroup_of(::getpid(), "freezer");
  if (!theirs || !ours || (*ours / "").native().starts_with((*theirs / "").native())) {
    return {};
  }
  return *theirs / "freezer.state";
}

}  // namespace

Result<LimitGate> LimitGate::create(const Cgroup& cgroup, const PagerRecord& record, pid_t pager) {
  Fd events(::fanotify_init(FAN_CLASS_CONTENT | FAN_REPORT_TID | FAN_CLOEXEC | FAN_NONBLOCK,
                            O_RDONLY | O_CLOEXEC));
  if (!events) {
    return errno_failure("use fanotify");
  }
  return LimitGate(cgroup, record, pager, std::move(events));
}

void LimitGate::set_raised(bool raised) const {
  if (!raised) {
    ::fanotify_mark(events_.get(), FAN_MARK_FLUSH, 0, AT_FDCWD, nullptr);
    return;
  }
  for (const Path& file : {cgroup_.limit_file(), pause_file_of(cgroup_)}) {
    ::fanotify_mark(events_.get(), FAN_MARK_ADD, FAN_OPEN_PERM, AT_FDCWD, file.c_str());
  }
}

void LimitGate::abandon() const {
  const Fd nothing = open_or_nothing("/dev/null", O_RDONLY);
  ::dup3(nothing.get(), events_.get(), O_CLOEXEC);  // Closes it, and keeps its number taken.
}

void LimitGate::answer(const Fd& opened, uint32_t verdict) const {
  const fanotify_response response{opened.get(), verdict};
  (void)!::write(events_.get(), &response, sizeof response);
}

void LimitGate::serve(const Fd& pager_handle) const {
  std::vector<Fd> writers;
  Instant held_since{};
  for (pollfd wait{events_.get(), POLLIN}; true;) {
    ::poll(&wait, 1, writers.empty() ? -1 : kCheckEveryMilliseconds);
    const Instant now = monotonic_now();
    held_since = writers.empty() ? now : held_since;
    if (fanotify_event_metadata event{}; ::read(events_.get(), &event, sizeof event) > 0) {
      const bool is_ours =
          ::tgkill(::getpid(), event.pid, 0) == 0 || ::tgkill(pager_, event.pid, 0) == 0;
      if (Fd opened(event.fd); !is_ours && opens_to_write(event.pid)) {
        writers.push_back(std::move(opened));
      } else {
        answer(opened, FAN_ALLOW);
      }
    }
    if (writers.empty()) {
      continue;
    }
    record_->limit_wanted_back_until = now + kKeepLoanAwayFor;
    const uint64_t configured = record_->configured_limit;
    const bool is_back = cgroup_.limit() <= configured;
    if (!is_back && thread_stat(pager_).value_or(TaskStat{}).state == 'T' && resume(pager_handle)) {
      continue;
    }
    if (!is_back &&
        now - held_since < (is_stopped(pager_) ? kPatienceWithStoppedPager : kLongestHold)) {
      continue;
    }
    // Version 1 refuses by itself. So much shared memory would not have fitted without a pager
    // either, and the writer may have come to make room for it.
    const bool may_kill =
        !is_back && cgroup_.version() == 2 && cgroup_.breakdown().shared < configured;
    for (const Fd& writer : std::exchange(writers, {})) {
      std::error_code gone;
      const bool is_limit = equivalent(path_to(writer), cgroup_.limit_file(), gone);
      answer(writer, may_kill && is_limit ? FAN_DENY : FAN_ALLOW);
    }
  }
}

}  // namespace spillway
