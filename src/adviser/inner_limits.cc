#include "adviser/inner_limits.h"

#include <linux/oom.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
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

// A setting of an inner cgroup that can keep pages from leaving.
struct Hindrance {
  const char* file;
  const char* attribute;  // On that cgroup: the value that it had.
  uint64_t lifted;        // As good as none, which could not be told from its owner's lifting it.
};
constexpr Hindrance kSwapLimit{kSwapMax, "trusted.spillway.opened", Cgroup::kUnlimited - kPageSize};
constexpr Hindrance kGuarantee{"memory.min", "trusted.spillway.min", kPageSize};
constexpr int kMostLevelsAbove = 16;
// Guarantees hold for as long as they leave this part of the resident size to page in.
constexpr uint64_t kUnguaranteedShareDivisor = 4;

uint64_t read_limit(const Path& file) {
  return parse_number<uint64_t>(read_setting(file)).value_or(Cgroup::kUnlimited);
}

// Nothing unless it is lifted.
std::optional<uint64_t> own_value(const Path& inner, const Hindrance& setting) {
  std::array<char, 32> own{};
  const ssize_t length = ::getxattr(inner.c_str(), setting.attribute, own.data(), own.size());
  return length > 0 && read_limit(inner / setting.file) == setting.lifted
             ? parse_number<uint64_t>(std::string_view(own.data(), length))
             : std::nullopt;
}

void lift(const Path& inner, const Hindrance& setting, uint64_t value) {
  const std::string own = std::to_string(value);
  if (::setxattr(inner.c_str(), setting.attribute, own.data(), own.size(), 0) == 0) {
    (void)write_file(inner / setting.file, std::to_string(setting.lifted));
  }
}

std::vector<Path> children_of(const Path& cgroup) {
  std::vector<Path> children;
  std::error_code gone;
  for (std::filesystem::directory_iterator each(cgroup, gone), end; each != end;
       each.increment(gone)) {
    if (std::error_code ignored; each->is_directory(ignored)) {
      children.push_back(each->path());
    }
  }
  return children;
}

// A deeper cgroup is guaranteed no more than the one above it.
void lift_guarantees(const Cgroup& container, uint64_t resident) {
  std::map<Path, uint64_t> guarantees;
  uint64_t in_use = 0;
  for (const Path& inner : children_of(container.folder())) {
    const std::string text = read_setting(inner / kGuarantee.file);
    const uint64_t guarantee = text == "max" ? Cgroup::kUnlimited : to_number(text);
    if (guarantee > kGuarantee.lifted) {
      guarantees[inner] = guarantee;
      in_use += std::min(guarantee, to_number(read_setting(inner / "memory.current")));
    }
  }
  if (in_use > resident - resident / kUnguaranteedShareDivisor) {
    for (const auto& [inner, guarantee] : guarantees) {
      lift(inner, kGuarantee, guarantee);
    }
  }
}

uint64_t bytes_of(const Cgroup& inner) {
  const Result<Meter> meter = Meter::open(inner);
  return meter ? meter->usage().kept() : 0;
}

uint64_t bytes_past(const Path& inner, uint64_t most) {
  const Result<Cgroup> cgroup = Cgroup::open(inner);
  const Result<Meter> meter = cgroup ? Meter::open(*cgroup) : cgroup.error();
  const Usage usage = meter ? meter->usage() : Usage();
  return minus_or_zero(usage.kept(), most + usage.in_transit + kKernelCountBatch * ::get_nprocs());
}

// Either limit may be that of a cgroup above it. Unlimited where the kernel still holds it.
uint64_t total_of_inner(const Path& inner) {
  uint64_t limit = Cgroup::kUnlimited;
  uint64_t swap_limit = Cgroup::kUnlimited;
  Path level = inner;
  for (int up = 0; up <= kMostLevelsAbove && !has_record(level); ++up, level /= "..") {
    limit = std::min(limit, read_limit(level / "memory.max"));
    swap_limit = std::min(swap_limit, own_value(level, kSwapLimit).value_or(Cgroup::kUnlimited));
    if (limit == Cgroup::kUnlimited && swap_limit == Cgroup::kUnlimited) {
      break;  // It has neither of its own.
    }
  }
  return std::min(limit + swap_limit, Cgroup::kUnlimited);
}

