#include "pager/limit/read_ahead_room.h"

#include <algorithm>

#include "base/size.h"
#include "base/text.h"

namespace spillway::pager {
namespace {

constexpr Duration kLookForRefaultsEvery = 250ms;
constexpr uint64_t kManyRefaultedBytes = 4 * kMiB;
constexpr Duration kKeepRoomFor = 10s;
// The LimitMonitor copes with this much, so no ordinary host pays for the room.
constexpr int64_t kHarmlessReadAhead = 8 * kMiB;
// The one that is being read, the next, and one more since the kernel may not drop the oldest
// first.
constexpr int64_t kReadAheadsAtOnce = 3;

int64_t largest_read_ahead() {
  uint64_t largest = 0;
  for (const Path& device : list_folder("/sys/class/bdi").value_or({})) {
    largest = std::max(largest, to_number(read_file(device / "read_ahead_kb").value_or("")));
  }
  return static_cast<int64_t>(largest * kKiB);
}

}  // namespace

int64_t ReadAheadRoom::review(const MemoryBudget::Reading& reading, Instant now) {
  if (now - looked_at_ >= kLookForRefaultsEvery) {
    looked_at_ = now;
    const uint64_t total = reading.breakdown.refaulted;
    if (minus_or_zero(total, std::exchange(refaulted_, total)) > kManyRefaultedBytes) {
      const int64_t largest = largest_read_ahead();
      wanted_ = largest > kHarmlessReadAhead ? kReadAheadsAtOnce * largest : 0;
      wanted_until_ = now + kKeepRoomFor;
    }
  }
  // Or else every page that comes in would be evicted at once, and still not make the room.
  const int64_t affordable = (reading.limit - reading.unpageable()) * 2 / 3;
  const int64_t room = now < wanted_until_ ? std::min(wanted_, affordable) : 0;
  return std::max<int64_t>(room - reading.usual_watermarks.reserve, 0);
}

}  // namespace spillway::pager
