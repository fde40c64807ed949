#include "agent/dead_page_watch.h"

#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>

#include "limits/usage.h"
#include "os/memory_gauge.h"
#include "swap/folder.h"
#include "swap/kernel_swap.h"

namespace spillway {
namespace {

constexpr Duration kDeadPageLookInterval = 500ms;
constexpr Duration kLongestGapBetweenSurveys = 1s;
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
// A job that rewrites at random keeps about seven, since a cluster lasts as long as its last page.
constexpr uint64_t kMostDeadPagesForEachLive = 8;
constexpr uint64_t kFewDeadBytes = 4 * kMiB;
// Areas are at rest once no more than this part of their pages has changed for so long.
constexpr uint64_t kRestingChangeDivisor = 64;
constexpr Duration kTimeToComeToRest = 15s;
constexpr Duration kFullPoolLingers = 5s;

// On cgroup v2 the limit holds up only a container's own threads, and not swapoff.
bool is_far_past_its_limit(const ContainerStatus& container) {
  return container.stats.overdrawn_bytes > std::max(container.stats.limit_bytes / 8, 32 * kMiB);
}

bool is_writing(const Path& ended) {
  const Result<Cgroup> cgroup = Cgroup::open(ended);
  return cgroup && cgroup->breakdown().writeback > limits::kKernelCountBatch * ::get_nprocs();
}

bool is_any_slot_in_use() {
  struct sysinfo host {};
  ::sysinfo(&host);
  return host.totalswap != host.freeswap;
}

}  // namespace

DeadPageWatch::DeadPageWatch(Clock& clock, Roster& roster, const SwapContainers& containers,
                             SwapHost& swap)
    : clock_(clock),
      roster_(roster),
      containers_(containers),
      swap_(swap),
      timer_(clock.new_timer([this] { look(); })) {
  timer_->set(clock.now() + kDeadPageLookInterval);
}

DeadPageWatch::Areas DeadPageWatch::sum_areas(const std::vector<BorrowerStatus>& borrowers) {
  Areas areas{.used_bytes = swap::occupancy_of(swap::folder::listed_nodes()).used};
  for (const BorrowerStatus& borrower : borrowers) {
    if (borrower.name.starts_with(swap::kAreaNamePrefix)) {
      const VolumeStats& volume = borrower.volume;
      areas.stored_bytes += volume.stored_bytes;
      areas.written_bytes += volume.pages_out * kPageSize;
      areas.leased_bytes += volume.leased_bytes;
      areas.disk_bytes += volume.disk_bytes;
      ++areas.listed;
      areas.answered += borrower.responsive ? 1 : 0;
      areas.lack_room |= volume.waiting_for_room;
      areas.are_within_reach &= volume.unreachable_bytes == 0;
      areas.are_whole &= volume.degraded_bytes == volume.crowded_bytes && volume.lost_bytes == 0;
    }
  }
  return areas;
}

void DeadPageWatch::look() {
  const Instant now = clock_.now();
  timer_->set(now + kDeadPageLookInterval);
  note_ended_containers();
  const bool is_urgent =
      too_many_since_ || swap_.is_renewing() || settled_ != name_running_containers();
  if (!is_urgent && now < surveyed_at_ + kLongestGapBetweenSurveys) {
    return;
  }
  surveyed_at_ = now;
  // With the last slot, the kernel has discarded the last cluster.
  if (is_any_slot_in_use() && swap_.is_on()) {
    roster_.survey(std::bind_front(&DeadPageWatch::weigh, this));
  } else {
    left_bytes_ = 0;
    too_many_since_.reset();
  }
}

void DeadPageWatch::note_ended_containers() {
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
  }
}

void DeadPageWatch::weigh(const std::vector<BorrowerStatus>& borrowers) {
  const Instant now = clock_.now();
  const Areas areas = sum_areas(borrowers);
  follow(areas);
  const bool is_possible = can_renew(areas);
  if (!is_possible) {
    too_many_since_.reset();
    swap_.stop_renewing();
  }
  if (swap_.is_renewing() || areas.answered != swap_.areas()) {
    return;
  }
  const std::string running = name_running_containers();
  if (!settled_ && read_file(swap::folder::kSettled).value_or(running) != running) {
    left_bytes_ = std::max(areas.stored_bytes, areas.used_bytes);  // While no agent was looking.
  }
  const bool is_swept = !swap::folder::has(swap::folder::kUnswept);
  const bool many_are_left = have_ended_ones_left_many(areas, is_swept);
  if (const std::string note = many_are_left ? "" : running;
      std::exchange(settled_, note) != note) {
    (void)write_file(swap::folder::kSettled, note);
  }
  if (!is_possible || !(many_are_left || are_many_dead(areas, is_swept)) ||
      (is_swept && is_writing(last_ended_cgroup_))) {
    too_many_since_.reset();
  } else if (!too_many_since_) {
    too_many_since_ = now;
  } else if (now >= *too_many_since_ + std::max(patience(is_swept), rest_after_failure_)) {
    spdlog::info("renewing the swap areas, which store {} for {} of slots in use",
                 format_size(areas.stored_bytes), format_size(areas.used_bytes));
    renew();
  }
}

