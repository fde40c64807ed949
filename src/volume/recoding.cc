#include "volume/recoding.h"

#include <algorithm>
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

Stripe* Recoding::find_pledge() const {
  Stripe* emptiest = nullptr;
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (stripe.shape().is_coded() && stripe.is_degraded() && stripe.unreadable_pages() == 0 &&
        stripe.live_pages() <= stripe.rows() &&
        (emptiest == nullptr || stripe.live_pages() < emptiest->live_pages())) {
      emptiest = &stripe;
    }
  });
  return layout_.pledge() != nullptr ? layout_.pledge() : emptiest;
}

void Recoding::keep_last_slabs(const std::vector<Offer*>& offers) const {
  const bool keeps = keeps_last_slabs();
  const Stripe* const pledge = find_pledge();
  for (Offer* offer : offers) {
    const auto is_there = [offer](const Member& one) {
      return one.link() == offer->link.get() && one.standing == Standing::kLent;
    };
    offer->is_kept_for_code = keeps && offer->is_last_slab() &&
                              (pledge == nullptr || pledge->members_where(is_there) == 0);
  }
}

void Recoding::note(const Plan& plan) {
  if (!plan.shape.is_coded() && std::ranges::any_of(plan.donors, &Offer::is_last_slab) &&
      keeps_last_slabs()) {
    layout_.set_pledge(find_pledge());
  }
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
