#include "swap/limit_keeper.h"

#include "adviser/settings.h"
#include "base/text.h"

namespace spillway::swap {
namespace {

constexpr unsigned kRenewalReclaimers = 4;
// Something else may keep a container past its limit, and all of an area's faults wait with it.
constexpr Duration kLongestWaitForAContainer = 2s;

// A container's own threads are hardly slowed down before they are this far past the throttle.
uint64_t with_overshoot(uint64_t bytes) {
  constexpr uint64_t kOvershootDivisor = 32;
  return bytes + std::max(bytes / kOvershootDivisor, 2 * kMiB);
}

}  // namespace

LimitKeeper::LimitKeeper(const Path& agent_socket) : reclaimers_(kRenewalReclaimers) {
  for (const adviser::Record& record : adviser::find_records(agent_socket)) {
    if (Result<Cgroup> cgroup = Cgroup::open(record.cgroup); cgroup && cgroup->version() == 2) {
      containers_.push_back({std::make_shared<const Cgroup>(*std::move(cgroup)), monotonic_now()});
    }
  }
}

bool LimitKeeper::push_back(bool pages_can_leave) {
  const Instant now = monotonic_now();
  bool must_wait = false;
  for (Container& container : containers_) {
    const Path file = container.cgroup->folder() / adviser::kThrottleFile;
    const uint64_t throttle =
        number_after(adviser::read_setting(file), "").value_or(Cgroup::kUnlimited);
    const uint64_t usage = container.cgroup->usage();
    reclaimers_.assign(container.cgroup,
                       pages_can_leave && usage > throttle ? kRenewalReclaimers : 0);
    if (now > container.fitted_at + kLongestWaitForAContainer) {
      container.tolerated_bytes = usage;
    }
    if (usage <= with_overshoot(std::max(throttle, container.tolerated_bytes))) {
      container.fitted_at = now;
    } else {
      must_wait = pages_can_leave;
    }
  }
  reclaimers_.supervise();
  return must_wait;
}

}  // namespace spillway::swap
