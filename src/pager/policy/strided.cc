#include "pager/policy/strided.h"

#include <algorithm>
#include <utility>

namespace spillway::pager {
namespace {

constexpr intptr_t kShortestStep = 4 * kPageSize;  // Anything shorter is sequential.
constexpr intptr_t kLongestStep = 16 * kMiB;
constexpr unsigned kRepeatsForStride = 2;
constexpr unsigned kMostStrays = 8;
constexpr size_t kFirstStrideWindow = 8;
constexpr size_t kLargestStrideWindow = 128;
constexpr size_t kStepsPerMissingPage = 16;
constexpr Duration kStrideLifetime = 200ms;

// How many whole steps lead from one address to the other. Zero if none do.
intptr_t steps_between(uintptr_t from, uintptr_t to, intptr_t step) {
  const auto distance = static_cast<intptr_t>(to - from);
  return step != 0 && distance % step == 0 ? distance / step : 0;
}

}  // namespace

bool Strided::continue_stride(uintptr_t address, bool on_its_way, Instant now, PageView& view,
                              Fetch& fetch) {
  if (steps_between(stride_.position, address, stride_.step) <= 0) {
    stride_ = ++stride_.strays > kMostStrays ? Stride() : stride_;
    return false;
  }
  stride_.strays = 0;
  stride_.fitted_at = now;
  stride_.position = address;
  const auto reached = [&](uintptr_t place) {
    return place != 0 && steps_between(place, address, stride_.step) >= 0;
  };
  if (!on_its_way) {
    fetch.add(address);
  }
  if (reached(stride_.frontier)) {
    stride_.frontier = address + stride_.step;
  } else if (on_its_way && !reached(stride_.marker)) {
    return true;
  }
  fetch.end_part();
  send_window(view, fetch);
  return true;
}

void Strided::send_window(PageView& view, Fetch& fetch) {
  stride_.window = std::clamp(4 * stride_.window, kFirstStrideWindow, kLargestStrideWindow);
  stride_.marker = 0;
  fetch.backwards = stride_.step < 0;
  size_t wanted = stride_.window;
  size_t steps_left = stride_.window * kStepsPerMissingPage;
  for (uintptr_t& at = stride_.frontier;
       wanted > 0 && steps_left > 0 && kUserAddresses.contains(at);) {
    const uintptr_t base = region_of(at);
    const PageSet missing = view.missing(base);
    PageSet chosen;
    for (; wanted > 0 && steps_left > 0 && region_of(at) == base;
         at += stride_.step, --steps_left) {
      if (missing.has(index_in_region(at)) && stride_.marker == 0) {
        stride_.marker = at;
      } else if (missing.has(index_in_region(at))) {
        chosen.add(index_in_region(at));
        --wanted;
      }
    }
    if (!chosen.empty()) {
      fetch.parts.push_back({base, chosen});
      view.update_heat(base, [&](Heat& heat) { heat.note_singled_out(chosen); });
    }
  }
}

void Strided::note_stray(uintptr_t address) {
  const auto step = static_cast<intptr_t>(address - std::exchange(last_stray_, address));
  repeats_ = std::exchange(last_step_, step) == step ? repeats_ + 1 : 0;
  if (repeats_ >= kRepeatsForStride && std::abs(step) > kShortestStep &&
      std::abs(step) <= kLongestStep) {
    stride_ = {.position = address, .step = step, .frontier = address + step};
  }
}

PageSet Strided::being_walked(uintptr_t base, Instant now) const {
  PageSet pages;
  const intptr_t step = std::abs(stride_.step);
  if (step != 0 && now - stride_.fitted_at < kStrideLifetime) {
    const auto distance = static_cast<intptr_t>(stride_.position - base);
    for (uintptr_t offset = (distance % step + step) % step; offset < kRegionBytes;
         offset += step) {
      pages.add(offset / kPageSize);
    }
  }
  return pages;
}

}  // namespace spillway::pager
