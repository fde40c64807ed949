#include "base/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace spillway {

// A bucket's index is a tiny floating-point number: an exponent above kPrecisionBits of mantissa.
void Histogram::record(Duration duration) {
  const auto value = static_cast<uint64_t>(std::max<int64_t>(duration.count(), 0));
  const int shift = std::max(static_cast<int>(std::bit_width(value)) - kPrecisionBits - 1, 0);
  ++buckets_[(static_cast<uint64_t>(shift) << kPrecisionBits) + (value >> shift)];
  ++count_;
  total_ += duration;
  longest_ = std::max(longest_, duration);
}

Duration Histogram::quantile(double fraction) const {
  const auto wanted = static_cast<uint64_t>(std::ceil(fraction * static_cast<double>(count_)));
  uint64_t seen = 0;
  for (uint64_t i = 0; i < buckets_.size(); ++i) {
    seen += buckets_[i];
    if (seen >= wanted) {
      const uint64_t shift = std::max<uint64_t>(i >> kPrecisionBits, 1) - 1;
      const uint64_t upper = ((i - (shift << kPrecisionBits) + 1) << shift) - 1;
      return std::min(Duration(upper), longest_);
    }
  }
  return longest_;
}

}  // namespace spillway
