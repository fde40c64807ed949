#include "readahead/scan_evictor.h"

namespace spillway::readahead {
namespace {

// So much is evicted while that does not pay. While it does, as much is left, so that the kernel
// still finds the pages that have gone out of use.
constexpr double kSampledShare = 1.0 / 16;
// A range has stayed out if it has for this share of the average, which dead pages raise.
constexpr double kLongEnoughStay = 0.6;
constexpr double kLeastShareStayingOut = 0.7;

}  // namespace

void ScanEvictor::offer(pid_t process, Range range, uint64_t now) {
  const bool pays = share_staying_out_ >= kLeastShareStayingOut;
  const auto pages = static_cast<double>(range.pages());
  owed_pages_ += pages * (pays ? 1 - kSampledShare : kSampledShare);
  if (owed_pages_ < pages) {
    return;
  }
  owed_pages_ -= pages;
  memory_.evict(process, range);
  watched_[{process, range.end}] = {range, now};
  by_time_.emplace_back(Place{process, range.end}, now);
}

void ScanEvictor::note_wanted(pid_t process, Range range) {
  for (auto each = watched_.upper_bound({process, range.start});
       each != watched_.end() && each->first.first == process &&
       each->second.range.overlaps(range);) {
    each = conclude(each, /*has_stayed_out=*/false);
  }
}

void ScanEvictor::advance(uint64_t now, uint64_t swapped_pages) {
  swapped_pages_ = swapped_pages;
  const auto long_enough =
      static_cast<uint64_t>(static_cast<double>(swapped_pages) * kLongEnoughStay);
  for (; !by_time_.empty() && now - by_time_.front().second > long_enough; by_time_.pop_front()) {
    const auto& [place, time] = by_time_.front();
    if (const auto found = watched_.find(place);
        found != watched_.end() && found->second.time == time) {
      conclude(found, /*has_stayed_out=*/true);
    }
  }
}

// The estimate spans about a quarter of what is in swap.
ScanEvictor::Evictions::iterator ScanEvictor::conclude(Evictions::iterator eviction,
                                                       bool has_stayed_out) {
  const auto pages = static_cast<double>(eviction->second.range.pages());
  const double weight = pages / (pages + static_cast<double>(swapped_pages_) / 4);
  share_staying_out_ += weight * ((has_stayed_out ? 1 : 0) - share_staying_out_);
  return watched_.erase(eviction);
}

}  // namespace spillway::readahead