void DeadPageWatch::follow(const Areas& areas) {
  const Instant now = clock_.now();
  if (areas.answered == swap_.areas()) {
    all_answered_at_ = now;
  }
  // For a renewal's sake the writes fail, and so wait no more.
  if (areas.lack_room || (swap_.is_renewing() && now < lacked_room_at_ + kFullPoolLingers)) {
    lacked_room_at_ = now;
  }
  const auto change_in = [&](uint64_t Areas::*bytes) {
    return std::max(areas.*bytes, at_rest_.*bytes) - std::min(areas.*bytes, at_rest_.*bytes);
  };
  if (change_in(&Areas::used_bytes) + change_in(&Areas::written_bytes) >=
      at_rest_.stored_bytes / kRestingChangeDivisor) {
    at_rest_ = areas;
    at_rest_since_ = now;
  }
}

// A container that is under its limit keeps the pages that come back. In a full pool all do, so
// there it must be dead pages that keep them waiting.
bool DeadPageWatch::can_renew(const Areas& areas) const {
  const Instant now = clock_.now();
  const bool limits_allow_it =
      now < lacked_room_at_ + kFullPoolLingers
          ? swap_.is_renewing() || areas.dead_bytes() > areas.used_bytes / kLivePagesForEachDead
          : std::ranges::none_of(containers_.list(), is_far_past_its_limit);
  return limits_allow_it && areas.listed == swap_.areas() && areas.are_within_reach &&
         now <= all_answered_at_ + kSilentAreaToleratedFor &&
         read_memory({}).value_or({}).available >= 2 * areas.used_bytes;
}

bool DeadPageWatch::have_ended_ones_left_many(const Areas& areas, bool is_swept) {
  if (left_bytes_ == 0) {
    return false;
  }
  const uint64_t in_use = areas.used_bytes;
  const Live running = count_live();
  const uint64_t live = std::min(running.bytes, in_use);
  const uint64_t soon_stored = areas.stored_bytes + running.unwritten_bytes;
  left_bytes_ = std::min(left_bytes_, minus_or_zero(std::max(soon_stored, in_use), live));
  // A sweep frees all but the slots in use, some of which kernels before 6.15 merely cache.
  const uint64_t cached = 2 * limits::kKernelCountBatch * ::get_nprocs();
  const uint64_t unneeded = is_swept ? minus_or_zero(in_use, live + cached)
                                     : minus_or_zero(std::max(areas.stored_bytes, in_use), live);
  return std::min(left_bytes_, unneeded) > live / kLivePagesForEachDead;
}

// Whoever has left them. Containers that are paging soon make as many again, so only need or a
// bargain justifies it then.
bool DeadPageWatch::are_many_dead(const Areas& areas, bool is_swept) const {
  const Instant now = clock_.now();
  const uint64_t dead = minus_or_zero(areas.dead_bytes(), kFewDeadBytes);
  const bool is_needed = now < lacked_room_at_ + kFullPoolLingers;
  if (dead <= areas.used_bytes / kLivePagesForEachDead || !(areas.are_whole || is_needed)) {
    return false;
  }
  // Better before the pool is full, while the containers can still keep to their limits.
  const double dead_part = static_cast<double>(dead) / static_cast<double>(areas.stored_bytes);
  const auto is_crowded = [dead_part](uint64_t taken, uint64_t limit) {
    return dead_part * static_cast<double>(taken) >
           static_cast<double>(minus_or_zero(limit, taken)) / 2;
  };
  const Terms& terms = roster_.terms();
  const bool cannot_wait =
      is_needed || dead > kMostDeadPagesForEachLive * areas.used_bytes ||
      (terms.system.disk_limit == 0 ? is_crowded(areas.leased_bytes, terms.borrow_limit)
                                    : is_crowded(areas.disk_bytes, terms.system.disk_limit));
  return now >= at_rest_since_ + kTimeToComeToRest || (!is_swept && cannot_wait);
}

std::string DeadPageWatch::name_running_containers() const {
  std::string ids;
  for (const ContainerStatus& container : containers_.list()) {
    ids += fmt::format("{} ", container.id);
  }
  return ids + "\n";
}

void DeadPageWatch::renew() {
  too_many_since_.reset();
  swap_.renew([this, began = clock_.now(), freed = left_bytes_](const Status& renewed) {
    if (renewed) {
      spdlog::info("the swap areas were renewed in {:.1f} s", to_seconds(clock_.now() - began));
      left_bytes_ = minus_or_zero(left_bytes_, freed);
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
