#include "volume/vacancies.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/bits.h"

namespace spillway {
namespace {

// The emptiest. Each pair is looked at, five times a second.
constexpr size_t kMostCandidatesForMerging = 128;

std::vector<const DonorLink*> holders_of(const Stripe& stripe) {
  std::vector<const DonorLink*> holders(stripe.shape().width());
  for (unsigned i = 0; i < holders.size(); ++i) {
    holders[i] = stripe.member(i).link();
  }
  return holders;
}

// In the former holder's rack and zone, or in ones that then have at most `most_together` members.
bool can_stand_in(const DonorLink& donor, unsigned vacancy,
                  const std::vector<const DonorLink*>& holders, Protection shape,
                  unsigned most_together = 1) {
  const Site& site = donor.site();
  const Site& former = holders[vacancy]->site();
  unsigned in_its_rack = 1;
  unsigned in_its_zone = 1;
  for (unsigned i = 0; i < holders.size(); ++i) {
    if (holders[i] == nullptr || i == vacancy) {
      continue;
    }
    if (site.host == holders[i]->site().host) {
      return false;
    }
    in_its_rack += site.rack == holders[i]->site().rack ? 1 : 0;
    in_its_zone += donor.shares_a_zone_with(*holders[i], shape, Racks::Outside::kKnown) ? 1 : 0;
  }
  return (site.rack == former.rack || in_its_rack <= most_together) &&
         (site.zone == former.zone || in_its_zone <= most_together);
}

// Whether to go there would take this member out of a rack or a zone that it shares.
bool would_part(const Stripe& stripe, unsigned member, const Site& site) {
  const DonorLink& holder = *stripe.member(member).link();
  const MemberMask in_its_zone = stripe.members_where([&](const Member& one) {
    return one.link() != nullptr &&
           holder.shares_a_zone_with(*one.link(), stripe.shape(), Racks::Outside::kKnown);
  });
  return (site.rack != holder.site().rack &&
          std::popcount(stripe.members_in(holder.site().rack)) > 1) ||
         (site.zone != holder.site().zone && std::popcount(in_its_zone) > 1);
}

bool is_away(const Member& member) {
  return member.link() != nullptr && (member.is_gone() || member.reach() >= Reach::kSilent);
}

// The StripeChecker mends those that are lent and may be stale.
bool cannot_serve_again(const Member& member) {
  return member.standing >= Standing::kRecalled || (member.damaged && !member.may_be_stale);
}

bool has_a_donor_to_offer(const Stripe& source, const Stripe& target) {
  const auto is_new = [&](const Member& one) {
    const auto is_there = [&](const Member& other) {
      return !other.is_gone() && other.link() == one.link();
    };
    return !one.is_gone() && target.members_where(is_there) == 0;
  };
  return source.members_where(is_new) != 0;
}

}  // namespace

std::optional<Vacancies> VacancySearch::for_repair() const {
  const std::vector<Offer*> offers = survey_.usable();
  std::optional<Vacancies> found;
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (!found && !offers.empty()) {
      found = match(stripe, stripe.members_where(is_away), offers, max_bytes_, Crowding::kIfNeeded);
    }
  });
  found = found ? found : find_one(cannot_serve_again);
  return found ? found : find_one_exposed();
}

// Each such step adds a rack or a zone to the stripe, and takes none away.
std::optional<Vacancies> VacancySearch::find_one_exposed() const {
  const std::vector<Offer*> offers = survey_.usable();
  std::optional<Vacancies> found;
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (found || offers.empty() || !stripe.exposed) {
      return;
    }
    for (const unsigned i : SetBits(stripe.members_where(std::mem_fn(&Member::link)))) {
      std::vector<Offer*> elsewhere = offers;
      std::erase_if(elsewhere,
                    [&](const Offer* one) { return !would_part(stripe, i, one->link->site()); });
      found = found ? found : match(stripe, bit(i), elsewhere, max_bytes_);
    }
  });
  return found;
}

std::optional<Vacancies> VacancySearch::for_drain() const {
  return find_one([](const Member& one) { return one.standing == Standing::kLeaving; });
}

// If its own donor has room, it can be unparked, unless that now lends slabs of another size.
std::optional<Vacancies> VacancySearch::find_one(bool (*test)(const Member&)) const {
  const std::vector<Offer*> offers = survey_.usable();
  std::optional<Vacancies> found;
  layout_.for_each_stripe([&](Stripe& stripe) {
    for (const unsigned i : SetBits(found || offers.empty() ? 0 : stripe.members_where(test))) {
      const DonorLink* const own = stripe.member(i).link();
      std::vector<Offer*> others = offers;
      std::erase_if(others, [&](const Offer* one) {
        return one->link.get() == own && one->load.slab_size == stripe.member(i).size();
      });
      const MemberMask trusted = stripe.members_where(std::not_fn(&Member::damaged)) & ~bit(i);
      if (!found && own != nullptr && stripe.is_enough(trusted)) {
        found = match(stripe, bit(i), others, max_bytes_, Crowding::kIfNeeded);
      }
    }
  });
  return found;
}

