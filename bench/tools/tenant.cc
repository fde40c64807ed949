#include "tenant.h"

namespace spillway::bench {
namespace {

constexpr uint32_t kSweepBatchPages = 32;

}  // namespace

void Tenant::sweep(Access access) {
  CHECK(!sweep_);
  sweep_ = Sweep{access};
  ++counters_.sweeps_running;
  if (pages_.empty()) {
    continue_sweep();
  }
}

void Tenant::touch(Access access, uint32_t page) {
  if (pages_.empty() && versions_[page] != 0) {
    touched_at_ = monotonic_now();
    submit(access, page, 1);
  }
}

Duration Tenant::reading_for(Instant now) const {
  return touched_at_ && access_ == Access::kRead ? now - *touched_at_ : 0s;
}

void Tenant::continue_sweep() {
  const uint32_t first = sweep_->next_page;
  const uint32_t count = std::min<uint32_t>(versions_.size() - first, kSweepBatchPages);
  if (count == 0) {
    sweep_.reset();
    --counters_.sweeps_running;
    return;
  }
  sweep_->next_page += count;
  submit(sweep_->access, first, count);
}

void Tenant::submit(Access access, uint32_t first, uint32_t count) {
  access_ = access;
  data_.resize(count * kPageSize);
  for (uint32_t i = 0; i < count; ++i) {
    pages_.push_back(PageNumber{first + i});
    if (access == Access::kWrite) {
      ++versions_[first + i];
      stamp(pages_[i]).write(&data_[i * kPageSize]);
    }
  }
  PageStore& store = borrower_->store();
  const Urgency urgency = touched_at_ ? Urgency::kDemand : Urgency::kReadAhead;
  CHECK(access == Access::kWrite ? store.page_out(pages_, data_.data(), *this)
                                 : store.page_in(pages_, data_.data(), urgency, *this));
}

void Tenant::complete(PageMask lost) {
  const Instant now = monotonic_now();
  if (const std::optional<Instant> start = std::exchange(touched_at_, {})) {
    (access_ == Access::kRead ? counters_.reads : counters_.writes).push_back((now - *start) / 1us);
  } else if (access_ == Access::kWrite && pages_.front() == PageNumber{0}) {
    counters_.first_acknowledgements.push_back((now - sweep_->start) / 1us);
  }
  check(lost);
  pages_.clear();
  if (sweep_) {
    continue_sweep();
  }
}

void Tenant::check(PageMask lost) {
  for (size_t i = 0; i < pages_.size(); ++i) {
    if ((lost >> i & 1) != 0) {
      ++counters_.lost_pages;
    } else if (access_ == Access::kRead && !stamp(pages_[i]).matches(&data_[i * kPageSize])) {
      ++counters_.wrong_pages;
    }
  }
}

}  // namespace spillway::bench
