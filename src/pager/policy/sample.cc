#include "pager/policy/sample.h"

#include <algorithm>
#include <cmath>

namespace spillway::pager {

PageSet Sample::draw(const PageSet& resident, size_t phase, Instant now) {
  *this = {};
  const size_t stride = std::max<size_t>(resident.size() / kPages, 1);
  resident.for_each([&](size_t page) {
    if (phase++ % (kRunPages * stride) < kRunPages) {
      out_.add(page);
    }
  });
  counted_at_ = now;
  return out_;
}

float Sample::quiet(Instant now) const {
  const float elapsed = to_seconds<float>(now - counted_at_);
  return quiet_ + static_cast<float>(out_.size()) * std::max(elapsed, 0.0F);
}

void Sample::note_fault(Instant now) {
  const float latest = quiet(now);
  between_faults_ = std::sqrt(between_faults_.value_or(latest) * latest);
  quiet_ = 0;
  counted_at_ = now;
}

void Sample::note_still_out(const PageSet& out, Instant now) {
  quiet_ = quiet(now);
  counted_at_ = now;
  out_ &= out;
}

float Sample::payoff(Instant now) const {
  return std::max(between_faults_.value_or(0), quiet(now));
}

}  // namespace spillway::pager
