#include "volume/donor_links.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr Duration kFirstVisitAfter = 8s;
constexpr Duration kLongestTimeBetweenVisits = 5min;
constexpr Duration kRememberFormerDonors = 7 * 24h;

}  // namespace

void DonorLinks::note_departure(const Address& donor) {
  const Instant now = context_.now();
  former_donors_[donor] = {now, now + kFirstVisitAfter};
  next_visit_ = std::min(next_visit_, now + kFirstVisitAfter);
  context_.wake_by(next_visit_);
}

void DonorLinks::revisit_former_donors() {
  if (const Instant now = context_.now(); now >= next_visit_) {
    std::erase_if(former_donors_, [now](const auto& entry) {
      return now - entry.second.left_at > kRememberFormerDonors;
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

}  // namespace spillway
