#include "adviser/inner_limits.h"

#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>
#include <sys/xattr.h>

#include <csignal>

#include "adviser/meter.h"
#include "adviser/settings.h"
#include "base/text.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/procfs.h"
#include "os/pidfd.h"

namespace spillway::adviser {
namespace {

// On an inner cgroup: the memory.swap.max that it had.
constexpr const char* kInnerLimitAttribute = "trusted.spillway.opened";
// As good as "max", which could not be told from its owner's lifting the limit.
constexpr uint64_t kLifted = Cgroup::kUnlimited - kPageSize;

uint64_t read_limit(const Path& file) {
  return parse_number<uint64_t>(read_setting(file)).value_or(Cgroup::kUnlimited);
}

// Nothing unless it is lifted.
std::optional<uint64_t> own_swap_limit(const Path& inner) {
  std::array<char, 32> own{};
  const ssize_t length = ::getxattr(inner.c_str(), kInnerLimitAttribute, own.data(), own.size());
  return length > 0 && read_limit(inner / kSwapMax) == kLifted
             ? parse_number<uint64_t>(std::string_view(own.data(), length))
             : std::nullopt;
}

bool holds_more_than(const Cgroup& inner, uint64_t total) {
  const Result<Meter> meter = Meter::open(inner);
  const auto is_past = [&] {
    const Usage usage = meter->usage();
    return usage.kept() > total + usage.in_transit + kKernelCountBatch * ::get_nprocs();
  };
  return meter && is_past() && is_past();  // A reading is not taken in one step.
}

uint64_t kib_of(pid_t process) {
  const pid_t thread = live_thread_of(process).value_or(process);
  return status_number(thread, "VmRSS") + status_number(thread, "VmSwap");
}

Fd kill_if_past_its_limits(const Path& path) {
  const std::optional<uint64_t> swap_limit = own_swap_limit(path);
  if (!swap_limit || has_record(path)) {
    return {};
  }
  const uint64_t total = read_limit(path / "memory.max") + *swap_limit;
  const Result<Cgroup> inner = Cgroup::open(path);
  if (!inner || !holds_more_than(*inner, total)) {
    return {};
  }
  const std::vector<pid_t> processes = inner->processes();
  const pid_t largest = processes.empty() ? 0 : std::ranges::max(processes, {}, kib_of);
  Result<Fd> victim = open_pidfd(largest);
  if (!victim || !send_signal(*victim, SIGKILL)) {
    return {};
  }
  if (read_setting(path / "memory.oom.group") == "1") {
    inner->signal_all(SIGKILL);
  }
  std::error_code gone;
  spdlog::warn("killed process {}, since {} has passed its own limits, of {} together", largest,
               std::filesystem::canonical(path, gone).string(), format_size(total));
  return *std::move(victim);
}

}  // namespace

void lift_inner_limits(const Cgroup& container, uint64_t resident) {
  uint64_t room = resident / 2;
  (void)for_each_cgroup(container.folder(), [&](const Path& inner) {
    const uint64_t swap_limit = read_limit(inner / kSwapMax);
    if (swap_limit >= kLifted || has_record(inner)) {
      return;
    }
    const std::string own = std::to_string(swap_limit);
    if (const uint64_t limit = read_limit(inner / "memory.max"); limit <= room) {
      room -= limit;
    } else if (::setxattr(inner.c_str(), kInnerLimitAttribute, own.data(), own.size(), 0) == 0) {
      (void)write_file(inner / kSwapMax, std::to_string(kLifted));
    }
  });
}

void restore_inner_limits(const Cgroup& container) {
  (void)for_each_cgroup(container.folder(), [](const Path& inner) {
    if (const std::optional<uint64_t> own = own_swap_limit(inner)) {
      (void)write_file(inner / kSwapMax, std::to_string(*own));
    }
    ::removexattr(inner.c_str(), kInnerLimitAttribute);
  });
}

bool InnerOomKiller::relieve(const Cgroup& container) {
  if (victim_) {
    if (await_exit(victim_, 0s)) {
      victim_.reset();
    }
    return true;
  }
  if (container.version() == 2) {
    (void)for_each_cgroup(container.folder(), [this](const Path& inner) {
      if (!victim_) {
        victim_ = kill_if_past_its_limits(inner);
      }
    });
  }
  return static_cast<bool>(victim_);
}

}  // namespace spillway::adviser