uint64_t bytes_past_total(const Path& inner) {
  const uint64_t total = total_of_inner(inner);
  return total == Cgroup::kUnlimited ? 0 : bytes_past(inner, total);
}

// What its children could not have put into swap must also fit its memory.max together. But one
// that is past a total of its own would have been stopped there, and answers for that alone.
uint64_t read_excess(const Path& inner) {
  if (has_record(inner)) {
    return 0;
  }
  const uint64_t limit = read_limit(inner / "memory.max");
  uint64_t unswappable = 0;
  if (limit < Cgroup::kUnlimited) {
    for (const Path& child : children_of(inner)) {
      if (const std::optional<uint64_t> swap_limit = own_value(child, kSwapLimit)) {
        unswappable += bytes_past(child, *swap_limit);
      }
    }
  }
  if (unswappable > limit) {
    (void)for_each_cgroup(inner, [&](const Path& each) {
      unswappable = bytes_past_total(each) == 0 ? unswappable : 0;
    });
  }
  return std::max(minus_or_zero(unswappable, limit), bytes_past_total(inner));
}

// How far it is past its own limits. A reading is not taken in one step.
uint64_t excess_of(const Path& inner) {
  const uint64_t first = read_excess(inner);
  return first == 0 ? 0 : std::min(first, read_excess(inner));
}

// What that is measured from.
uint64_t bound_of(const Path& inner) {
  const uint64_t total = total_of_inner(inner);
  return total < Cgroup::kUnlimited ? total : read_limit(inner / "memory.max");
}

bool fits(const Path& inner) {
  const Result<Cgroup> cgroup = Cgroup::open(inner);
  return !cgroup || bytes_of(*cgroup) <= bound_of(inner);
}

std::vector<pid_t> mortals_in(const Cgroup& inner) {
  std::vector<pid_t> processes = inner.processes();
  std::erase_if(processes,
                [](pid_t process) { return oom_score_of(process) == OOM_SCORE_ADJ_MIN; });
  return processes;
}

// Resident or not. It may wait for a fault of the process.
uint64_t size_of(pid_t process) {
  const std::string sizes =
      read_file(proc_path(live_thread_of(process).value_or(process), "smaps_rollup")).value_or("");
  return (number_after(sizes, "\nRss:").value_or(0) + number_after(sizes, "\nSwap:").value_or(0)) *
         kKiB;
}

// As the kernel would, were all of their pages resident.
InnerOomKiller::Choice choose_among(const std::vector<pid_t>& mortals, uint64_t total) {
  std::pair<int64_t, pid_t> worst(INT64_MIN, 0);
  uint64_t mapped = 0;
  for (const pid_t process : mortals) {
    const uint64_t size = size_of(process);
    const int64_t bias = oom_score_of(process) * static_cast<int64_t>(total / OOM_SCORE_ADJ_MAX);
    worst = std::max(worst, {static_cast<int64_t>(size) + bias, process});
    mapped += size;
  }
  return {worst.second, mapped};
}

// Those from `top` down to the process's own, each by a path that is good for that call.
void for_each_cgroup_of(pid_t process, const Cgroup& top,
                        const std::function<void(const Cgroup&)>& visit) {
  (void)for_each_cgroup(top.folder(), [&](const Path& path) {
    if (const Result<Cgroup> cgroup = Cgroup::open(path); cgroup && cgroup->has(process)) {
      visit(*cgroup);
    }
  });
}

ino_t id_of(const Path& cgroup) {
  struct stat status {};
  return ::stat(cgroup.c_str(), &status) == 0 ? status.st_ino : 0;
}

}  // namespace

