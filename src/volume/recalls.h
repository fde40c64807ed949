#pragma once

#include "volume/layout.h"

namespace spillway {

// Answers the donors that want slabs back. A member is released only when it holds no page, so its
// donor parks it. One that cannot is told which to drop first: a member is spare only if enough
// others have just confirmed that they hold theirs and are not recalled too. One of them may have
// crashed a moment ago, or be reclaiming at the same instant. Local disk confirms nothing.
class Recalls {
 public:
  Recalls(Context& context, Layout& layout) : context_(context), layout_(layout) {}

  void step(bool members_changed);

 private:
  void answer(Stripe& stripe, Member& recalled, Instant now);
  void tell(Member& recalled, RecallAnswer answer);

  Context& context_;
  Layout& layout_;
  Instant next_look_ = Instant::max();
};

}  // namespace spillway
