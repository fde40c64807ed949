#include "pager/policy/heat.h"

#include <cmath>

namespace spillway::pager {
namespace {

// A page that returns by a fault of its own costs this many that return in a stream.
constexpr float kFaultCost = 20;
// A program often turns back over what it has just passed, so that becomes a victim gradually.
constexpr int kCoolingRate = 50;
// If more of a region returns than this, no page in it is much hotter than another.
constexpr float kUniformShare = 0.75F;

constexpr size_t kBlockPages = 16;
constexpr uint16_t kFaultsForBlock = 4;
constexpr uint16_t kFaultsForRegion = 12;
// A fetch beyond the faulting page must be needed this many times sooner than what it displaces.
constexpr int kExchangeMargin = 4;

// Between 1/4 and 1. It scatters victims among regions of like age, so that a later scan finds its
// missing pages spread thin: they are fetched while it computes, and they show where it has got to.
float jitter_of(uintptr_t base) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const float even = static_cast<float>(base / kRegionBytes * kGoldenRatio >> 40) / (1 << 24);
  return std::exp2(-2 * even);
}

}  // namespace

Heat::Heat(uintptr_t base, Instant now) : jitter_(jitter_of(base)), due_(now), passed_at_(now) {}

void Heat::note_passed(Instant now) {
  const Duration period = now - std::exchange(passed_at_, now);
  due_ = now + std::min(period, std::exchange(last_period_, period));
}

void Heat::note_expected(Instant now) {
  due_ = now;
}

size_t Heat::note_fault(size_t page, size_t out, Duration horizon, Instant now) {
  pages_.resize(kRegionPages);
  PageHistory& history = pages_[page];
  history.returns = std::min(history.returns + 1, 3);
  history.sweeps_spared = (1U << history.returns) - 1;

  // A burst lasts while, at its rate, a missing page would be wanted well within the horizon.
  const auto faults = std::max<int64_t>(burst_faults_ + 1, kFaultsForBlock);
  const auto missing = static_cast<int64_t>(std::max(out, kRegionPages / 8));
  if (burst_faults_ == 0 || (now - burst_start_) * missing / faults > horizon / kExchangeMargin) {
    burst_start_ = now;
    burst_faults_ = 0;
  }
  ++burst_faults_;
  const size_t around = burst_faults_ >= kFaultsForRegion  ? kRegionPages
                        : burst_faults_ >= kFaultsForBlock ? kBlockPages
                                                           : 1;
  returned_ = std::min(returned_ + std::min(around, out), kRegionPages);
  return around;
}

size_t Heat::note_first_touch() {
  first_touches_ = std::min<uint16_t>(first_touches_ + 1, kFaultsForRegion);
  return first_touches_ == kFaultsForRegion ? kRegionPages : 1;
}

float Heat::share_returned() const {
  return std::min(1.0F, static_cast<float>(returned_) /
                            static_cast<float>(std::max<size_t>(out_after_sweep_, kBlockPages)));
}

Duration Heat::worth_evicting(Instant now) const {
  // What is overdue is taken to stay unused for as long again.
  const Duration absence =
      now < due_ ? std::min(due_ - now, (now - passed_at_) * kCoolingRate) : now - due_;
  return std::chrono::duration_cast<Duration>(absence * jitter_ /
                                              (1 + kFaultCost * share_returned()));
}

PageSet Heat::sweep(const PageSet& resident, const PageSet& out, Instant now) {
  if (share_returned() > kUniformShare && out_after_sweep_ > kRegionPages / 2) {
    pages_ = {};
  }
  PageSet victims = resident;
  for (size_t page = 0; page < pages_.size(); ++page) {
    PageHistory& history = pages_[page];
    if (out.has(page)) {
      history = {};
    } else if (history.sweeps_spared > 0) {
      --history.sweeps_spared;
      victims.remove(page);
    }
  }
  out_after_sweep_ = (out | victims).size();
  returned_ = 0;
  burst_faults_ = 0;
  first_touches_ = 0;
  due_ = now;
  return victims;
}

}  // namespace spillway::pager
