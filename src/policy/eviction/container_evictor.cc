#include "policy/eviction/container_evictor.h"

#include <spdlog/spdlog.h>

#include "os/threads.h"

namespace spillway::policy {
namespace {

// Under a soft limit, the room that joins need is too much of a smaller container.
constexpr uint64_t kLeastSoftLimit = 64 * kMiB;
constexpr uint64_t kWatchedFromPercent = 40;  // Of the limit.
// Between steps. Near its limit a container may take this part of the limit meanwhile.
constexpr Duration kShortestStep = 1ms;
constexpr Duration kLongestStep = 10ms;
constexpr uint64_t kTakenPerStepDivisor = 2048;
constexpr Duration kCountersInterval = 20ms;
constexpr Duration kPressedFor = 300ms;

// Looking is done in slices, each followed by a rest of some times its own length.
constexpr size_t kRegionsPerSlice = 256;
constexpr int kRestWhenPressed = 3;
constexpr int kRestWhenCalm = 10;
// A pass begins when the container may have taken this part of its limit, and no sooner than after
// this part of the time since it last grew or was pressed.
constexpr uint64_t kTakenPerPassDivisor = 128;
constexpr int kCalmTimeDivisor = 16;
constexpr Duration kShortestPass = 4ms;
constexpr Duration kLongestBusyPass = 100ms;
constexpr Duration kLongestPass = 10s;

constexpr size_t kMostPendingPageOuts = 6;
constexpr size_t kMostPendingUpkeep = 64;
// Advice that waits for a full device holds the lock on the process's mappings meanwhile.
constexpr uint64_t kMostBytesUnderWay = 32 * kMiB;
constexpr uint64_t kMostCodeDivisor = 32;  // Of the limit. Further mapped files are taken for data.

// The kernel's own choice is likely to be better than a victim of less worth. It also sees memory
// that we cannot, such as files in a tmpfs, and so is trusted more where there is much of that.
constexpr Duration kLeastWorth = 20ms;
constexpr Duration kLeastWorthBesideUnseenMemory = 2s;

}  // namespace

ContainerEvictor::ContainerEvictor(Cgroup cgroup, EvictionTools& tools)
    : cgroup_(std::move(cgroup)),
      join_gate_(tools.join_gate),
      soft_limit_(std::make_shared<SoftLimit>(cgroup_.path())),
      regions_(cgroup_, tools.tables, tools.frames),
      written_(tools.frames),
      page_outs_(tools.page_outs, soft_limit_),
      upkeep_(tools.upkeep, soft_limit_) {}

ContainerEvictor::~ContainerEvictor() {
  if (sent_.all() != 0) {
    spdlog::info(
        "the policy paged out {} MiB of huge pages, {} of clean ones and {} of others for {}; the "
        "kernel chose {}",
        sent_.huge / kMiB, sent_.clean / kMiB, sent_.small / kMiB, cgroup_.path().string(),
        planner_.bytes_taken_by_kernel() / kMiB);
  }
}

Instant ContainerEvictor::step(const Pressure& pressure, Instant now) {
  collect_outcomes(now);
  const uint64_t usage = cgroup_.usage();
  const bool is_spilling = pressure.swapped_bytes != 0;
  if ((pressure.is_limit_soft && pressure.limit < kLeastSoftLimit) ||
      (usage < pressure.limit / 100 * kWatchedFromPercent && !is_spilling)) {
    return now + kCountersInterval;
  }
  if (now - counters_read_at_ >= kCountersInterval) {
    read_counters(now);
  } else if (!is_spilling && is_pressed(now)) {
    parts_ = cgroup_.breakdown();  // The first page-out should not wait for the next reading.
  }
  if (faults_.is_sparse()) {
    return now + kCountersInterval;
  }
  const uint64_t free = find_free_bytes(pressure, usage, now);
  soft_limit_->follow(pressure);
  const bool fits = pressure.swapped_bytes <= free;
  const bool may_join = join_gate_.is_open(now) && !fits;
  const uint64_t headroom = headroom_.wanted(pressure.limit, is_spilling);
  if (pressure.may_page_out && planner_.resident_bytes() != 0 && free < headroom) {
    make_room(headroom - free, {.is_pressed = true, .may_join = may_join}, now);
  }
  if (now >= next_look(pressure.limit, now) && upkeep_.count() < kMostPendingUpkeep) {
    look({.is_pressed = is_pressed(now), .may_join = may_join}, now);
  }
  const uint64_t taken_per_step =
      is_pressed(now) ? pressure.limit / kTakenPerStepDivisor : pressure.limit;
  return std::clamp(next_look(pressure.limit, now), now + kShortestStep,
                    now + headroom_.time_to_take(taken_per_step, kShortestStep, kLongestStep));
}

void ContainerEvictor::collect_outcomes(Instant now) {
  for (const auto& [advice, outcome] : upkeep_.collect()) {
    planner_.note_end(advice, outcome.joined_frame, now);
    for (const Written& piece : outcome.written) {
      written_.add(piece, now);
    }
  }
  for (const auto& [advice, outcome] : page_outs_.collect()) {
    planner_.note_end(advice, outcome.joined_frame, now);
    (outcome.is_huge        ? sent_.huge
     : advice.needs_writing ? sent_.small
                            : sent_.clean) += advice.freed_bytes;
    for (const Written& piece : outcome.written) {
      written_.add(piece, now);
    }
  }
}

void ContainerEvictor::read_counters(Instant now) {
  parts_ = cgroup_.breakdown();
  const double seconds = to_seconds(now - std::exchange(counters_read_at_, now));
  headroom_.follow(parts_.anonymous + parts_.shared + sent_.all(), seconds);
  faults_.follow({parts_.major_faults, parts_.swapped_in / kPageSize});
}

// Cached files count as free, since the kernel drops them, but for a program's code. A container
// that has nothing in swap may yet fit, so there only what the kernel would have to swap counts.
uint64_t ContainerEvictor::find_free_bytes(const Pressure& pressure, uint64_t usage, Instant now) {
  const uint64_t code = std::min(minus_or_zero(parts_.mapped_cache, parts_.shared),
                                 pressure.limit / kMostCodeDivisor);
  const uint64_t used = pressure.swapped_bytes != 0
                            ? minus_or_zero(usage, minus_or_zero(parts_.page_cache, code))
                            : std::min(usage, lasting_bytes());
  const uint64_t free = minus_or_zero(pressure.limit, used);
  if (used > peak_ + pressure.limit / 100) {
    peak_ = used;
    grew_at_ = now;
  }
  if (headroom_.may_soon_take(free, pressure.limit)) {
    pressed_at_ = now;
  }
  return free;
}

// What is resident, and could leave only through swap. Pages that were given back with MADV_FREE
// count as anonymous until the kernel drops them, but are on its lists of cached files.
uint64_t ContainerEvictor::lasting_bytes() const {
  return std::min(parts_.anonymous + parts_.shared, parts_.unlocked + parts_.locked);
}

bool ContainerEvictor::is_pressed(Instant now) const {
  return now - pressed_at_ < kPressedFor;
}

void ContainerEvictor::make_room(uint64_t lacking, Planner::Mood mood, Instant now) {
  const WrittenPages::Bytes written = written_.count(now);
  const bool sees_most = planner_.resident_bytes() > (parts_.anonymous + parts_.shared) / 4 * 3;
  while (written.all + page_outs_.freed_bytes() < lacking &&
         written.under_way + page_outs_.freed_bytes() < kMostBytesUnderWay &&
         page_outs_.count() < kMostPendingPageOuts) {
    pressed_at_ = now;
    const std::optional<Advice> victim =
        planner_.take_victim(sees_most ? kLeastWorth : kLeastWorthBesideUnseenMemory, mood, now);
    if (!victim) {
      return;
    }
    page_outs_.add(*victim, now);
  }
}

void ContainerEvictor::look(Planner::Mood mood, Instant now) {
  if (planner_.is_between_passes()) {
    const uint64_t earlier = std::exchange(taken_by_kernel_, planner_.bytes_taken_by_kernel());
    if (taken_by_kernel_ > earlier + kRegionBytes) {
      written_.forget_those_before(pass_began_at_ - kPressedFor / 3);
    }
    pass_began_at_ = now;
  }
  const Duration before = thread_cpu_time();
  for (const Advice& advice : planner_.look(kRegionsPerSlice, mood, now)) {
    upkeep_.add(advice, now);
  }
  rest_until_ =
      now + (thread_cpu_time() - before) * (mood.is_pressed ? kRestWhenPressed : kRestWhenCalm);
}

Instant ContainerEvictor::next_look(uint64_t limit, Instant now) const {
  if (!planner_.is_between_passes()) {
    return rest_until_;
  }
  const Duration calm_for = now - std::max(grew_at_, pressed_at_);
  const Duration busy =
      headroom_.time_to_take(limit / kTakenPerPassDivisor, kShortestPass, kLongestBusyPass);
  return std::max(rest_until_,
                  pass_began_at_ + std::clamp(calm_for / kCalmTimeDivisor, busy, kLongestPass));
}

}  // namespace spillway::policy
