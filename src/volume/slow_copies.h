#pragma once

#include "volume/stripe.h"

namespace spillway {

// How long a read of this member is likely to wait for its donor's disk. Zero if the member is in
// memory or on local disk, and if nothing has been read from that donor's disk lately.
Duration expected_disk_wait(const Member& member);

// Those of `among` whose donors, or the disks that they are parked on, are so slow that the rest of
// `among` would give any page of the stripe much sooner. None if all are about as slow: to ask more
// of them would only make them slower.
MemberMask slow_copies(const Stripe& stripe, MemberMask among);

}  // namespace spillway
