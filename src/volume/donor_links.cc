#include "volume/donor_links.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr Duration kFirstVisitAfter = 8s;
constexpr Duration kLongestTimeBetweenVisits = 5min;
constexpr Duration kRememberFormerDonors = 7 * 24h;
constexpr Duration kPlaceSearchInterval = 2s;
constexpr size_t kHostsAtOnce = 4;  // Of those that have been heard, and as many of the others.

}  // namespace

void DonorLinks::restore(const Address& address, const DonorRecord& donor) {
  context_.racks.note_rack(address, donor.site);
  donor.is_former ? plan_visits(address) : open(address)->restore(donor);
}

void DonorLinks::note_departure(const DonorLink& link) {
  DonorRecord donor = link.record();
  donor.is_former = true;
  std::ignore = context_.state.save_donor(link.address(), donor);  // Or a revival calls it at once.
  plan_visits(link.address());
}

void DonorLinks::forget(const Address& donor) {
  if (const auto link = links_.find(donor);
      link == links_.end() || !link->second->may_hold_slabs()) {
    context_.state.remove_donor(donor);
  }
}

void DonorLinks::plan_visits(const Address& donor) {
  const Instant now = context_.now();
  former_donors_[donor] = {now, now + kFirstVisitAfter};
  next_visit_ = std::min(next_visit_, now + kFirstVisitAfter);
  context_.wake_by(next_visit_);
}

void DonorLinks::revisit_former_donors() {
  if (const Instant now = context_.now(); now >= next_visit_) {
    std::erase_if(former_donors_, [this, now](const auto& entry) {
      const bool is_long_gone = now - entry.second.left_at > kRememberFormerDonors;
      if (is_long_gone) {
        forget(entry.first);
      }
      return is_long_gone;
    });
    next_visit_ = Instant::max();
    for (auto& [address, former] : former_donors_) {
      if (now >= former.next_visit) {
        former.next_visit = now + std::min(now - former.left_at, kLongestTimeBetweenVisits);
        if (std::ranges::count(*context_.options.candidates, address, &Candidate::address) > 0) {
          open(address);
        }
      }
      next_visit_ = std::min(next_visit_, former.next_visit);
    }
  }
  context_.wake_by(next_visit_);
}

// One that has been heard is called too, since a host can be given another rack or zone.
void DonorLinks::look_for_other_places() {
  const Racks& racks = context_.racks;
  if (!(racks.lacks_other_zones() || racks.count() < racks.protection().width()) ||
      context_.now() < next_search_) {
    return;
  }
  next_search_ = context_.now() + kPlaceSearchInterval;
  const std::vector<Candidate>& list = *context_.options.candidates;
  const size_t first = list.empty() ? 0 : context_.env.random.below(list.size());
  size_t unheard = 0;
  size_t heard = 0;
  for (size_t i = 0; i < list.size(); ++i) {
    const Address& address = list[(first + i) % list.size()].address;
    if (links_.contains(address) || racks.is_own(address)) {
      continue;
    }
    if ((racks.knows_zone_of(address) ? heard : unheard)++ < kHostsAtOnce) {
      open(address);
    }
  }
}

}  // namespace spillway
