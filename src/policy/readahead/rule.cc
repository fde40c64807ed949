#include "policy/readahead/rule.h"

#include <algorithm>
#include <cmath>

namespace spillway::policy {
namespace {

// A block saves a few waits over the smaller blocks that would come in its place. They are worth
// this many wasted pages, whatever its size.
constexpr double kWastedPagesPerBlock = 300;
constexpr double kLeastShareUsed = 0.3;
// Failures show late, so a rule may have only so much open for what it has got right.
constexpr double kMostOpenOverUsed = 1 / kLeastShareUsed - 1;
// The record spans about this many blocks.
constexpr double kBlocksRemembered = 32;
constexpr double kFailedTrialsPerEpoch = 4;

}  // namespace

Rule::Rule(uint64_t block_pages)
    : block_pages_(static_cast<double>(block_pages)), trial_allowance_(block_pages_) {}

Rule::Standing Rule::standing() const {
  const double least_share = std::max(kLeastShareUsed, 1 - kWastedPagesPerBlock / block_pages_);
  const double most_open = std::max(used_, static_cast<double>(open_used_)) * kMostOpenOverUsed;
  if (used_ >= settled_ * least_share &&
      static_cast<double>(open_unused_) + block_pages_ <= most_open) {
    return Standing::kFollowed;
  }
  return trial_allowance_ > 0 ? Standing::kOnTrial : Standing::kResting;
}

void Rule::note_prediction(uint64_t pages) {
  open_unused_ += pages;
  trial_allowance_ = std::max(trial_allowance_ - static_cast<double>(pages), -block_pages_);
}

void Rule::note_use(uint64_t used, uint64_t left) {
  open_used_ += used;
  open_unused_ -= std::min(used, left);
  score(std::min(used, left), used);
  allow_trials(static_cast<double>(used) / kLeastShareUsed);
}

void Rule::note_end(uint64_t used, uint64_t left) {
  open_used_ -= used;
  open_unused_ -= left;
  score(left, /*used=*/0);
}

void Rule::score(uint64_t pages, uint64_t used) {
  const double kept = std::exp(-static_cast<double>(pages) / block_pages_ / kBlocksRemembered);
  settled_ = settled_ * kept + static_cast<double>(pages);
  used_ = used_ * kept + static_cast<double>(used);
}

void Rule::note_time(double epochs) {
  allow_trials(epochs * kFailedTrialsPerEpoch * block_pages_);
}

void Rule::allow_trials(double pages) {
  trial_allowance_ = std::min(trial_allowance_ + pages, kFailedTrialsPerEpoch * block_pages_);
}

}  // namespace spillway::policy
