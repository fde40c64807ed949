#include "volume/urgent_writes.h"

#include "volume/disk_member.h"

namespace spillway {
namespace {

constexpr size_t kUrgentStripes = 4;
constexpr Duration kUrgentDiskRetry = 1s;
// With 25 volumes at it, a write to a disk of 1 GiB/s takes about a third of this.
constexpr Duration kUrgentWritePatience = 250ms;
constexpr Duration kPatienceWhileLagging = 30ms;
constexpr Duration kLaggingLasts = 2s;

}  // namespace

Stripe* UrgentWrites::pick() {
  layout_.set_lowest_open_tier(kAnyTier);
  Stripe* const on_donors = disk_is_lagging() ? layout_.pick_for_page_out(kOnDonors) : nullptr;
  return on_donors != nullptr ? on_donors : pick_on_disk();
}

bool UrgentWrites::is_overdue(Instant sent_at) {
  const Duration waited = context_.now() - sent_at;
  if (waited >= kUrgentWritePatience) {
    lagging_until_ = context_.now() + kLaggingLasts;
  }
  return disk_is_lagging() && waited >= kPatienceWhileLagging && layout_.room(kOnDonors) > 0;
}

Stripe* UrgentWrites::pick_on_disk() {
  std::vector<Stripe*> open;
  layout_.for_each_stripe([&](Stripe& stripe) {
    if (stripe.takes_urgent_writes && stripe.is_degraded()) {
      retry_at_ = context_.now() + kUrgentDiskRetry;
    }
    stripe.takes_urgent_writes &= stripe.offered_pages > 0 && !stripe.has_been_filled();
    if (stripe.takes_urgent_writes) {
      open.push_back(&stripe);
    }
  });
  if (Stripe* added = open.size() < kUrgentStripes ? add_stripe() : nullptr) {
    return added;
  }
  return open.empty() ? nullptr : open[turn_++ % open.size()];
}

Stripe* UrgentWrites::add_stripe() {
  if (context_.now() < retry_at_ || context_.stalled_disk_slabs > 0 || !layout_.can_add()) {
    return nullptr;
  }
  auto disk = DiskMember::allocate(context_);
  if (!disk) {
    retry_at_ = context_.now() + kUrgentDiskRetry;
    return nullptr;
  }
  Stripe::Members members;
  members.push_back(*std::move(disk));
  Stripe* const stripe = layout_.add({.data = 1, .spare = 0}, std::move(members));
  if (stripe == nullptr) {
    retry_at_ = context_.now() + kUrgentDiskRetry;
    return nullptr;
  }
  stripe->takes_urgent_writes = true;
  return stripe;
}

}  // namespace spillway
