#include "donor/stamper.h"

#include <algorithm>

namespace spillway {
namespace {

// A stamp costs the disk a write. A kill costs the next donor the saves of about this long.
constexpr Duration kStampDelay = 1s;
constexpr Duration kLateStamp = 250ms;
// More than there are saves under way, since each of those may call for one.
constexpr size_t kMaxLateStampsUnderWay = 64;

// Without a record nobody will compare the stamp, but gathered pages must still be found.
bool wants_stamp(const Slab& slab) {
  return slab.disk && (slab.record || slab.disk->is_gathering()) &&
         (slab.proof.changed & ~slab.dirty) != 0;
}

}  // namespace

Stamper::Stamper(Clock& clock, std::function<void(Slab&)> write_record, Ended ended)
    : clock_(clock),
      write_record_(std::move(write_record)),
      ended_(std::move(ended)),
      timer_(clock.new_timer([this] { start_what_is_due(); })) {}

void Stamper::note_change(Slab& slab, BlockMask blocks) {
  if (slab.changed_since_stamping) {
    *slab.changed_since_stamping |= blocks;
  }
  if ((blocks & ~slab.proof.changed) != 0) {
    slab.proof.changed |= blocks;
    write_record_(slab);
  }
}

void Stamper::note_save(Slab& slab) {
  if (!slab.stamp_due_at && wants_stamp(slab)) {
    slab.stamp_due_at = clock_.now() + kStampDelay;
    queue_.push_back(&slab);
    timer_->set_no_later_than(is_hurried_ ? clock_.now() : *slab.stamp_due_at);
  }
}

// One at a time, so that stamps take little of a busy disk, unless they fall behind.
void Stamper::start_what_is_due() {
  while (!queue_.empty()) {
    Slab& slab = *queue_.front();
    const bool is_late = slab.stamp_due_at < clock_.now() - kLateStamp;
    if (!is_hurried_ && under_way_ >= (is_late ? kMaxLateStampsUnderWay : 1)) {
      return;
    }
    if (!is_hurried_ && slab.stamp_due_at > clock_.now()) {
      return timer_->set(slab.stamp_due_at.value_or(Instant()));
    }
    queue_.pop_front();
    slab.stamp_due_at.reset();
    // One that is being saved or stamped joins the queue again when that ends.
    if (wants_stamp(slab) && slab.saving_bytes == 0 && !slab.changed_since_stamping) {
      stamp(slab);
    }
  }
}

DiskStamp Stamper::new_stamp(const Slab& slab) const {
  return {slab.proof.next_stamp.takeovers, slab.proof.next_stamp.count + 1, author_};
}

void Stamper::stamp(Slab& slab) {
  CHECK(slab.saving_bytes == 0 && !slab.changed_since_stamping);
  slab.proof.next_stamp = new_stamp(slab);
  write_record_(slab);
  slab.changed_since_stamping = slab.dirty;
  ++under_way_;
  slab.disk->stamp(slab.proof.next_stamp,
                   [this, &slab](const Status& stamped) { end(slab, stamped); });
}

void Stamper::end(Slab& slab, const Status& stamped) {
  --under_way_;
  const BlockMask changed = std::exchange(slab.changed_since_stamping, std::nullopt).value_or(0);
  if (stamped) {
    slab.proof = {slab.proof.next_stamp, slab.proof.next_stamp, changed};
    slab.was_unsaved = slab.unsaved_bytes != 0;
    write_record_(slab);
  }
  if (stamped || !is_hurried_) {
    note_save(slab);
  }
  timer_->set_soon();
  ended_(slab, stamped);
}

void Stamper::forget(Slab& slab) {
  if (std::exchange(slab.stamp_due_at, std::nullopt)) {
    queue_.erase(std::ranges::find(queue_, &slab));
  }
  if (std::exchange(slab.changed_since_stamping, std::nullopt)) {
    --under_way_;
    timer_->set_soon();
  }
}

void Stamper::hurry() {
  is_hurried_ = true;
  start_what_is_due();
}

}  // namespace spillway
