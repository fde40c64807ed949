#include "pager/dumps/core_ban.h"

#include <spdlog/spdlog.h>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr rlim_t kNoCore = 1;

}  // namespace

void CoreBan::review(std::optional<std::string> reason) {
  const std::lock_guard lock(mutex_);
  if (reason && !reason_) {
    spdlog::warn(
        "paged processes will not dump core, since the dump would have zeros for what is paged "
        "out: {}; --partial-cores allows it (see docs/limits.md)",
        *reason);
  }
  if (!std::exchange(reason_, std::move(reason)) && !reason_) {
    return;
  }
  std::vector<pid_t> processes = cgroup_.processes();
  std::ranges::sort(processes, std::greater());  // Newest first, so children precede their parents.
  for (const pid_t process : processes) {
    set_banned(process, reason_ && spaces_.identify(live_thread_of(process).value_or(process)));
  }
  std::erase_if(own_limits_, [&](const auto& entry) {
    return !std::ranges::binary_search(processes, entry.first, std::greater());
  });
}

void CoreBan::admit(pid_t process) {
  const std::lock_guard lock(mutex_);
  if (reason_) {
    set_banned(process, true);
  }
}

std::optional<std::string> CoreBan::reason_for(pid_t process) const {
  const std::lock_guard lock(mutex_);
  return own_limits_.contains(process) ? reason_ : std::nullopt;
}

void CoreBan::set_banned(pid_t process, bool banned) {
  rlimit limit{};
  bool done = ::prlimit(process, RLIMIT_CORE, nullptr, &limit) == 0;
  const rlim_t own = limit.rlim_cur == kNoCore ? own_limit_of(process) : limit.rlim_cur;
  if (const rlim_t wanted = banned ? kNoCore : std::min(own, limit.rlim_max);
      done && wanted != limit.rlim_cur) {
    // A pipe takes no notice of a limit of zero.
    const rlimit changed{wanted, std::max(wanted, limit.rlim_max)};
    done = ::prlimit(process, RLIMIT_CORE, &changed, nullptr) == 0;
  }
  if (banned && done) {
    own_limits_[process] = own;
    lowest_own_limit_ = std::min(own, lowest_own_limit_.value_or(own));
    return;
  }
  if (banned && errno == EPERM && !std::exchange(warned_, true)) {
    spdlog::warn("without CAP_SYS_RESOURCE, process {} cannot be kept from dumping core", process);
  }
  own_limits_.erase(process);
}

// The limit that a process would have without the ban, which it may have inherited. If no ancestor
// is known, it gets the lowest limit that any process had.
rlim_t CoreBan::own_limit_of(pid_t process) const {
  for (pid_t heir = process; heir != 0; heir = thread_stat(heir).value_or(TaskStat{}).parent) {
    if (const auto known = own_limits_.find(heir); known != own_limits_.end()) {
      return known->second;
    }
  }
  return lowest_own_limit_.value_or(kNoCore);
}

}  // namespace spillway::pager