void lift_inner_limits(const Cgroup& container, uint64_t resident) {
  uint64_t room = resident / 2;
  (void)for_each_cgroup(container.folder(), [&](const Path& inner) {
    const uint64_t swap_limit = read_limit(inner / kSwapMax);
    if (swap_limit >= kSwapLimit.lifted || has_record(inner)) {
      return;
    }
    if (const uint64_t limit = read_limit(inner / "memory.max"); limit <= room) {
      room -= limit;
    } else {
      lift(inner, kSwapLimit, swap_limit);
    }
  });
  lift_guarantees(container, resident);
}

void restore_inner_limits(const Cgroup& container) {
  (void)for_each_cgroup(container.folder(), [](const Path& inner) {
    for (const Hindrance& setting : {kSwapLimit, kGuarantee}) {
      if (const std::optional<uint64_t> own = own_value(inner, setting)) {
        (void)write_file(inner / setting.file,
                         *own < Cgroup::kUnlimited ? std::to_string(*own) : "max");
      }
      ::removexattr(inner.c_str(), setting.attribute);
    }
  });
}

bool InnerOomKiller::relieve(const Cgroup& container) {
  if (choice_.valid()) {
    runaway_bytes_ = std::max(runaway_bytes_, bytes_of(*inner_));
    if (choice_.wait_for(0s) == std::future_status::ready) {
      kill(container, choice_.get());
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
    const Excuses earlier = std::exchange(excused_, {});
    (void)for_each_cgroup(container.folder(), [&](const Path& path) { examine(path, earlier); });
  }
  return choice_.valid();
}

void InnerOomKiller::examine(const Path& path, const Excuses& earlier) {
  const auto found = earlier.find(id_of(path));
  const uint64_t excuse =
      found != earlier.end() && !fits(path) ? excused_.insert(*found).first->second : 0;
  if (choice_.valid() || excess_of(path) <= excuse) {
    return;
  }
  Result<Cgroup> inner = Cgroup::open(path);
  const std::vector<pid_t> mortals = inner ? mortals_in(*inner) : std::vector<pid_t>();
  if (mortals.empty()) {
    return;
  }
  total_ = bound_of(path);
  inner_.emplace(*std::move(inner));
  runaway_bytes_ = bytes_of(*inner_);
  const auto task = std::make_shared<std::packaged_task<Choice()>>(
      std::bind_front(choose_among, mortals, total_));
  choice_ = task->get_future();
  start_thread_that_may_wait_for_swap("inner-oom", [task] { (*task)(); });
}

void InnerOomKiller::kill(const Cgroup& container, Choice choice) {
  const Cgroup inner = *std::exchange(inner_, std::nullopt);
  const pid_t chosen = choice.victim;
  Result<Fd> victim = open_pidfd(chosen);
  if (!victim || !inner.has(chosen)) {
    return;
  }
  std::vector<pid_t> group;
  for_each_cgroup_of(chosen, inner, [&](const Cgroup& cgroup) {
    if (read_setting(cgroup.folder() / "memory.oom.group") == "1") {
      std::ranges::copy(mortals_in(cgroup), std::back_inserter(group));
    }
  });
  std::vector<ino_t> holders;
  for_each_cgroup_of(chosen, container, [&](const Cgroup& each) { holders.push_back(each.id()); });
  const auto found = excused_.find(inner.id());
  if (excess_of(inner.folder()) <= (found == excused_.end() ? 0 : found->second)) {
    return;
  }
  const uint64_t excuse = minus_or_zero(bytes_of(inner), std::max(total_, choice.mapped_bytes));
  if (!send_signal(*victim, SIGKILL)) {
    return;
  }
  victim_ = *std::move(victim);
  std::ranges::for_each(group, [](pid_t process) { ::kill(process, SIGKILL); });
  for (const ino_t id : holders) {
    excused_.emplace(id, excuse);  // Never raised, or a writer that restarts could go on for ever.
  }
  std::error_code gone;
  spdlog::warn("killed process {}, since {} has passed its own limits, of {} together", chosen,
               std::filesystem::canonical(inner.folder(), gone).string(), format_size(total_));
}

}  // namespace spillway::adviser
