#include "volume/recoding.h"

#include <bit>

namespace spillway {

bool Recoding::keeps_last_slabs() const {
  bool has_code = has_had_code_;
  bool is_endangered = false;
  layout_.for_each_stripe([&](const Stripe& stripe) {
    has_code |= stripe.shape().is_coded();
    is_endangered |= stripe.live_pages() > 0 && stripe.is_degraded() && stripe.margin() <= 0;
  });
  return has_code && !is_endangered;
}

void Recoding::note(const Plan& plan) {
  has_had_code_ |= plan.shape.is_coded();
  for (const Offer* offer : plan.donors) {
    offer->link->gave_last_slab_to_code = plan.shape.is_coded() && offer->is_last_slab();
  }
}

bool Recoding::is_under_way() const {
  bool any = false;
  layout_.for_each_stripe([&](const Stripe& stripe) { any = any || gain_from(stripe) > 0; });
  return any;
}

int Recoding::gain_from(const Stripe& stripe) {
  if (stripe.shape().is_coded() || stripe.grade() > Grade::kUncoded || !stripe.is_sound() ||
      stripe.live_pages() == 0 || stripe.unreadable_pages() != 0) {
    return 0;
  }
  return std::popcount(stripe.members_where(
      [](const Member& one) { return one.link() && one.link()->gave_last_slab_to_code; }));
}

}  // namespace spillway
