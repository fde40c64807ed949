#include "agent/dead_page_watch.h"

#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>

#include "adviser/usage.h"
#include "os/memory_gauge.h"
#include "swap/folder.h"

namespace spillway {
namespace {

constexpr Duration kDeadPageLookInterval = 500ms;
constexpr Duration kDeadPagesWatchedFor = 1min;  // After a container has ended.
// Time for the kernel's discards, and for `run` and `attach` to reclaim an empty cgroup.
constexpr Duration kDeadPagesToleratedFor = 5s;
// A renewal moves every live page, so it must free at least this part as many.
constexpr uint64_t kLivePagesForEachDead = 8;

bool can_move_its_pages(const BorrowerStatus& area) {
  const VolumeStats& volume = area.volume;
  return area.responsive && !volume.waiting_for_room && volume.unreachable_bytes == 0;
}

// On cgroup v2 the limit holds up only a container's own threads, and not swapoff.
bool is_far_past_its_limit(const ContainerStatus& container) {
  return container.stats.overdrawn_bytes > std::max(container.stats.limit_bytes / 8, 32 * kMiB);
}

uint64_t bytes_of_slots_in_use() {
  struct sysinfo host {};
  ::sysinfo(&host);
  return host.totalswap - host.freeswap;
}

}  // namespace

DeadPageWatch::DeadPageWatch(Clock& clock, Roster& roster, const SwapContainers& containers,
                             SwapHost& swap)
    : clock_(clock),
      roster_(roster),
      containers_(containers),
      swap_(swap),
      timer_(clock.new_timer([this] { look(); })) {
  look();
}

void DeadPageWatch::look() {
  const Instant now = clock_.now();
  timer_->set(now + kDeadPageLookInterval);
  std::map<uint64_t, uint64_t> ended = std::exchange(peaks_, {});
  for (const ContainerStatus& container : containers_.list()) {
    if (container.stats.peak_swapped_bytes != 0) {
      peaks_[container.id] = container.stats.peak_swapped_bytes;
      ended.erase(container.id);
    }
  }
  for (const auto& [id, peak] : ended) {
    left_bytes_ += peak;
    last_end_ = now;
  }
  if ((left_bytes_ != 0 && now < last_end_ + kDeadPagesWatchedFor) || swap_.is_renewing()) {
    roster_.survey(std::bind_front(&DeadPageWatch::weigh, this));
  }
}

void DeadPageWatch::weigh(const std::vector<BorrowerStatus>& borrowers) {
  uint64_t stored = 0;
  uint32_t sound_areas = 0;
  for (const BorrowerStatus& borrower : borrowers) {
    if (borrower.name.starts_with(swap::kAreaNamePrefix) && can_move_its_pages(borrower)) {
      stored += borrower.volume.stored_bytes;
      ++sound_areas;
    }
  }
  // A container that is under its limit keeps the pages that come back.
  const uint64_t in_use = bytes_of_slots_in_use();
  if (sound_areas != swap_.areas() || read_memory({}).value_or({}).available < 2 * in_use ||
      std::ranges::any_of(containers_.list(), is_far_past_its_limit)) {
    too_many_since_.reset();
    return swap_.stop_renewing();
  }
  if (swap_.is_renewing() || left_bytes_ == 0) {
    return;
  }
  const uint64_t live = std::min(live_bytes(), in_use);
  left_bytes_ = std::min(left_bytes_, minus_or_zero(std::max(stored, in_use), live));
  // A sweep frees all but the slots in use, some of which kernels before 6.15 merely cache.
  const uint64_t cached = 2 * adviser::kKernelCountBatch * ::get_nprocs();
  const uint64_t dead = swap::folder::has(swap::folder::kUnswept)
                            ? left_bytes_
                            : std::min(left_bytes_, minus_or_zero(in_use, live + cached));
  const Instant now = clock_.now();
  if (dead <= live / kLivePagesForEachDead) {
    too_many_since_.reset();
  } else if (!too_many_since_) {
    too_many_since_ = now;
  } else if (now >= *too_many_since_ + kDeadPagesToleratedFor) {
    spdlog::info("renewing the swap areas, which hold {} of ended containers beside {}",
                 format_size(dead), format_size(live));
    too_many_since_.reset();
    swap_.renew(
        [this, freed = left_bytes_](const Status& renewed) { left_bytes_ -= renewed ? freed : 0; });
  }
}

uint64_t DeadPageWatch::live_bytes() const {
  uint64_t bytes = 0;
  for (const ContainerStatus& container : containers_.list()) {
    if (container.stats.peak_swapped_bytes != 0) {
      const Result<Cgroup> cgroup = Cgroup::open(container.cgroup);
      bytes += container.stats.swapped_bytes + (cgroup ? cgroup->breakdown().swap_cache : 0);
    }
  }
  return bytes;
}

}  // namespace spillway
