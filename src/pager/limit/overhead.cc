#include "pager/limit/overhead.h"

#include <fcntl.h>

#include "base/text.h"

namespace spillway::pager {
namespace {

// Of the 32 MiB allowed, the other four are for the watchdog and for growth between two reviews.
constexpr uint64_t kOutsideTheLimit = 28 * kMiB;
constexpr uint64_t kPagedOutPerByteOutside = 100;
// Beyond that, making room would only put more out, and so add to the records.
constexpr uint64_t kLimitOverMostCounted = 4;
constexpr Duration kOverheadReviewEvery = 10ms;

}  // namespace

Overhead::Overhead(MemoryBudget& budget, const EvictionFeedback& feedback)
    : budget_(budget),
      feedback_(feedback),
      sizes_(::open("/proc/self/statm", O_RDONLY | O_CLOEXEC)) {}

void Overhead::review(Instant now) {
  if (now - reviewed_at_ < kOverheadReviewEvery) {
    return;
  }
  reviewed_at_ = now;
  std::array<char, 64> buffer{};
  (void)!::pread(sizes_.get(), buffer.data(), buffer.size() - 1, 0);
  const std::string_view sizes(buffer.data());
  const uint64_t resident = to_number(sizes.substr(sizes.find(' ') + 1)) * kPageSize;
  const uint64_t out = feedback_.bytes_out;
  const uint64_t excess =
      std::min(minus_or_zero(resident, kOutsideTheLimit + out / kPagedOutPerByteOutside),
               budget_.limit() / kLimitOverMostCounted);
  budget_.set_overhead(static_cast<int64_t>(excess));
}

}  // namespace spillway::pager
