#include "limits/fit.h"

#include <fmt/ranges.h>

#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/cgroup_walk.h"
#include "limits/label.h"
#include "limits/meter.h"

namespace spillway::limits {
namespace {

struct Excess {
  uint64_t bytes = 0;  // Zero if the cgroup's pages fit its limit.
  std::string remedy;
};

Excess excess_of(const Path& path, uint64_t returning_bytes) {
  const Result<Cgroup> cgroup = Cgroup::open(path);
  const Result<Meter> meter = cgroup ? Meter::open(*cgroup) : cgroup.error();
  if (!meter) {
    return {};
  }
  const Usage usage = meter->usage();
  const uint64_t limit = cgroup->limit().value_or(Cgroup::kUnlimited);
  const uint64_t needed = room_needed_by(*cgroup, usage);
  const uint64_t room = limit + minus_or_zero(usage.swapped, returning_bytes);
  if (usage.swapped == 0 || needed <= room) {
    return {};
  }
  return {needed - room,
          fmt::format("the cgroup {} has {} in swap and a limit of {}: raise its {} above {}, or "
                      "end its processes",
                      path.string(), format_size(usage.swapped), format_size(limit),
                      cgroup->limit_file().filename().string(), format_size(needed))};
}

Status check_pages_fit(const std::vector<Path>& cgroups, uint64_t returning_bytes,
                       uint64_t room_elsewhere = 0, uint64_t most_in_all = UINT64_MAX) {
  std::vector<std::string> causes;
  uint64_t excess_bytes = 0;
  for (const Path& cgroup : cgroups) {
    if (Excess excess = excess_of(cgroup, returning_bytes); excess.bytes != 0) {
      excess_bytes += excess.bytes;
      causes.push_back(std::move(excess.remedy));
    }
  }
  // Twice, since more leaves than has to, and pages that come back keep their slots.
  return 2 * std::min(excess_bytes, most_in_all) <= room_elsewhere
             ? Status()
             : failure("{}; then try again", fmt::join(causes, "; "));
}

}  // namespace

// The pages of a file that is locked, or is in a ramfs, are on neither of the lists for files.
uint64_t room_needed_by(const Cgroup& cgroup, const Usage& usage) {
  const MemoryBreakdown parts = cgroup.breakdown();
  return usage.needed +
         std::min(parts.locked, minus_or_zero(parts.files, parts.shared + parts.page_cache));
}

Status check_pages_fit_their_cgroups(uint64_t room_elsewhere, uint64_t returning_bytes) {
  const auto keeps_its_limit = [](const Path& cgroup) {
    return !read_label(cgroup).value_or(Label()).is_job();
  };
  return check_pages_fit(find_cgroups(keeps_its_limit), UINT64_MAX, room_elsewhere,
                         returning_bytes);
}

Status check_pages_fit_present_limits(uint64_t returning_bytes) {
  return check_pages_fit(find_cgroups([](const Path&) { return true; }), returning_bytes);
}

Status check_pages_fit_own_limit(const Cgroup& cgroup) {
  TRY_ASSIGN(const Meter meter, Meter::open(cgroup));
  const uint64_t needed = room_needed_by(cgroup, meter.usage());
  if (const uint64_t limit = cgroup.limit().value_or(Cgroup::kUnlimited); needed > limit) {
    return failure("it uses {}, which does not fit in its limit of {}; raise that first",
                   format_size(needed), format_size(limit));
  }
  return {};
}

Status check_pages_fit_limits_around(const Path& cgroup) {
  TRY_ASSIGN(const Cgroup opened, Cgroup::open(cgroup));
  TRY_ASSIGN(const Meter meter, Meter::open(opened));
  const uint64_t returning_bytes = meter.usage().swapped;
  std::error_code gone;
  const Path own = std::filesystem::canonical(cgroup, gone);
  const auto has_a_say = [&](const Path& other) {
    const Path full = std::filesystem::canonical(other, gone);
    const auto [rest_of_own, rest_of_other] = std::ranges::mismatch(own, full);
    return (rest_of_own == own.end()) != (rest_of_other == full.end());
  };
  return returning_bytes == 0 ? Status()
                              : check_pages_fit(find_cgroups(has_a_say), returning_bytes);
}

bool is_any_allowance_in_use() {
  const auto uses_one = [](const Path& cgroup) {
    const uint64_t allowance = read_limit(cgroup / kSwapMax);
    return allowance != 0 && allowance < Cgroup::kUnlimited &&
           read_setting(cgroup / "cgroup.events") == "1";
  };
  return !find_cgroups(uses_one).empty();
}

}  // namespace spillway::limits
