#include "pager/patterns/spans.h"

#include <algorithm>
#include <utility>

namespace spillway::pager {
namespace {

constexpr size_t kLongest = 16;
constexpr unsigned kChoicesPerHalf = 8;
constexpr unsigned kTrialsPerVerdict = 32;

// The share of overruns above which twice this length would do better.
float break_even(size_t length) {
  return std::min(0.1F + static_cast<float>(length) / 16, 0.5F);
}

}  // namespace

void Spans::note_fault(uintptr_t page) {
  if (auto* trial = std::ranges::find(trials_, page, &Trial::end); trial != trials_.end()) {
    ++trial->of->hits;
    *trial = {};
  }
}

size_t Spans::choose(uintptr_t page, size_t out) {
  adapt();
  const bool half = ++choices_ % kChoicesPerHalf == 0 && length_ > 1;
  const size_t length = half ? length_ / 2 : length_;
  if (out > length) {
    Overruns& overruns = half ? at_half_ : at_length_;
    ++overruns.trials;
    trials_[choices_ % trials_.size()] = {page + length * kPageSize, &overruns};
  }
  return std::min(length, out);
}

void Spans::adapt() {
  const auto too_short = [](Overruns overruns, size_t length) {
    return static_cast<float>(overruns.hits) >
           break_even(length) * static_cast<float>(overruns.trials);
  };
  const size_t before = length_;
  if (at_length_.trials >= kTrialsPerVerdict && too_short(std::exchange(at_length_, {}), length_)) {
    length_ = std::min(2 * length_, kLongest);
  } else if (at_half_.trials >= kTrialsPerVerdict &&
             !too_short(std::exchange(at_half_, {}), length_ / 2)) {
    length_ /= 2;
  }
  if (length_ != before) {
    at_length_ = at_half_ = {};
    trials_ = {};
  }
}

}  // namespace spillway::pager
