#include "adviser/tier_policy.h"

#include <algorithm>
#include <utility>

namespace spillway::adviser {
namespace {

constexpr uint64_t kLeastLimitForTier = 256 * kMiB;
constexpr uint64_t kTierRoomDivisor = 4;
// A page must free about as much as it takes.
constexpr double kLeastCompression = 1.9;
// A container that is growing fast resists a lower limit, so the pool waits for the limits.
constexpr uint64_t kMostUnpaid = 16 * kMiB;
constexpr uint64_t kSampleSize = 4 * kMiB;
constexpr uint64_t kWrittenBetweenSamples = 12;  // Times the size of the sample that failed.
constexpr uint64_t kStaleMissesPerHit = 8;

// Compressed pages cannot be reclaimed, so they would get a container killed whose limit falls, or
// that locks the rest of its memory.
bool is_crowded(const TierUser& user) {
  return user.compressed > std::max(user.evictable, user.limit / 64) ||
         user.compressed > user.limit / 3;
}

}  // namespace

uint64_t tier_room(uint64_t limit) {
  return limit < kLeastLimitForTier ? 0 : limit / kTierRoomDivisor;
}

TierState TierPolicy::decide(const PoolReading& pool, std::span<const TierUser> users) {
  if (!std::exchange(has_started_, true)) {
    sample_from_ = hits_counted_from_ = pool;
  }
  judge_sample(pool);
  is_draining_ = has_gone_stale(pool) || std::ranges::any_of(users, is_crowded) ||
                 (is_draining_ && pool.size > kSampleSize);
  if (is_draining_) {
    return TierState::kDraining;
  }
  uint64_t room = 0;
  uint64_t used = 0;
  uint64_t unpaid = 0;
  for (const TierUser& user : users) {
    room += user.swapped == 0 ? 0 : tier_room(user.limit);
    used += user.compressed;
    unpaid += user.unpaid;
  }
  const bool pays = pool.written_to_device >= closed_until_written_;
  return pays && used < room && unpaid <= kMostUnpaid ? TierState::kOpen : TierState::kClosed;
}

// The pages that left the pool meanwhile are taken to have been of its average size.
void TierPolicy::judge_sample(const PoolReading& pool) {
  const PoolReading& from = sample_from_;
  const uint64_t stored = pool.stored - from.stored;
  if (stored >= kSampleSize) {
    const auto left = static_cast<double>(minus_or_zero(from.held + stored, pool.held));
    const double freed = left * static_cast<double>(from.size + pool.size) /
                         static_cast<double>(from.held + pool.held + 1);
    const double taken = static_cast<double>(pool.size) - static_cast<double>(from.size) + freed;
    if (taken * kLeastCompression > static_cast<double>(stored)) {
      closed_until_written_ = pool.written_to_device + kWrittenBetweenSamples * stored;
    }
  }
  if (stored >= kSampleSize || stored == 0) {
    sample_from_ = pool;
  }
}

// Whether the pool holds pages that nobody wants, while others come back from the device.
bool TierPolicy::has_gone_stale(const PoolReading& pool) {
  const uint64_t misses = pool.read_from_device - hits_counted_from_.read_from_device;
  const uint64_t hits = pool.loaded - hits_counted_from_.loaded;
  if (misses < pool.held) {
    return false;
  }
  hits_counted_from_ = pool;
  return pool.size > kSampleSize && hits * kStaleMissesPerHit < misses;
}

}  // namespace spillway::adviser
