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
// The kernel lets a thread that finds no memory sleep between its attempts.
constexpr Duration kLongestGapBetweenStalls = 1s;

// Longer than the wait for a kill: once page-outs fail, the kernel may choose a victim itself.
constexpr Duration kWritePatienceWhenShort = kStarvationBeforeKill + 1s;
constexpr Duration kWritePatienceAfterKill = 100ms;
constexpr Duration kTimeToExit = 1s;

// Sockets with more than this part of the memory are a flood.
constexpr uint64_t kFloodDivisor = 100;

// A page-out in flight is copied a few times over, for each of the areas.
constexpr uint64_t kWriteWindowDivisor = 64;
constexpr uint64_t kLeastWriteWindow = 256 * kKiB;

// A host that is swapping well has next to nothing available too, so this alone is no emergency.
bool is_exhausted(const HostReading& host) {
  return host.available_bytes < std::min(host.total_bytes / 32, 256 * kMiB);
}

}  // namespace

ShortageResponse ShortagePolicy::respond(const HostReading& host) {
  const Instant now = host.now;
  if (previous_.total_bytes == 0 || now > previous_.now + kLongestGapBetweenStalls) {
    previous_ = last_progress_ = host;  // Time for which we were paused does not count.
  }
  const bool has_stalled = host.allocation_stalls != previous_.allocation_stalls;
  last_stall_ = has_stalled ? now : last_stall_;
  if (is_exhausted(host) ||
      (has_stalled && host.available_bytes < host.total_bytes / kShortageDivisor)) {
    last_short_ = now;
  }
  ShortageResponse response{
      .is_short = now < last_short_ + kShortageLingers,
      .write_window = std::max(host.available_bytes / kWriteWindowDivisor, kLeastWriteWindow)};
  const bool is_starved = has_starved(host);
  if (is_flooded(host) && now >= last_own_kill_ + kTimeToExit) {
    response.kill = Kill::kMostInSockets;
  } else if (is_starved) {
    response.kill = Kill::kMostMemory;
  }
  if (response.kill != Kill::kNobody) {
    last_own_kill_ = now;
  }
  if (last_own_kill_ == now || (response.is_short && host.kernel_kills != previous_.kernel_kills)) {
    last_kill_ = now;
    last_progress_ = host;
  }
  if (now < last_kill_ + kTimeToExit) {
    response.write_patience = kWritePatienceAfterKill;
  } else if (response.is_short) {
    response.write_patience = kWritePatienceWhenShort;
  }
  previous_ = host;
  return response;
}

// Arriving packets may take the reserve that page-outs need, so a flood is not waited out.
bool ShortagePolicy::is_flooded(const HostReading& host) const {
  return host.socket_bytes > host.total_bytes / kFloodDivisor &&
         ((is_exhausted(host) && is_stalling(host.now)) ||
          host.available_bytes < host.socket_bytes / kShortageDivisor);
}

bool ShortagePolicy::is_stalling(Instant now) const {
  return now < last_stall_ + kLongestGapBetweenStalls;
}

bool ShortagePolicy::has_starved(const HostReading& host) {
  const bool wants_memory = host.page_outs_wait || is_stalling(host.now);
  if (!is_exhausted(host) || !wants_memory ||
      host.paged_bytes >= last_progress_.paged_bytes + kLeastProgress) {
    last_progress_ = host;
  }
  return host.now >= last_progress_.now + kStarvationBeforeKill;
}

}  // namespace spillway::swap
