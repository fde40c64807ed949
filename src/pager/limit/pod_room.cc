#include "pager/limit/pod_room.h"

#include <algorithm>

#include "base/size.h"

namespace spillway::pager {
namespace {

constexpr Duration kPodLookInterval = 1s;
constexpr uint64_t kConfiguredOverLeastRoom = 8;

}  // namespace

// Each container gives up its proportion, unless the others' limits leave it more.
uint64_t PodRoom::review(uint64_t configured, uint64_t unpageable, Instant now) {
  if (now - looked_at_ > kPodLookInterval) {
    looked_at_ = now;
    look();
  }
  if (pod_limit_ == 0 || left_behind_ == 0) {
    return configured;
  }
  const uint64_t room = minus_or_zero(pod_limit_, left_behind_);
  const auto proportion =
      static_cast<uint64_t>(static_cast<double>(configured) * static_cast<double>(room) /
                            static_cast<double>(pod_limit_));
  const uint64_t least = round_up(unpageable, kMiB) + configured / kConfiguredOverLeastRoom;
  return std::min(std::max({proportion, minus_or_zero(room, others_limits_), least}), configured);
}

void PodRoom::look() {
  std::error_code gone;
  const Result<Cgroup> pod = Cgroup::open(canonical(container_.path(), gone).parent_path());
  pod_limit_ = pod ? pod->limit().value_or(0) : 0;
  if (pod_limit_ == 0) {
    return;
  }
  uint64_t unowned = pod->breakdown().shared;
  others_limits_ = 0;
  for (const Path& entry : list_folder(pod->path()).value_or({})) {
    if (const auto member = is_directory(entry, gone) ? Cgroup::open(entry) : failure("a file")) {
      unowned = minus_or_zero(unowned, member->breakdown().shared);
      others_limits_ += member->id() == container_.id() ? 0 : member->limit().value_or(0);
    }
  }
  // The counts are not taken at one moment, so a rise must be seen twice.
  unowned = round_down(unowned + kMiB / 2, kMiB);
  left_behind_ = std::min(unowned, std::exchange(last_seen_, unowned));
}

}  // namespace spillway::pager
