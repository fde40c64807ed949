#pragma once

#include "volume/layout.h"

namespace spillway {

// Finds room on local disk for page-outs that cannot wait for donors: see Hurry. A disk
// is at its fastest with several large writes under way, and one slab takes one write at a time. So
// the writes take turns among a few new stripes, and never go into the holes of older ones.
class UrgentWrites {
 public:
  static constexpr Tier kOnDonors = Tier::kSaved;  // The worst tier without local disk.

  UrgentWrites(Context& context, Layout& layout) : context_(context), layout_(layout) {}

  // Where to write up to a batch next. That is on donors if the disk is lagging and they have room.
  // Null if the disk has no room, or has just failed.
  Stripe* pick();

  // Call it for each write to the disk that is still under way. True if it should be sent to
  // donors.
  bool is_overdue(Instant sent_at);
  // Whether such a write has lately taken far longer than a sound disk does.
  bool disk_is_lagging() const { return context_.now() < lagging_until_; }

 private:
  Stripe* pick_on_disk();
  Stripe* add_stripe();

  Context& context_;
  Layout& layout_;
  size_t turn_ = 0;
  Instant retry_at_{};
  Instant lagging_until_{};
};

}  // namespace spillway
