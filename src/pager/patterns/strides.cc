#include "pager/patterns/strides.h"

#include <algorithm>
#include <utility>

namespace spillway::pager {
namespace {

constexpr intptr_t kShortestStep = 4 * kPageSize;  // Anything shorter is a stream.
constexpr intptr_t kLongestStep = 16 * kMiB;
constexpr unsigned kRepeatsForStride = 2;
constexpr unsigned kMostStrays = 8;
constexpr size_t kFirstStrideWindow = 8;
constexpr size_t kLargestWindow = 128;
constexpr Duration kStrideLifetime = 200ms;

// How many whole steps lead from one address to the other. Zero if none do.
intptr_t steps_between(uintptr_t from, uintptr_t to, intptr_t step) {
  const auto distance = static_cast<intptr_t>(to - from);
  return step != 0 && distance % step == 0 ? distance / step : 0;
}

}  // namespace

Strides::Advice Strides::note_fault(pid_t thread, uintptr_t address, bool on_its_way, Instant now) {
  Walker& walker = walker_of(thread);
  Stride& stride = walker.stride;
  if (steps_between(stride.position, address, stride.step) <= 0) {
    stride = ++walker.strays > kMostStrays ? Stride() : stride;
    return {};
  }
  walker.strays = 0;
  walker.fitted_at = now;
  stride.position = address;
  const auto reached = [&](uintptr_t place) {
    return place != 0 && steps_between(place, address, stride.step) >= 0;
  };
  if (reached(stride.frontier)) {
    stride.frontier = address + stride.step;
  } else if (on_its_way && !reached(stride.marker)) {
    return {&stride, false};
  }
  stride.window = std::clamp(4 * stride.window, kFirstStrideWindow, kLargestWindow);
  return {&stride, true};
}

void Strides::note_alone(pid_t thread, uintptr_t address) {
  Walker& walker = walker_of(thread);
  const auto step = static_cast<intptr_t>(address - std::exchange(walker.last_alone, address));
  walker.repeats = std::exchange(walker.last_step, step) == step ? walker.repeats + 1 : 0;
  if (walker.repeats >= kRepeatsForStride && std::abs(step) > kShortestStep &&
      std::abs(step) <= kLongestStep) {
    walker.stride = {.position = address, .step = step, .frontier = address + step};
    walker.strays = 0;
  }
}

PageSet Strides::being_walked(uintptr_t base, Instant now) const {
  PageSet pages;
  for (const Walker& walker : walkers_) {
    const intptr_t step = std::abs(walker.stride.step);
    if (step == 0 || now - walker.fitted_at > kStrideLifetime) {
      continue;
    }
    const auto distance = static_cast<intptr_t>(walker.stride.position - base);
    for (uintptr_t offset = (distance % step + step) % step; offset < kRegionBytes;
         offset += step) {
      pages.add(offset / kPageSize);
    }
  }
  return pages;
}

}  // namespace spillway::pager
