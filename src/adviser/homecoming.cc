#include "adviser/homecoming.h"

#include <thread>

#include "adviser/pod_limit.h"
#include "adviser/settings.h"

namespace spillway::adviser {
namespace {

void fit_pod_of(const Path& container) {
  if (const std::optional<Record> record = load_record(container); record && !record->pod.empty()) {
    fit_pod_limit(container.parent_path());
  }
}

}  // namespace

uint64_t homecoming_limit(const Record& record) {
  constexpr uint64_t kOddness = 2 * kPageSize;  // One page is killing_limit_for()'s.
  return std::min(total_limit(record) + kOddness, Cgroup::kUnlimited - kOddness);
}

uint64_t total_limit(const Record& record) {
  return round_down(std::min(record.sizes.total_for(record.configured), Cgroup::kUnlimited),
                    kPageSize);
}

bool is_owners_limit(const Record& record, uint64_t limit) {
  return limit != record.imposed && limit != record.imposed_before &&
         limit != homecoming_limit(record);
}

// The adviser may be in the middle of a look, and write one more limit of its own.
Homecoming::Homecoming(const Path& agent_socket) {
  constexpr int kMostRounds = 20;
  constexpr Duration kTimeForALook = 50ms;
  const std::vector<Record> records = find_records(agent_socket);
  const auto lacked_room = [this](const Record& record) { return make_room(record.cgroup); };
  for (int round = 0; round < kMostRounds && std::ranges::count_if(records, lacked_room) != 0;
       ++round) {
    std::this_thread::sleep_for(kTimeForALook);
  }
}

// False if there was nothing to do.
bool Homecoming::make_room(const Path& path) {
  const Result<Cgroup> cgroup = Cgroup::open(path);
  if (!cgroup) {
    return false;
  }
  const std::optional<uint64_t> limit = cgroup->limit();
  std::optional<Record> record = load_record(path);
  if (!limit || !record) {
    return false;
  }
  if (cgroup->limit() != limit) {
    return true;
  }
  if (is_owners_limit(*record, *limit)) {  // No adviser has seen it yet.
    record->configured = record->imposed = *limit;
    save_record(*cgroup, *record);
  }
  const auto [file, none] = without_second_limit(cgroup->version());
  const std::string second = read_setting(cgroup->folder() / file);
  if (*limit == homecoming_limit(*record) && second == none) {
    return false;
  }
  former_.emplace(path, Former{*limit, second});
  (void)write_file(cgroup->folder() / file, none);
  (void)cgroup->set_limit(homecoming_limit(*record));
  fit_pod_of(path);
  return true;
}

// Version 2 kills if it cannot reclaim down to a new limit, so there the throttle goes first.
void Homecoming::call_off() const {
  for (const auto& [path, former] : former_) {
    const Result<Cgroup> cgroup = Cgroup::open(path);
    if (!cgroup) {
      continue;
    }
    if (cgroup->version() == 1) {
      (void)cgroup->set_limit(former.limit);
    }
    (void)write_file(path / without_second_limit(cgroup->version()).first, former.second_limit);
    if (cgroup->usage() < former.limit) {
      (void)cgroup->set_limit(former.limit);
    }
    fit_pod_of(path);
  }
}

}  // namespace spillway::adviser
