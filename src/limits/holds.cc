#include "limits/holds.h"

#include <algorithm>
#include <csignal>

#include "base/size.h"
#include "base/text.h"
#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/cgroup_walk.h"

namespace spillway::limits {
namespace {

// The values of memory.high that are Spillway's, with spaces between.
constexpr const char* kMarginAttribute = "trusted.spillway.high";

bool has_margin_note(const Path& cgroup) {
  return read_attribute(cgroup, kMarginAttribute).has_value();
}

}  // namespace

uint64_t margin_under(uint64_t limit) {
  constexpr uint64_t kMarginDivisor = 16;
  return limit < Cgroup::kUnlimited ? round_down(limit - limit / kMarginDivisor, kPageSize) : limit;
}

uint64_t just_under(uint64_t resident) {
  const uint64_t least = resident < 16 * kMiB ? 1 * kMiB : 3 * kMiB;
  return round_down(minus_or_zero(resident, std::clamp(resident / 64, least, 8 * kMiB)), kPageSize);
}

uint64_t stop_of_job(int cgroup_version, const Label& job) {
  if (job.total != 0) {
    return round_up(job.total + job.total / 8 + 64 * kMiB, kPageSize);
  }
  return cgroup_version == 1 ? Cgroup::kUnlimited : job.resident + std::max(job.resident, kGiB);
}

// Cgroup v1 refuses it while the job's limit is higher.
void restore_stop_of_job(const Cgroup& cgroup, const Label& job) {
  const bool is_version1 = cgroup.version() == 1;
  const Path file = cgroup.folder() / (is_version1 ? kMemoryAndSwapLimit : kMemoryMax);
  const uint64_t stop = stop_of_job(cgroup.version(), job);
  if (stop < Cgroup::kUnlimited && read_limit(file) == Cgroup::kUnlimited &&
      cgroup.usage() < margin_under(stop)) {
    (void)write_limit(file, stop);
  }
}

Status note_margin(const Path& cgroup, uint64_t next) {
  return write_attribute(cgroup, kMarginAttribute,
                         fmt::format("{} {}", read_setting(cgroup / kMemoryHigh), next));
}

bool is_high_ours(const Path& cgroup) {
  const std::string high = read_setting(cgroup / kMemoryHigh);
  const std::string noted = read_attribute(cgroup, kMarginAttribute).value_or("");
  return high == "max" || std::ranges::count(split(noted, ' '), high) != 0;
}

void drop_margin(const Path& cgroup) {
  if (has_margin_note(cgroup) && is_high_ours(cgroup)) {
    (void)write_limit(cgroup / kMemoryHigh, Cgroup::kUnlimited);
  }
  remove_attribute(cgroup, kMarginAttribute);
}

void drop_all_margins() {
  std::ranges::for_each(find_cgroups(has_margin_note), drop_margin);
}

void lift_holds(const Cgroup& cgroup, const Label& label) {
  drop_margin(cgroup.folder());
  if (cgroup.version() == 2 && label.resident != 0) {
    (void)write_limit(cgroup.folder() / kMemoryHigh, Cgroup::kUnlimited);
  }
  if (label.original.contains(kOomControl)) {
    (void)write_file(cgroup.folder() / kOomControl, label.original.at(kOomControl));
  }
}

// On cgroup v1 a wake_oom_waiters() can undo the first write, and the second then fails.
void lift_limit_of_job(const Cgroup& cgroup) {
  constexpr int kMostAttempts = 3;
  for (int attempt = 0; attempt < kMostAttempts && cgroup.limit(); ++attempt) {
    if (cgroup.version() == 1) {
      (void)write_limit(cgroup.folder() / kMemoryAndSwapLimit, Cgroup::kUnlimited);
    }
    (void)cgroup.set_limit(Cgroup::kUnlimited);
  }
}

void lift_all_holds(const Path& agent_socket) {
  drop_all_margins();
  for (const Path& path : find_labelled(agent_socket)) {
    const Result<Cgroup> cgroup = Cgroup::open(path);
    if (const std::optional<Label> label = read_label(path); cgroup && label) {
      if (label->is_job()) {
        lift_limit_of_job(*cgroup);
      }
      lift_holds(*cgroup, *label);
      if (label->is_job() && !Cgroup::is_claimed(path)) {
        cgroup->signal_all(SIGKILL);
      }
    }
  }
}

void restore_all_holds(const Path& agent_socket) {
  for (const Path& path : find_labelled(agent_socket)) {
    const Result<Cgroup> cgroup = Cgroup::open(path);
    const std::optional<Label> label = read_label(path);
    if (!cgroup || !label || cgroup->is_empty()) {
      continue;
    }
    if (cgroup->version() == 1) {
      (void)write_file(path / kOomControl, "1");
      (void)(label->is_job() ? cgroup->set_limit(label->resident) : Status());
    } else if (label->resident != 0) {
      (void)write_limit(path / kMemoryHigh,
                        label->is_job() ? just_under(label->resident) : label->resident);
    }
    if (label->is_job()) {
      restore_stop_of_job(*cgroup, *label);
    }
  }
}

}  // namespace spillway::limits
