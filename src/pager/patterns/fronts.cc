#include "pager/patterns/fronts.h"

#include <algorithm>

#include "base/trial.h"

namespace spillway::pager {
namespace {

// Time is counted in faults. Random ones hit any marker sooner or later, but not soon.
const uint64_t kFrontPatience = TRIAL("fpatient") ? 64 : 16;
constexpr uint64_t kBurstPatience = 5;
// In pages sent for.
constexpr size_t kWeightOfFault = 8;
const size_t kEngulfingWeight = TRIAL("fquick") ? 56 : 96;

}  // namespace

Front* Fronts::note_fault(uintptr_t base) {
  ++faults_;
  auto* front = std::ranges::find_if(fronts_, [&](const Front& one) {
    return one.next == base && faults_ - one.last_fault <= kFrontPatience;
  });
  if (front == fronts_.end()) {
    return nullptr;
  }
  front->last_fault = faults_;
  return front;
}

bool Fronts::note_use(uintptr_t base, size_t pages, bool stream_ran_in) {
  auto* burst = std::ranges::find(bursts_, base, &Burst::base);
  if (burst == bursts_.end()) {
    burst = std::ranges::min_element(bursts_, {}, &Burst::last_fault);
  }
  if (burst->base != base || faults_ - burst->last_fault > kBurstPatience) {
    *burst = {.base = base, .weight = stream_ran_in ? kEngulfingWeight : 0};
  }
  burst->last_fault = faults_;
  const size_t before = burst->weight;
  burst->weight += kWeightOfFault + pages;
  return before < kEngulfingWeight && burst->weight >= kEngulfingWeight;
}

void Fronts::note_engulfed(uintptr_t base) {
  std::shift_right(engulfed_.begin(), engulfed_.end(), 1);
  engulfed_.front() = base;
}

Front& Fronts::begin(uintptr_t from, uintptr_t towards) {
  Front& oldest = *std::ranges::min_element(fronts_, {}, &Front::last_fault);
  return oldest = {from, towards, towards < from, faults_};
}

}  // namespace spillway::pager
