#include "pager/policy/heat.h"

#include <cmath>

namespace spillway::pager {
namespace {

// What it costs to evict a page and bring it back, in microseconds of work or waiting.
constexpr float kCleanPageCost = 6;
constexpr float kFaultCost = 60;

// So many pages back count for as much as the record of other regions.
constexpr float kPagesForOwnRecord = 16;

// A program often turns back over what it has just used, so that becomes a victim gradually.
constexpr float kCoolingRate = 50;

// Between 1/4 and 1. It scatters victims among regions of like age, so that a later scan finds its
// missing pages spread thin: they are fetched while it computes, and they show where it has got to.
float jitter_of(uintptr_t base) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const float even = static_cast<float>(base / kRegionBytes * kGoldenRatio >> 40) / (1 << 24);
  return std::exp2(-2 * even);
}

EvictionStats::Outcome operator-(EvictionStats::Outcome all, const EvictionStats::Outcome& part) {
  return all += {-part.page_seconds, -part.pages_back, -part.faults};
}

}  // namespace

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

void Heat::note_passed(Instant now) {
  const Duration period = now - std::exchange(passed_at_, now);
  due_ = now + std::min(period, std::exchange(last_period_, period));
  alive_at_ = now;
  sample_ = {};
}

void Heat::note_expected(Instant now) {
  alive_at_ = now;
  due_ = {};
}

void Heat::note_arrived(size_t pages, const PageSet& still_out, Instant now) {
  // The pages of a sample say nothing of the absence before.
  if (sampled_at_ <= last_.began || out_ > Sample::kPages) {
    last_.pages_back += pages;
    last_.last_return = now;
  }
  set_out(still_out.size(), now);
  sample_.note_still_out(still_out, now);
}

void Heat::note_singled_out(const PageSet& pages) {
  pages_.resize(kRegionPages);
  pages.for_each([&](size_t page) {
    PageHistory& history = pages_[page];
    history.returns = std::min(history.returns + 1, 3);
    history.evictions_spared = (1U << history.returns) - 1;
  });
}

void Heat::note_fault(size_t page, Instant now) {
  ++last_.faults;
  if (sample_.has(page)) {
    sample_.note_fault(now);
  }
}

float Heat::score_as_victim(const EvictionStats& stats, float page_out_cost, Instant now) {
  const auto back = static_cast<float>(last_.pages_back);
  const auto own_faults = static_cast<float>(std::min(last_.faults, last_.pages_back));
  float best = 0;
  // However long the evidence promises, it counts for no more than such evidence has lately kept.
  const auto consider = [&](Evidence evidence, float promised, float least_faults_per_page = 0) {
    const float seconds = promised / (1 + promised * stats.return_rate(evidence));
    const float faults =
        std::max((own_faults + stats.faults_per_page(evidence) * kPagesForOwnRecord) /
                     (back + kPagesForOwnRecord),
                 least_faults_per_page);
    const float score = seconds / (kCleanPageCost + page_out_cost + faults * kFaultCost);
    if (score > best) {
      best = score;
      best_evidence_ = evidence;
    }
  };
  const float idle = std::max(to_seconds<float>(now - alive_at_), 0.0F);
  if (now < due_) {
    const float period = std::min(to_seconds<float>(due_ - now), idle * kCoolingRate);
    consider(Evidence::kScanPeriod, period * jitter_, stats.faults_per_page(Evidence::kScanPeriod));
    return best;
  }
  consider(last_.began == Instant() ? Evidence::kNeverEvicted : Evidence::kIdle, idle * jitter_);
  consider(Evidence::kSample, sample_.payoff(now), sample_.has_faulted() ? 1 : 0);
  if (back > 0 && last_.began != Instant() && !last_.refilled) {
    // The pages that have come back are likelier to be hot than those that are still out.
    const float absence = std::min(outcome(now).page_seconds / back,
                                   to_seconds<float>(last_.last_return - last_.began));
    const float remaining = absence * absence / (absence + idle + 1e-6F);
    consider(Evidence::kLastAbsence, std::min(remaining, idle * kCoolingRate));
  }
  return best;
}

EvictionStats::Outcome Heat::outcome(Instant now) const {
  return {.page_seconds = static_cast<float>(exposure(now) - last_.exposure_before),
          .pages_back = static_cast<float>(last_.pages_back),
          .faults = static_cast<float>(std::min(last_.faults, last_.pages_back))};
}

uint64_t Heat::report(EvictionStats& stats, Instant now) {
  if (evicted_ > 0) {
    last_.clock = stats.clock();
  }
  const EvictionStats::Outcome so_far = outcome(now);
  if (last_.began != Instant() && stats.is_recent(last_.clock)) {
    stats.add(last_.evidence, so_far - reported_);
  }
  reported_ = so_far;
  return std::exchange(evicted_, 0);
}

Duration Heat::time_unobserved(Instant now) const {
  return now < due_ || is_being_sampled() ? 0s : now - std::max(sampled_at_, last_.began);
}

PageSet Heat::sample(const PageSet& resident, const PageSet& out, Instant now) {
  const PageSet pages = sample_.draw(resident, now.time_since_epoch() / 1us, now);
  set_out((out | pages).size(), now);
  sampled_at_ = now;
  return pages;
}

PageSet Heat::evict(const PageSet& resident, const PageSet& out, Instant now) {
  // If most of a region comes back page by page, no page in it is much hotter than another.
  if (last_.faults > kRegionPages / 2) {
    pages_ = std::vector<PageHistory>();
  }
  PageSet victims = resident;
  for (size_t page = 0; page < pages_.size(); ++page) {
    PageHistory& history = pages_[page];
    if (out.has(page)) {
      history = {};
    } else if (history.evictions_spared > 0) {
      --history.evictions_spared;
      victims.remove(page);
    }
  }
  set_out((out | victims).size(), now);
  sample_ = {};
  reported_ = {};
  page_ins.note_eviction();
  last_ = {
      .began = now, .exposure_before = exposure_, .clock = last_.clock, .evidence = best_evidence_};
  evicted_ += victims.size();
  note_expected(now);
  return victims;
}

}  // namespace spillway::pager