std::optional<Vacancies> VacancySearch::for_recoding() const {
  const Protection shape = context_.options.protection;
  std::vector<Offer*> offers = survey_.usable();
  uint64_t free_slabs = 0;
  for (const Offer* offer : offers) {
    free_slabs += offer->load.room / offer->load.slab_size;
  }
  if (!shape.is_coded() || offers.size() >= shape.width() || free_slabs < shape.width()) {
    return std::nullopt;
  }
  std::set<const DonorLink*> full;
  layout_.for_each_stripe([&](const Stripe& stripe) {
    for (const unsigned i : SetBits(copies_on_full_donors(stripe))) {
      full.insert(stripe.member(i).link());
    }
  });
  if (offers.size() + full.size() < shape.width()) {
    return std::nullopt;
  }
  std::erase_if(offers, std::mem_fn(&Offer::is_last_slab));
  std::optional<Vacancies> found;
  layout_.for_each_stripe([&](Stripe& stripe) {
    for (const unsigned i : SetBits(found ? 0 : copies_on_full_donors(stripe))) {
      found = found ? found : match(stripe, bit(i), offers, max_bytes_);
    }
  });
  return found;
}

std::optional<Vacancies> VacancySearch::for_spreading(uint64_t max_growth) const {
  std::optional<Vacancies> found;
  layout_.for_each_stripe([&](Stripe& stripe) {
    for (const unsigned i : SetBits(found ? 0 : members_to_spread(stripe))) {
      found = found ? found
                    : match(stripe, bit(i), offers_to_spread(stripe, i),
                            stripe.member(i).size() + max_growth);
    }
  });
  return found && layout_.leased_bytes_to_replace(kAnyGrade) == 0 ? found : std::nullopt;
}

MemberMask VacancySearch::members_to_spread(const Stripe& stripe) const {
  if (stripe.live_pages() == 0 || !context_.racks.are_one_for_each() ||
      !stripe.has_all_spares_in_one_rack()) {
    return 0;
  }
  return stripe.members_that_share_a_rack();
}

std::vector<Offer*> VacancySearch::offers_to_spread(const Stripe& stripe, unsigned member) const {
  const std::vector<const DonorLink*> holders = holders_of(stripe);
  std::vector<Offer*> offers = survey_.usable();
  std::erase_if(offers, [&](const Offer* one) {
    const bool is_kept_for_code = stripe.grade() == Grade::kUncoded && one->is_last_slab();
    return is_kept_for_code || stripe.members_in(one->link->site().rack) != 0 ||
           !is_large_enough(*one, stripe) ||
           !can_stand_in(*one->link, member, holders, stripe.shape());
  });
  return offers;
}

bool VacancySearch::is_large_enough(const Offer& offer, const Stripe& stripe) const {
  return offer.load.slab_size >= stripe.rows() * context_.options.page_size;
}

Layout::Merger VacancySearch::for_merging() const {
  std::vector<Stripe*> bereft;
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (stripe.members_gone_for_good() != 0 && stripe.is_enough(stripe.members_left()) &&
        stripe.live_pages() > 0 && stripe.unreadable_pages() == 0) {
      bereft.push_back(&stripe);
    }
  });
  std::ranges::stable_sort(bereft, {}, &Stripe::live_pages);
  bereft.resize(std::min(bereft.size(), kMostCandidatesForMerging));
  for (Stripe* source : bereft) {
    for (Stripe* target : bereft) {
      if (source->live_pages() <= target->free_pages() && target->can_take_in(*source) &&
          has_a_donor_to_offer(*source, *target)) {
        return {source, target};
      }
    }
  }
  return {};
}

MemberMask VacancySearch::copies_on_full_donors(const Stripe& stripe) const {
  if (stripe.shape().is_coded() || !stripe.is_sound()) {
    return 0;
  }
  return stripe.members_where([this](const Member& one) {
    return one.link() != nullptr && survey_.has_ruled_out(one.link()->address());
  });
}

std::optional<Vacancies> VacancySearch::match(Stripe& stripe, MemberMask members,
                                              const std::vector<Offer*>& offers, uint64_t max_bytes,
                                              Crowding crowding) const {
  const MemberMask others = low_bits(stripe.shape().width()) & ~members;
  const MemberMask answering =
      stripe.members_where([](const Member& one) { return !one.is_gone() && one.can_ask(); });
  if (members == 0 || (others & ~answering) != 0 || !stripe.is_enough(others) ||
      stripe.live_pages() == 0 || stripe.unreadable_pages() != 0 ||
      context_.now() < stripe.check_after) {
    return std::nullopt;
  }
  Vacancies found{&stripe, members};
  std::vector<const DonorLink*> holders = holders_of(stripe);
  const unsigned most_together = crowding == Crowding::kIfNeeded ? stripe.shape().spare : 1;
  for (const unsigned i : SetBits(found.members)) {
    auto fitting = offers | std::views::filter([&](const Offer* one) {
                     return is_large_enough(*one, stripe) &&
                            one->load.slab_size <= std::max(max_bytes, stripe.member(i).size()) &&
                            can_stand_in(*one->link, i, holders, stripe.shape(), most_together);
                   });
    const auto offer = std::ranges::min_element(fitting, {}, [&](const Offer* one) {
      return std::pair(!can_stand_in(*one->link, i, holders, stripe.shape()), one->load.slab_size);
    });
    if (offer == fitting.end()) {
      return std::nullopt;
    }
    found.donors.push_back(*offer);
    holders[i] = (*offer)->link.get();
    max_bytes = minus_or_zero(max_bytes, (*offer)->load.slab_size);
  }
  return found;
}

}  // namespace spillway
