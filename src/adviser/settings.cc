#include "adviser/settings.h"

#include <csignal>
#include <thread>

#include "adviser/growth_brake.h"
#include "adviser/homecoming.h"
#include "adviser/inner_limits.h"
#include "adviser/pod_limit.h"
#include "adviser/tier_policy.h"
#include "adviser/unit_drop_in.h"
#include "base/text.h"
#include "container/cgroups/cgroup_walk.h"

namespace spillway::adviser {
namespace {

constexpr const char* kOomControl = "memory.oom_control";
constexpr const char* kMemoryAndSwapLimit = "memory.memsw.limit_in_bytes";
// Past its share of swap, so that a container which has used that up can still page.
constexpr uint64_t kRoomToExchange = 8 * kMiB;
constexpr uint64_t kRoomToWake = 1 * kMiB;

std::string format_limit(int cgroup_version, uint64_t bytes) {
  if (bytes >= Cgroup::kUnlimited && cgroup_version == 2) {
    return "max";
  }
  return std::to_string(round_down(bytes < Cgroup::kUnlimited ? bytes : INT64_MAX, kPageSize));
}

}  // namespace

std::string read_setting(const Path& file) {
  const std::string text = read_file(file).value_or("");
  const std::string line = text.substr(0, text.find('\n'));
  return line.substr(line.rfind(' ') + 1);
}

Status check_surroundings(const Cgroup& cgroup) {
  for (Path above = cgroup.path().parent_path(); true; above = above.parent_path()) {
    const std::string most = read_setting(above / kSwapMax);
    if (most == "0") {
      return failure("{} forbids swap to all beneath it; raise its {} (systemd's MemorySwapMax=)",
                     above.string(), kSwapMax);
    }
    if (most.empty()) {
      return {};
    }
  }
}

// The odd page keeps it apart from any limit that the owner is likely to write.
uint64_t killing_limit_for(uint64_t limit, uint64_t total) {
  const uint64_t most = total < Cgroup::kUnlimited ? total : limit + std::max(limit, 1 * kGiB);
  return most <= limit ? limit : round_down(most, kPageSize) + kPageSize;
}

// Any resident page may have a copy in swap, which counts there, so swap needs room for all.
std::string swap_max_for(uint64_t total) {
  return format_limit(2, backstop_for(total));
}

Settings settings_for(int cgroup_version, const SwapTerms& terms) {
  const auto limit = std::bind_front(format_limit, cgroup_version);
  const uint64_t resident = terms.allowance.resident();
  if (cgroup_version == 1) {
    const uint64_t both =
        std::min(backstop_for(terms.allowance.total), resident + terms.swap_quota);
    // With 1 the kernel drops all page cache first. With 0 it would never swap.
    const char* when_open = terms.is_full ? "60" : "1";
    return {{kSwappiness, terms.is_closed ? "0" : when_open},
            {kOomControl, "1"},
            {kMemoryAndSwapLimit, limit(std::max(both, terms.limit_in_force))}};
  }
  // Until memory.max has been raised, to refuse a page could kill.
  const uint64_t share =
      std::max(terms.swap_quota + terms.swap_quota / 8 + kRoomToExchange, terms.least_swap_max);
  const bool holds_share =
      terms.limit_in_force > resident && share < backstop_for(terms.allowance.total);
  return {{kThrottleFile,
           limit(resident < Cgroup::kUnlimited ? terms.allowance.throttle_from() : resident)},
          {kSwapMax, holds_share ? limit(share) : swap_max_for(terms.allowance.total)},
          {"memory.swap.high", limit(terms.swap_quota)},
          {kWriteback, "1"},
          {"memory.zswap.max", limit(terms.compressed_tier ? tier_room(resident) : 0)}};
}

Settings::value_type without_second_limit(int cgroup_version) {
  return {cgroup_version == 1 ? kMemoryAndSwapLimit : kThrottleFile,
          format_limit(cgroup_version, Cgroup::kUnlimited)};
}

// It lowers the limit on memory and swap by a page, and raises it again. That limit is not the
// owner's, and while there is room under it neither write waits.
void wake_oom_waiters(const Cgroup& cgroup, const Charges& charges) {
  if (!charges.has_oom_waiters) {
    return;
  }
  const Path file = cgroup.folder() / kMemoryAndSwapLimit;
  const uint64_t both = to_number(read_setting(file));
  if (charges.resident + charges.swap + kRoomToWake <= both) {
    (void)write_file(file, std::to_string(both - kPageSize));
    (void)write_file(file, std::to_string(both));
  }
}

Settings read_settings(const Cgroup& cgroup) {
  Settings found;
  for (const auto& [file, ignored] : settings_for(cgroup.version(), {})) {
    if (std::string value = read_setting(cgroup.folder() / file); !value.empty()) {
      found[file] = std::move(value);
    }
  }
  return found;
}

void update_nested(const Cgroup& cgroup, const Settings& ours, const Settings& original) {
  if (cgroup.version() == 2) {
    if (const std::optional<Record> record = load_record(cgroup.folder())) {
      lift_inner_limits(cgroup, record->sizes.resident_for(record->configured));
    }
    return;
  }
  (void)for_each_cgroup(cgroup.folder(), [&](const Path& nested) {
    if (!has_record(nested) && ours.contains(kSwappiness) && original.contains(kOomControl)) {
      (void)write_file(nested / kSwappiness, ours.at(kSwappiness));
      (void)write_file(nested / kOomControl, original.at(kOomControl));
    }
  });
}

// Version 1 refuses a limit above that of memory and swap together, so either order may be needed.
void restore(const Cgroup& cgroup, const Record& record) {
  const uint64_t limit = cgroup.limit().value_or(Cgroup::kUnlimited);
  const bool limit_is_back = limit == record.configured || is_owners_limit(record, limit) ||
                             cgroup.set_limit(record.configured);
  for (const auto& [file, value] : record.original) {
    (void)write_file(cgroup.folder() / file, value);
  }
  if (!limit_is_back) {
    (void)cgroup.set_limit(record.configured);
  }
  update_nested(cgroup, record.original, record.original);
  restore_inner_limits(cgroup);
  remove_record(cgroup);
  if (record.original.contains(kSwapMax)) {  // Until now the guard may have undone that write.
    (void)write_file(cgroup.folder() / kSwapMax, record.original.at(kSwapMax));
  }
  remove_drop_in(cgroup.path());
}

void restore_released(const Cgroup& cgroup, Record left) {
  // The others are back already, and may have been the fence's.
  const std::string second_limit = without_second_limit(cgroup.version()).first;
  std::erase_if(left.original, [&](const auto& each) { return each.first != second_limit; });
  restore(cgroup, left);
  remove_released_record(cgroup.folder());
  if (!left.pod.empty()) {
    fit_pod_limit(cgroup.path().parent_path());
  }
}

void release_all(const Path& agent_socket) {
  // An adviser drops a container whose record has gone, but first ends the look that it is taking.
  constexpr Duration kTimeToNotice = 100ms;
  std::vector<std::pair<Cgroup, Record>> released;
  for (Record& record : find_records(agent_socket)) {
    if (Result<Cgroup> cgroup = Cgroup::open(record.cgroup)) {
      Record left = record;
      left.imposed = left.imposed_before = total_limit(record);
      left.loan = left.size_at_shortage = 0;
      save_released_record(*cgroup, left);
      remove_record(*cgroup);
      released.emplace_back(*std::move(cgroup), std::move(record));
    }
  }
  std::this_thread::sleep_for(released.empty() ? 0s : kTimeToNotice);
  for (auto& [cgroup, record] : released) {
    // Any lower limit is raised: the adviser's last look may have set one that is in no record.
    record.imposed =
        std::min(cgroup.limit().value_or(Cgroup::kUnlimited), homecoming_limit(record));
    record.configured = total_limit(record);
    const auto [file, none] = without_second_limit(cgroup.version());
    record.original[file] = none;
    restore(cgroup, record);
    GrowthBrake(cgroup, record.may_be_frozen).release();
    if (has_lost_its_run(cgroup, record)) {
      cgroup.signal_all(SIGKILL);
      (void)cgroup.remove();
    }
  }
}

}  // namespace spillway::adviser
