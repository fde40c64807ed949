#include "adviser/compressed_tier.h"

#include <unistd.h>

#include <algorithm>

#include "base/text.h"
#include "container/cgroups/cgroup.h"

namespace spillway::adviser {
namespace {

const Path kZswap = "/sys/module/zswap/parameters";
const Path kZswapEnabled = kZswap / "enabled";
const Path kZswapPercent = kZswap / "max_pool_percent";
const Path kZswapShrinker = kZswap / "shrinker_enabled";

constexpr Duration kSteerInterval = 5ms;
// The kernel's index of the pool, which /proc/meminfo leaves out: an entry and a pointer a page.
constexpr uint64_t kIndexBytesPerPage = 72;
constexpr uint64_t kChargeStepsPerLimit = 512;

PoolReading read_pool() {
  const std::string sizes = read_file("/proc/meminfo").value_or("");
  const std::string events = read_file("/proc/vmstat").value_or("");
  const auto size = [&](const char* name) { return number_after(sizes, name).value_or(0) * kKiB; };
  const auto moved = [&](const char* name) {
    return number_after(events, name).value_or(0) * kPageSize;
  };
  const uint64_t held = size("\nZswapped:");
  return {.size = size("\nZswap:") + held / kPageSize * kIndexBytesPerPage,
          .held = held,
          .stored = moved("\nzswpout "),
          .loaded = moved("\nzswpin "),
          .written_to_device = moved("\npswpout "),
          .read_from_device = moved("\npswpin ")};
}

// By their shares of what is in swap, and in steps, so that limits are not rewritten all the time.
void share_out(uint64_t pool_size, uint64_t all_swapped, std::span<TierUser> users) {
  const double per_byte =
      std::min(1.0, static_cast<double>(pool_size) / static_cast<double>(all_swapped));
  for (TierUser& user : users) {
    const auto share = static_cast<uint64_t>(per_byte * static_cast<double>(user.swapped));
    const uint64_t step = round_up(user.limit / kChargeStepsPerLimit + 1, kPageSize);
    user.compressed = std::min(round_up(share, step), round_down(user.limit / 2, kPageSize));
  }
}

}  // namespace

// The shrinker came with Linux 6.8. Before 6.18 the allocator may be zbud, which saves at most
// half.
void CompressedTier::claim_zswap(const KernelSettings& ledger) {
  const std::string shrinks = read_kernel_setting(kZswapShrinker);
  if (!shrinks.empty() && ledger.set(kZswapPercent, "0")) {
    (void)ledger.set(kZswapShrinker, shrinks);
    (void)ledger.set(kZswap / "zpool", "zsmalloc");
    (void)ledger.set(kZswapEnabled, "N");
  }
}

bool CompressedTier::is_claimed() const {
  return ledger_.originals().contains(kZswapEnabled);
}

Status CompressedTier::check_accounting(const Path& cgroup) const {
  TRY_ASSIGN(const Cgroup opened, Cgroup::open(cgroup));
  if (opened.version() == 1 && read_kernel_setting(kZswapEnabled) == "Y" && !is_claimed()) {
    return failure(
        "zswap is on, and cgroup v1 charges its memory to nobody, so a container would hold more "
        "than its limit; write N to {}",
        kZswapEnabled.string());
  }
  return {};
}

void CompressedTier::steer(Instant now, std::span<TierUser> users) {
  due_at_ = now + kSteerInterval;
  uint64_t swapped = 0;
  uint64_t room = 0;
  for (const TierUser& user : users) {
    swapped += user.swapped;
    room += user.swapped == 0 ? 0 : tier_room(user.limit);
  }
  if (swapped == 0 || !is_claimed()) {
    policy_ = {};
    return enter(TierState::kClosed, 0);
  }
  const PoolReading pool = read_pool();
  if (!users.front().is_charged_by_kernel) {
    share_out(pool.size, swapped, users);
  }
  const TierState state = policy_.decide(pool, users);
  enter(state == TierState::kOpen && !may_open_ ? TierState::kClosed : state, room);
}

// The kernel's own bound on the pool is for when the agent dies with the tier open. With a bound of
// zero, the next page-out has the kernel write the pool to the device. Linux 6.12 soon gives that
// up, so the shrinker lets each container's own reclaim do it too.
void CompressedTier::enter(TierState state, uint64_t room) {
  const uint64_t hundredth = ::sysconf(_SC_PHYS_PAGES) * kPageSize / 100;
  const std::pair wanted(state, state == TierState::kOpen ? room / hundredth + 1 : 0);
  if (std::exchange(written_, wanted) == wanted || !is_claimed()) {
    return;
  }
  if (state != TierState::kClosed) {
    (void)write_file(kZswapPercent, std::to_string(wanted.second));
  }
  if (const auto originals = ledger_.originals(); originals.contains(kZswapShrinker)) {
    (void)write_file(kZswapShrinker,
                     state == TierState::kDraining ? "Y" : originals.at(kZswapShrinker));
  }
  (void)write_file(kZswapEnabled, state == TierState::kClosed ? "N" : "Y");
}

}  // namespace spillway::adviser
