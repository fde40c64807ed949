#include "donor/succession.h"

#include "base/bits.h"

namespace spillway {
namespace {

constexpr Duration kOrderAgainAfter = 20ms;
constexpr unsigned kMaxOrders = 256;

}  // namespace

size_t StripeView::other_holders() const {
  return fitness.size() - std::ranges::count(fitness, Fitness::kNone) -
         (fitness[own] == Fitness::kNone ? 0 : 1);
}

Succession::Succession(PeerLinks& links, Clock& clock, std::shared_ptr<StripeView> view,
                       Duration silence, std::function<void(HostIndex)> on_whole)
    : links_(links),
      clock_(clock),
      view_(std::move(view)),
      silence_(silence),
      on_whole_(std::move(on_whole)),
      heir_(view_->own),
      timer_(clock.new_timer([this] { order(); })) {
  move_to_next_heir();
  timer_->set_soon();
}

void Succession::move_to_next_heir() {
  const std::vector<CharterHost>& hosts = view_->charter.hosts;
  do {
    heir_ = (heir_ + 1) % hosts.size();
  } while (
      hosts[heir_].seat != hosts[view_->own].seat ||
      (heir_ != view_->own && view_->is_last_copy_left && view_->fitness[heir_] != Fitness::kNone));
  has_ended_ = heir_ == view_->own;
}

// Ties go to the leaver, since even a doubtful copy of its own slab says yes to it.
HostIndex Succession::fittest_but(HostIndex excluded) const {
  const size_t count = view_->charter.hosts.size();
  HostIndex best = kNoHost;
  for (size_t step = 0; step < count; ++step) {
    const HostIndex host = (view_->own + step) % count;
    const Fitness to_beat = best == kNoHost ? Fitness::kNone : view_->fitness[best];
    if (host != excluded && host != heir_ && (failed_sources_ & bit(host)) == 0 &&
        view_->fitness[host] > to_beat) {
      best = host;
    }
  }
  return best;
}

void Succession::order() {
  const HostIndex source = fittest_but(kNoHost);
  has_ended_ |= source == kNoHost || ++orders_ > kMaxOrders;
  if (has_ended_) {
    return;
  }
  const bool is_waiting = std::ranges::count(view_->fitness, Fitness::kLeaving) > 0;
  const FetchOrder order{
      .source = source,
      .witness = fittest_but(source),
      .need = view_->is_last_copy_left ? Need::kLastCopy
              : is_waiting             ? Need::kSecondYes
                                       : Need::kSpareCopy,
      .sender = view_->own,
      .heir = heir_,
      .silent_seconds = static_cast<uint8_t>(std::min<int64_t>(silence_ / 1s, UINT8_MAX))};
  const CharterHost& heir = view_->charter.hosts[heir_];
  links_.send(heir.address, {{.kind = Kind::kFetch, .slab = heir.slab},
                             concatenate({bytes_of(order), view_->charter.to_bytes()}),
                             [weak = weak_from_this(), source](Outcome outcome, Bytes /*doubts*/) {
                               if (const auto succession = weak.lock()) {
                                 succession->hear(outcome, source);
                               }
                             }});
}

void Succession::hear(Outcome outcome, HostIndex source) {
  if (outcome == Outcome::kOk) {
    has_ended_ = true;
    return on_whole_(heir_);
  }
  failed_sources_ |= outcome == Outcome::kNoSuchSlab ? bit(source) : 0;
  // An heir that can reach no source may itself be at fault.
  if (outcome != Outcome::kOutdated &&
      (outcome != Outcome::kNoSuchSlab || fittest_but(kNoHost) == kNoHost)) {
    failed_sources_ = 0;
    move_to_next_heir();
  }
  timer_->set(clock_.now() + (outcome == Outcome::kOutdated ? kOrderAgainAfter : 0s));
}

}  // namespace spillway
