#include "agent/dead_page_watch.h"

#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>

#include "adviser/usage.h"
#include "os/memory_gauge.h"
#include "swap/folder.h"

namespace spillway {
namespace {

constexpr Duration kDeadPageLookInterval = 500ms;
// After a container has ended, or the last look that could not rule out too many.
constexpr Duration kDeadPagesWatchedFor = 1min;
constexpr Duration kTimeForDiscards = 2s;
// Where sweeps work, only a container's swap cache is left. `run` and `attach` reclaim that once
// it has been written, and before the cgroup is removed.
constexpr Duration kTimeForWrites = 5s;
constexpr Duration kTimeForEmptying = 15s;
// A busy server can miss one survey. A renewal that is called off has to begin anew.
constexpr Duration kSilentAreaToleratedFor = 5s;
constexpr Duration kLongestRestAfterFailure = 20s;
// A renewal moves every live page, so it must free at least this part as many.
constexpr uint64_t kLivePagesForEachDead = 8;

struct Areas {
  uint64_t stored_bytes = 0;
  uint32_t answered = 0;
  uint32_t able_to_move = 0;
};

Areas sum_areas(const std::vector<BorrowerStatus>& borrowers) {
  Areas areas;
  for (const BorrowerStatus& borrower : borrowers) {
    if (borrower.name.starts_with(swap::kAreaNamePrefix)) {
      const VolumeStats& volume = borrower.volume;
      areas.stored_bytes += volume.stored_bytes;
      areas.answered += borrower.responsive ? 1 : 0;
      areas.able_to_move += !volume.waiting_for_room && volume.unreachable_bytes == 0 ? 1 : 0;
    }
  }
  return areas;
}

// On cgroup v2 the limit holds up only a container's own threads, and not swapoff.
bool is_far_past_its_limit(const ContainerStatus& container) {
  return container.stats.overdrawn_bytes > std::max(container.stats.limit_bytes / 8, 32 * kMiB);
}

bool is_writing(const Path& ended) {
  const Result<Cgroup> cgroup = Cgroup::open(ended);
  return cgroup && cgroup->breakdown().writeback > adviser::kKernelCountBatch * ::get_nprocs();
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
  std::map<uint64_t, Paged> ended = std::exchange(paged_, {});
  for (const ContainerStatus& container : containers_.list()) {
    if (container.stats.peak_swapped_bytes != 0) {
      paged_[container.id] = {container.cgroup, container.stats.peak_swapped_bytes};
      ended.erase(container.id);
    }
  }
  for (const auto& [id, container] : ended) {
    left_bytes_ += container.peak_bytes;
    last_ended_cgroup_ = container.cgroup;
    watched_until_ = now + kDeadPagesWatchedFor;
  }
  if ((left_bytes_ != 0 && now < watched_until_) || swap_.is_renewing()) {
    roster_.survey(std::bind_front(&DeadPageWatch::weigh, this));
  }
}

void DeadPageWatch::weigh(const std::vector<BorrowerStatus>& borrowers) {
  const Instant now = clock_.now();
  const Areas areas = sum_areas(borrowers);
  const bool have_all_answered = areas.answered == swap_.areas();
  all_answered_at_ = have_all_answered ? now : all_answered_at_;
  // A container that is under its limit keeps the pages that come back.
  const bool can_renew = areas.able_to_move == swap_.areas() &&
                         now <= all_answered_at_ + kSilentAreaToleratedFor &&
                         read_memory({}).value_or({}).available >= 2 * bytes_of_slots_in_use() &&
                         std::ranges::none_of(containers_.list(), is_far_past_its_limit);
  if (!can_renew) {
    too_many_since_.reset();
    swap_.stop_renewing();
  }
  if (swap_.is_renewing() || !have_all_answered) {
    watched_until_ = bytes_of_slots_in_use() == 0 ? watched_until_ : now + kDeadPagesWatchedFor;
    return;
  }
  const bool is_swept = !swap::folder::has(swap::folder::kUnswept);
  const auto [dead, live] = count_pages(areas.stored_bytes, is_swept);
  if (dead <= live / kLivePagesForEachDead) {
    too_many_since_.reset();
    return;
  }
  watched_until_ = now + kDeadPagesWatchedFor;
  if (!can_renew || (is_swept && is_writing(last_ended_cgroup_))) {
    too_many_since_.reset();
  } else if (!too_many_since_) {
    too_many_since_ = now;
  } else if (now >= *too_many_since_ + std::max(patience(is_swept), rest_after_failure_)) {
    spdlog::info("renewing the swap areas, which hold {} of ended containers beside {}",
                 format_size(dead), format_size(live));
    renew();
  }
}

DeadPageWatch::Pages DeadPageWatch::count_pages(uint64_t stored, bool is_swept) {
  const uint64_t in_use = bytes_of_slots_in_use();
  const Live running = count_live();
  const uint64_t live = std::min(running.bytes, in_use);
  const uint64_t soon_stored = stored + running.unwritten_bytes;
  left_bytes_ = std::min(left_bytes_, minus_or_zero(std::max(soon_stored, in_use), live));
  // A sweep frees all but the slots in use, some of which kernels before 6.15 merely cache.
  const uint64_t cached = 2 * adviser::kKernelCountBatch * ::get_nprocs();
  const uint64_t unneeded = is_swept ? minus_or_zero(in_use, live + cached)
                                     : minus_or_zero(std::max(stored, in_use), live);
  return {.dead_bytes = std::min(left_bytes_, unneeded), .live_bytes = live};
}

void DeadPageWatch::renew() {
  too_many_since_.reset();
  swap_.renew([this, began = clock_.now(), freed = left_bytes_](const Status& renewed) {
    if (renewed) {
      spdlog::info("the swap areas were renewed in {:.1f} s", to_seconds(clock_.now() - began));
      left_bytes_ -= freed;
      rest_after_failure_ = 0s;
    } else {
      rest_after_failure_ =
          std::min<Duration>(2 * rest_after_failure_ + 1s, kLongestRestAfterFailure);
    }
  });
}

Duration DeadPageWatch::patience(bool is_swept) const {
  if (!is_swept) {
    return kTimeForDiscards;
  }
  return Cgroup::open(last_ended_cgroup_) ? kTimeForEmptying : kTimeForWrites;
}

DeadPageWatch::Live DeadPageWatch::count_live() const {
  Live live;
  for (const ContainerStatus& container : containers_.list()) {
    if (container.stats.peak_swapped_bytes != 0) {
      const Result<Cgroup> cgroup = Cgroup::open(container.cgroup);
      const MemoryBreakdown memory = cgroup ? cgroup->breakdown() : MemoryBreakdown();
      // Linux 6.1 has no count of the swap cache on cgroup v1, so only its unmapped part shows.
      const uint64_t unmapped = minus_or_zero(memory.unlocked, memory.anonymous + memory.shared);
      live.bytes += container.stats.swapped_bytes + std::max(memory.swap_cache, unmapped);
      live.unwritten_bytes += memory.writeback;
    }
  }
  return live;
}

}  // namespace spillway
