#include "readahead/rule.h"

#include <algorithm>
#include <cmath>

namespace spillway::readahead {
namespace {

// A block saves a few waits over the smaller blocks that would come in its place. They are worth
// this many wasted pages, whatever its size.
constexpr double kWastedPagesPerBlock = 128;
constexpr double kLeastShareUsed = 0.3;
// Failures show late, so a rule may have only so much open for what it has got right.
constexpr double kMostOpenOverUsed = 2;
// The record spans about this many blocks.
constexpr double kBlocksRemembered = 32;
constexpr double kFailedTrialsPerEpoch = 4;

}  // namespace

Rule::Rule(uint64_t block_pages)
    : block_pages_(static_cast<double>(block_pages)), trial_allowance_(block_pages_) {}

Rule::Standing Rule::standing() const {
  const double least_share = std::max(kLeastShareUsed, 1 - kWastedPagesPerBlock / block_pages_);
  if (used_ >= settled_ * least_share && open_ + block_pages_ <= used_ * kMostOpenOverUsed) {
    return Standing::kFollowed;
  }
  return trial_allowance_ > 0 ? Standing::kOnTrial : Standing::kResting;
}

void Rule::note_prediction(uint64_t pages) {
  open_ += static_cast<double>(pages);
  trial_allowance_ = std::max(trial_allowance_ - static_cast<double>(pages), -block_pages_);
}

void Rule::note_outcome(uint64_t pages, uint64_t used) {
  const double kept = std::exp(-static_cast<double>(pages) / block_pages_ / kBlocksRemembered);
  open_ -= static_cast<double>(pages);
  settled_ = settled_ * kept + static_cast<double>(pages);
  used_ = used_ * kept + static_cast<double>(used);
  allow_trials(static_cast<double>(used) / kLeastShareUsed);
}

void Rule::note_time(double epochs) {
  allow_trials(epochs * kFailedTrialsPerEpoch * block_pages_);
}

void Rule::allow_trials(double pages) {
  trial_allowance_ = std::min(trial_allowance_ + pages, kFailedTrialsPerEpoch * block_pages_);
}

}  // namespace spillway::readahead
