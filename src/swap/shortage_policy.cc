#include "swap/shortage_policy.h"

#include <algorithm>

#include "base/size.h"

namespace spillway::swap {
namespace {

// With more than this part of the memory available, a stalled allocation has some other cause.
constexpr uint64_t kShortageDivisor = 8;
// Threads that began to reclaim in a shortage can still be waiting for the device after it.
constexpr Duration kShortageLingers = 10s;

// As long as a volume takes to give up on a silent donor.
constexpr Duration kStarvationBeforeKill = 3s;
constexpr uint64_t kLeastProgress = 512 * kKiB;  // In that time.
// As often as the kernel tries before it calls its own killer. Each attempt is for 128 KiB.
constexpr uint64_t kFewestFailedStalls = 16;
// The kernel lets a thread that finds no memory sleep between its attempts.
constexpr Duration kLongestGapBetweenStalls = 1s;

// Longer than the wait for a kill: once page-outs fail, the kernel may choose a victim itself.
constexpr Duration kWritePatienceWhenShort = kStarvationBeforeKill + 1s;
// By then page-outs have failed twice, and so those who reclaim could have got to the page cache.
constexpr Duration kStarvationBesideCache = 10s;
constexpr Duration kWritePatienceAfterKill = 100ms;
constexpr Duration kTimeToExit = 1s;

// Sockets with more than this part of the memory are a flood.
constexpr uint64_t kFloodDivisor = 100;
// Arriving packets take the reserve that page-outs need, and slow those to a crawl. So a flood is
// not waited out.
constexpr Duration kStarvationUnderFlood = 500ms;
constexpr uint64_t kLeastProgressUnderFlood = 8 * kMiB;

// A page-out in flight is copied a few times over, for each of the areas.
constexpr uint64_t kWriteWindowDivisor = 64;
constexpr uint64_t kLeastWriteWindow = 256 * kKiB;

// A host that is swapping well has next to nothing available too, so this alone is no emergency.
bool is_exhausted(const HostReading& host, uint64_t but_for_bytes = 0) {
  return host.available_bytes < std::min(host.total_bytes / 32, 256 * kMiB) + but_for_bytes;
}

}  // namespace

ShortageResponse ShortagePolicy::respond(const HostReading& host) {
  const Instant now = host.now;
  if (previous_.total_bytes == 0 || now > previous_.now + kLongestGapBetweenStalls) {
    previous_ = host;
    standstill_ = standstill_beside_cache_ =
        crawl_ = {host};  // Time for which we were paused does not count.
  }
  const bool has_stalled = host.allocation_stalls != previous_.allocation_stalls;
  last_stall_ = has_stalled ? now : last_stall_;
  last_exhausted_ = is_exhausted(host) ? now : last_exhausted_;
  if (is_exhausted(host) || standstill_beside_cache_.first_stall ||
      (has_stalled && host.available_bytes < host.total_bytes / kShortageDivisor)) {
    last_short_ = now;
  }
  ShortageResponse response{
      .is_short = now < last_short_ + kShortageLingers,
      .write_window = std::max(host.available_bytes / kWriteWindowDivisor, kLeastWriteWindow)};
  response.kill = choose_kill(host);
  if (response.kill != Kill::kNobody) {
    last_own_kill_ = now;
  }
  if (last_own_kill_ == now || (response.is_short && host.kernel_kills != previous_.kernel_kills)) {
    last_kill_ = now;
    standstill_ = standstill_beside_cache_ = crawl_ = {host};
  }
  if (now < last_kill_ + kTimeToExit) {
    response.write_patience = kWritePatienceAfterKill;
  } else if (response.is_short) {
    response.write_patience = kWritePatienceWhenShort;
  }
  previous_ = host;
  return response;
}

Kill ShortagePolicy::choose_kill(const HostReading& host) {
  const Duration stood_still = follow(standstill_, host, is_exhausted(host), kLeastProgress);
  // A host that crawls is now just under the mark, and now just over it.
  const Duration crawled =
      follow(crawl_, host, host.now < last_exhausted_ + kShortageLingers, kLeastProgressUnderFlood);
  const Duration stood_beside_cache = follow(
      standstill_beside_cache_, host, is_exhausted(host, host.mapped_cache_bytes), kLeastProgress);
  const auto has_kept_trying = [&host](const Drought& drought) {
    return host.allocation_stalls >= drought.start.allocation_stalls + kFewestFailedStalls;
  };
  const bool is_flooded = host.socket_bytes > host.total_bytes / kFloodDivisor;
  if (is_flooded && crawled >= kStarvationUnderFlood &&
      (host.page_outs_wait || has_kept_trying(standstill_)) &&
      host.now >= last_own_kill_ + kTimeToExit) {
    return Kill::kMostInSockets;
  }
  const bool is_starving =
      (has_kept_trying(standstill_) && stood_still >= kStarvationBeforeKill) ||
      (has_kept_trying(standstill_beside_cache_) && stood_beside_cache >= kStarvationBesideCache);
  return is_starving ? Kill::kMostMemory : Kill::kNobody;
}

// For how long allocations have been stalling in it. That is zero unless this very reading shows
// another stall, so counters that stand still, or cannot be read, never cost a process.
Duration ShortagePolicy::follow(Drought& drought, const HostReading& host, bool is_low,
                                uint64_t least_progress) const {
  // A thread that waits for the device makes no new attempt until its write has ended or failed.
  const bool may_be_reclaiming =
      host.page_outs_wait || host.now < last_stall_ + kLongestGapBetweenStalls;
  if (!is_low || !may_be_reclaiming ||
      host.paged_bytes >= drought.start.paged_bytes + least_progress ||
      host.reclaimed_bytes >= drought.start.reclaimed_bytes + least_progress) {
    drought = {host};
    return {};
  }
  if (last_stall_ != host.now) {
    return {};
  }
  drought.first_stall = drought.first_stall.value_or(host.now);
  return host.now - *drought.first_stall;
}

}  // namespace spillway::swap
