#include "policy/eviction/written_pages.h"

namespace spillway::policy {
namespace {

// The newest are freed first, so those behind this many bytes that are left are checked seldom.
// It is more than can be under way to the devices.
constexpr uint64_t kBytesAlwaysChecked = 64 * kMiB;
constexpr Duration kAllCheckedEvery = 50ms;

}  // namespace

void WrittenPages::add(Written piece, Instant now) {
  entries_.push_front({piece, now});
}

WrittenPages::Bytes WrittenPages::count(Instant now) {
  const bool checks_all = now - all_checked_at_ >= kAllCheckedEvery;
  all_checked_at_ = checks_all ? now : all_checked_at_;
  Bytes left;
  std::erase_if(entries_, [&](const Entry& entry) {
    const Frames::Progress progress = checks_all || left.all < kBytesAlwaysChecked
                                          ? frames_.progress_of_page_out(entry.piece.frame)
                                          : Frames::Progress::kWritten;
    left.all += progress == Frames::Progress::kGoneOrUsed ? 0 : entry.piece.bytes;
    left.under_way += progress == Frames::Progress::kUnderWay ? entry.piece.bytes : 0;
    return progress == Frames::Progress::kGoneOrUsed;
  });
  return left;
}

void WrittenPages::forget_those_before(Instant time) {
  while (!entries_.empty() && entries_.back().time < time) {
    entries_.pop_back();
  }
}

}  // namespace spillway::policy
