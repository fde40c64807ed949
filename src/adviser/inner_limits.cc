#include "adviser/inner_limits.h"

#include <linux/oom.h>
#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>
#include <sys/xattr.h>

#include <csignal>

#include "adviser/meter.h"
#include "adviser/settings.h"
#include "adviser/shield_note.h"
#include "base/text.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/procfs.h"
#include "os/pidfd.h"
#include "os/swap_safety.h"

namespace spillway::adviser {
namespace {

// On an inner cgroup: the memory.swap.max that it had.
constexpr const char* kInnerLimitAttribute = "trusted.spillway.opened";
// As good as "max", which could not be told from its owner's lifting the limit.
constexpr uint64_t kLifted = Cgroup::kUnlimited - kPageSize;
constexpr int kMostLevelsAbove = 16;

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

uint64_t bytes_of(const Cgroup& inner) {
  const Result<Meter> meter = Meter::open(inner);
  return meter ? meter->usage().kept() : 0;
}

bool holds_more_than(const Cgroup& inner, uint64_t total) {
  const Result<Meter> meter = Meter::open(inner);
  const auto is_past = [&] {
    const Usage usage = meter->usage();
    return usage.kept() > total + usage.in_transit + kKernelCountBatch * ::get_nprocs();
  };
  return meter && is_past() && is_past();  // A reading is not taken in one step.
}

// Either limit may be that of a cgroup above it. Unlimited where the kernel still holds it.
uint64_t total_of_inner(const Path& inner) {
  uint64_t limit = Cgroup::kUnlimited;
  uint64_t swap_limit = Cgroup::kUnlimited;
  Path level = inner;
  for (int up = 0; up <= kMostLevelsAbove && !has_record(level); ++up, level /= "..") {
    limit = std::min(limit, read_limit(level / "memory.max"));
    swap_limit = std::min(swap_limit, own_swap_limit(level).value_or(Cgroup::kUnlimited));
    if (limit == Cgroup::kUnlimited && swap_limit == Cgroup::kUnlimited) {
      break;  // It has neither of its own.
    }
  }
  return std::min(limit + swap_limit, Cgroup::kUnlimited);
}

std::vector<pid_t> mortals_in(const Cgroup& inner) {
  std::vector<pid_t> processes = inner.processes();
  std::erase_if(processes,
                [](pid_t process) { return oom_score_of(process) == OOM_SCORE_ADJ_MIN; });
  return processes;
}

// As the kernel would rank it, were all of its pages resident. It may wait for a fault of theirs.
int64_t badness_of(pid_t process, uint64_t total) {
  const std::string sizes =
      read_file(proc_path(live_thread_of(process).value_or(process), "smaps_rollup")).value_or("");
  const uint64_t kib =
      number_after(sizes, "\nRss:").value_or(0) + number_after(sizes, "\nSwap:").value_or(0);
  return static_cast<int64_t>(kib * kKiB) +
         oom_score_of(process) * static_cast<int64_t>(total / OOM_SCORE_ADJ_MAX);
}

std::future<pid_t> start_to_choose_among(const std::vector<pid_t>& mortals, uint64_t total) {
  const auto task = std::make_shared<std::packaged_task<pid_t()>>([=] {
    std::pair<int64_t, pid_t> worst(INT64_MIN, 0);
    for (const pid_t process : mortals) {
      worst = std::max(worst, {badness_of(process, total), process});
    }
    return worst.second;
  });
  std::future<pid_t> choice = task->get_future();
  start_thread_that_may_wait_for_swap("inner-oom", [task] { (*task)(); });
  return choice;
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
  if (choice_.valid()) {
    runaway_bytes_ = std::max(runaway_bytes_, bytes_of(*inner_));
    if (choice_.wait_for(0s) == std::future_status::ready) {
      kill(choice_.get());
    }
    return true;
  }
  if (victim_) {
    if (await_exit(victim_, 0s)) {
      victim_.reset();
    }
    return true;
  }
  if (container.version() == 2) {
    (void)for_each_cgroup(container.folder(), std::bind_front(&InnerOomKiller::examine, this));
  }
  return choice_.valid();
}

void InnerOomKiller::examine(const Path& path) {
  const uint64_t total = choice_.valid() ? Cgroup::kUnlimited : total_of_inner(path);
  if (total == Cgroup::kUnlimited) {
    return;
  }
  Result<Cgroup> inner = Cgroup::open(path);
  if (!inner || !holds_more_than(*inner, total)) {
    return;
  }
  if (const std::vector<pid_t> mortals = mortals_in(*inner); !mortals.empty()) {
    inner_.emplace(*std::move(inner));
    total_ = total;
    runaway_bytes_ = bytes_of(*inner_);
    choice_ = start_to_choose_among(mortals, total);
  }
}

void InnerOomKiller::kill(pid_t chosen) {
  const Cgroup inner = *std::exchange(inner_, std::nullopt);
  Result<Fd> victim = open_pidfd(chosen);
  if (!victim || !inner.has(chosen) || !holds_more_than(inner, total_) ||
      !send_signal(*victim, SIGKILL)) {
    return;
  }
  victim_ = *std::move(victim);
  if (read_setting(inner.folder() / "memory.oom.group") == "1") {
    std::ranges::for_each(mortals_in(inner), [](pid_t process) { ::kill(process, SIGKILL); });
  }
  std::error_code gone;
  spdlog::warn("killed process {}, since {} has passed its own limits, of {} together", chosen,
               std::filesystem::canonical(inner.folder(), gone).string(), format_size(total_));
}

}  // namespace spillway::adviser
