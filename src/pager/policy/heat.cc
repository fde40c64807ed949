#include "pager/policy/heat.h"

#include <cmath>

namespace spillway::pager {
namespace {

constexpr float kStreamedPagesPerFault = 8;
// A program often turns back over what it has just passed, so that becomes a victim gradually.
constexpr int kCoolingRate = 50;
constexpr Duration kLately = 2s;

constexpr size_t kBlockPages = 16;
constexpr size_t kFaultsForBlock = 3;
constexpr float kMarginForBlock = 12;
constexpr float kMarginForRegion = 6;
constexpr float kMarginForSample = 16;
constexpr float kMostUndone = 0.3;
constexpr uint16_t kFirstTouchesForRegion = 12;

// Between 1/4 and 1. It scatters victims among regions of like age, so that a later scan finds its
// missing pages spread thin: they are fetched while it computes, and they show where it has got to.
float jitter_of(uintptr_t base) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const float even = static_cast<float>(base / kRegionBytes * kGoldenRatio >> 40) / (1 << 24);
  return std::exp2(-2 * even);
}

// From 1 at the time down to 0 when it is no longer lately.
float fading_since(Instant then, Instant now) {
  return std::max(0.0F, 1 - to_seconds<float>(now - then) / to_seconds<float>(kLately));
}

}  // namespace

Payoff Experience::exchange() const {
  const float share = undone / (sweeps + 1);
  return all.payoff() * std::clamp(2 - 2 * share / kMostUndone, 0.0F, 1.0F);
}

Heat::Heat(uintptr_t base, Instant now)
    : jitter_(jitter_of(base)), alive_at_(now), passed_at_(now) {}

double Heat::exposure(Instant now) const {
  return exposure_ + out_ * std::max(0.0, to_seconds(now - exposure_at_));
}

void Heat::set_out(size_t pages, Instant now) {
  exposure_ = exposure(now);
  exposure_at_ = now;
  out_ = pages;
}

Payoff Heat::payoff_over_last(size_t faults, Instant now) const {
  const double since = faults_ < faults ? 0 : fault_exposures_[(faults_ - faults) % kFaultsKept];
  return static_cast<Payoff>(exposure(now) - since) /
         static_cast<float>(std::min<size_t>(faults_ + 1, faults));
}

void Heat::note_passed(Instant now) {
  const Duration period = now - std::exchange(passed_at_, now);
  due_ = now + std::min(period, std::exchange(last_period_, period));
  alive_at_ = scan_due_ = due_;
  sample_ = {};
}

void Heat::note_expected(Instant now) {
  alive_at_ = now;
  due_ = {};
}

void Heat::note_arrived(size_t pages, const PageSet& still_out, Instant now) {
  arrived_ += pages;
  set_out(still_out.size(), now);
  sample_.note_still_out(still_out, now);
}

void Heat::note_singled_out(const PageSet& pages) {
  pages_.resize(kRegionPages);
  pages.for_each([&](size_t page) {
    PageHistory& history = pages_[page];
    history.returns = std::min(history.returns + 1, 3);
    history.sweeps_spared = (1U << history.returns) - 1;
  });
}

size_t Heat::note_fault(size_t page, Payoff exchange, Instant now) {
  note_expected(now);
  note_singled_out(PageSet::only(page));
  if (sample_.has(page)) {
    sample_.note_fault(now);
    if (out_ <= 2 * Sample::kPages && sample_.payoff(now) * kMarginForSample < exchange) {
      return kRegionPages;
    }
  }

  // The fewer the faults that an estimate rests on, the wider the margin it needs against chance.
  const auto beats = [&](size_t faults, float margin) {
    return faults_ - faults_at_sweep_ >= faults &&
           payoff_over_last(faults, now) * margin < exchange;
  };
  const size_t around = beats(kFaultsKept, kMarginForRegion)      ? kRegionPages
                        : beats(kFaultsForBlock, kMarginForBlock) ? kBlockPages
                                                                  : 1;
  fault_exposures_[faults_++ % kFaultsKept] = exposure(now);
  undone_ |= around == kRegionPages;
  return around;
}

size_t Heat::note_first_touch() {
  first_touches_ = std::min<uint16_t>(first_touches_ + 1, kFirstTouchesForRegion);
  return first_touches_ == kFirstTouchesForRegion ? kRegionPages : 1;
}

Payoff Heat::payoff(const Experience& experience, Instant now) const {
  const bool measured = faults_ >= kFaultsKept;
  const Payoff by_rate = payoff_over_last(kFaultsKept, now);
  if (now < due_) {
    const Duration absence = std::min(due_ - now, (now - passed_at_) * kCoolingRate);
    // Whatever else touches the region meanwhile spoils the prediction.
    const Score& like_it = experience.behind_streams;
    const float spoiling =
        std::max(measured ? 1 / by_rate : 0, like_it.faults / (like_it.page_seconds + 1));
    return 1 / (1 / (to_seconds<float>(absence) * kStreamedPagesPerFault * jitter_) + spoiling);
  }
  const Payoff by_age = std::max(to_seconds<float>(now - alive_at_) * jitter_, sample_.payoff(now));
  if (!measured) {
    return by_age;
  }
  // Pages that have just come back are likelier to be hot than those that set the rate.
  return std::max(by_age,
                  std::min(by_rate, to_seconds<float>(now - std::max(swept_at_, passed_at_))));
}

Duration Heat::ignorance(Instant now) const {
  return now < due_ || is_being_sampled() ? 0s : now - std::max(sampled_at_, swept_at_);
}

PageSet Heat::sample(const PageSet& resident, const PageSet& out, Instant now) {
  const PageSet pages = sample_.draw(resident, now.time_since_epoch() / 1us, now);
  set_out((out | pages).size(), now);
  sampled_at_ = now;
  return pages;
}

PageSet Heat::sweep(const PageSet& resident, const PageSet& out, Instant now) {
  // If most of a region comes back page by page, no page in it is much hotter than another.
  if (faults_ - faults_at_sweep_ > kRegionPages / 2) {
    pages_ = std::vector<PageHistory>();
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
  set_out((out | victims).size(), now);
  sample_ = {};
  const float fading = fading_since(swept_at_, now);
  earlier_sweeps_ = (earlier_sweeps_ + 1) * fading;
  earlier_undone_ = (earlier_undone_ + (undone_ ? 1.0F : 0.0F)) * fading;
  swept_at_ = now;
  exposure_at_sweep_ = exposure_;
  faults_at_sweep_ = faults_;
  arrived_ = 0;
  undone_ = false;
  first_touches_ = 0;
  swept_behind_stream_ = now < due_;
  note_expected(now);
  return victims;
}

void Heat::contribute(Experience& experience, Instant now) const {
  if (now - swept_at_ > kLately) {
    return;
  }
  const auto page_seconds = static_cast<float>(exposure(now) - exposure_at_sweep_);
  const auto faults = static_cast<float>(faults_ - faults_at_sweep_);
  const float fading = fading_since(swept_at_, now);
  experience.sweeps += 1 + earlier_sweeps_ * fading;
  experience.undone += (undone_ ? 1.0F : 0.0F) + earlier_undone_ * fading;
  experience.all.page_seconds += page_seconds;
  experience.all.faults +=
      faults + std::max(0.0F, static_cast<float>(arrived_) - faults) / kStreamedPagesPerFault;
  if (swept_behind_stream_) {
    experience.behind_streams.page_seconds += page_seconds;
    experience.behind_streams.faults += faults;
  }
}

}  // namespace spillway::pager
