#include "volume/budget.h"

#include <algorithm>

#include "base/size.h"

namespace spillway {

uint64_t Budget::Share::allowance(Terms terms) const {
  if (!has_others()) {
    return terms.limit;
  }
  const std::lock_guard lock(budget_->mutex_);
  return allowance_under_lock(terms);
}

void Budget::Share::hold(uint64_t bytes) const {
  if (has_others()) {
    const std::lock_guard lock(budget_->mutex_);
    budget_->held_[number_] = bytes;
  }
}

bool Budget::Share::try_hold(uint64_t bytes, Terms terms) const {
  if (!has_others()) {
    return true;
  }
  const std::lock_guard lock(budget_->mutex_);
  if (bytes > allowance_under_lock(terms)) {
    return false;
  }
  budget_->held_[number_] = bytes;
  return true;
}

uint64_t Budget::Share::allowance_under_lock(Terms terms) const {
  const std::vector<uint64_t>& held = budget_->held_;
  const uint64_t kept = std::min(terms.unit, terms.limit / held.size());
  uint64_t left = terms.limit;
  for (size_t other = 0; other < held.size(); ++other) {
    left = minus_or_zero(left, other == number_ ? 0 : std::max(held[other], kept));
  }
  return left;
}

}  // namespace spillway
