#include "donor/fetcher.h"

#include <set>

#include "donor/custody.h"

namespace spillway {
namespace {

// Of one need or a greater, so that spare copies never keep a last copy waiting.
constexpr size_t kMaxRunningFetches = 8;
constexpr Duration kFetchReview = 250ms;

// Nothing has been written to it, and no other holder can have counted on it.
bool is_blank(const Slab& slab, const WritePolicy& writes) {
  return slab.takes_writes() && slab.written_end == 0 && !writes.holds_write_to(slab) &&
         !is_in_holders_custody(slab) && notes_of(slab).is_fetched == 0;
}

bool is_copy_for(const Slab& slab, const Charter& charter) {
  const std::optional<Charter> own = charter_of(slab);
  return own && own->is_for_same_stripe(charter) && own->terms.custody == charter.terms.custody &&
         (is_in_holders_custody(slab) || notes_of(slab).is_fetched != 0);
}

}  // namespace

std::optional<ParsedFetch> parse_fetch(Bytes body, SlabId slab, const Tenant* owner) {
  if (body.size() < sizeof(FetchOrder)) {
    return std::nullopt;
  }
  FetchOrder order = decode<FetchOrder>(body.first(sizeof(FetchOrder))).value();
  std::optional<Charter> charter = Charter::from(body.subspan(sizeof(FetchOrder)));
  if (!charter || (owner != nullptr && charter->volume() != owner->key)) {
    return std::nullopt;
  }
  if (owner != nullptr) {
    order.heir = charter->find(owner->token, slab);
    order.sender = kNoHost;
  }
  const auto is_other = [&](HostIndex host) {
    return host < charter->hosts.size() && host != order.heir;
  };
  const bool is_well_formed =
      order.heir < charter->hosts.size() && charter->hosts[order.heir].slab == slab &&
      is_other(order.source) && (is_other(order.witness) || order.witness == kNoHost) &&
      order.witness != order.source && order.need <= Need::kSpareCopy &&
      (owner != nullptr || (is_other(order.sender) && charter->terms.custody == Custody::kHolders));
  return is_well_formed ? std::optional(ParsedFetch{order, *std::move(charter)}) : std::nullopt;
}

Fetcher::Fetcher(Ledger& ledger, WritePolicy& writes, PeerLinks& links)
    : ledger_(ledger),
      writes_(writes),
      links_(links),
      change_timer_(ledger.env().clock.new_timer([this] {
        finish_ended();
        start_more();
      })),
      review_timer_(ledger.env().clock.new_timer([this] { review(); })) {}

void Fetcher::order(Tenant& tenant, const Charter& charter, const FetchOrder& order,
                    Fetch::Done done) {
  if (charter.terms.custody == Custody::kHolders && !ledger_.options().accepts_holders_custody) {
    return done(Outcome::kReadOnly, {});
  }
  const SlabId id = charter.hosts[order.heir].slab;
  if (const Slab* const slab = tenant.find(id); slab != nullptr && is_copy_for(*slab, charter)) {
    const auto running = std::ranges::find(fetches_, slab, &Fetch::slab);
    if (running != fetches_.end()) {
      (*running)->add_listener(std::move(done));
      if ((*running)->raise_need(order.need)) {
        fetches_.sort(
            [](const auto& one, const auto& other) { return one->need() < other->need(); });
        change_timer_->set_soon();
      }
      return;
    }
    return done(is_sound(*slab) && !slab->departure ? Outcome::kOk : Outcome::kReadOnly,
                notes_of(*slab).doubts);
  }
  if (const Outcome outcome = make_room(tenant, charter, order); outcome != Outcome::kOk) {
    return done(outcome, {});
  }
  const auto fetch = std::make_shared<Fetch>(ledger_, writes_, links_, *tenant.find(id), charter,
                                             order, [this] { change_timer_->set_soon(); });
  fetch->add_listener(std::move(done));
  fetches_.insert(std::ranges::upper_bound(fetches_, order.need, {}, &Fetch::need), fetch);
  change_timer_->set_soon();
  review_timer_->set_no_later_than(ledger_.env().clock.now() + kFetchReview);
}

Outcome Fetcher::make_room(Tenant& tenant, const Charter& charter, const FetchOrder& order) {
  const SlabId id = charter.hosts[order.heir].slab;
  const SlabHeader filling{.state = SlabState::kFilling,
                           .charter = charter.to_bytes(),
                           .notes = concatenate({bytes_of(CopyNotes{.is_fetched = 1})})};
  Slab* const slab = tenant.find(id);
  if (slab == nullptr) {
    const Outcome leased =
        ledger_.lease(tenant, id, {charter.terms.slab_size}, /*for_repair=*/true, filling);
    if (leased == Outcome::kOk) {
      tell_owner(*tenant.find(id));
    }
    return leased;
  }
  if (order.sender != kNoHost || slab->written_end != 0 || is_in_holders_custody(*slab)) {
    return Outcome::kReadOnly;
  }
  // A reclaim may have taken it since it was leased.
  if (!is_blank(*slab, writes_) || slab->standing != Standing::kLent || !ledger_.is_leasing() ||
      slab->size != charter.terms.slab_size) {
    ledger_.set_standing(*slab, Standing::kGone);
    ledger_.release(*slab);
    return Outcome::kNoRoom;
  }
  ledger_.change_header(*slab, [&](SlabHeader& header) { header = filling; });
  return Outcome::kOk;
}

void Fetcher::fail_all() {
  for (const auto& fetch : fetches_) {
    fetch->fail(Outcome::kNoRoom);
  }
  finish_ended();
}

void Fetcher::review() {
  // A source that keeps to a low rate is slow for each fetch, but not stalled.
  std::set<Address> sending;
  for (const auto& fetch : fetches_) {
    if (fetch->take_progress()) {
      sending.insert(fetch->source());
    }
  }
  for (const auto& fetch : fetches_) {
    fetch->review(kFetchReview, sending.contains(fetch->source()));
  }
  if (!fetches_.empty()) {
    review_timer_->set(ledger_.env().clock.now() + kFetchReview);
  }
}

void Fetcher::finish_ended() {
  // Or each of the waiting ones would take as long to find that out.
  std::set<Address> unreachable;
  for (const auto& fetch : fetches_) {
    if (fetch->is_source_unreachable()) {
      unreachable.insert(fetch->source());
    }
  }
  for (auto next = fetches_.begin(); next != fetches_.end();) {
    const std::shared_ptr<Fetch> fetch = *next;
    if (unreachable.contains(fetch->source())) {
      fetch->fail(Outcome::kNoSuchSlab);
    }
    if (fetch->has_ended()) {
      next = fetches_.erase(next);
      fetch->finish();
    } else {
      ++next;
    }
  }
}

void Fetcher::start_more() {
  size_t running = 0;
  for (auto next = fetches_.begin(); next != fetches_.end() && running < kMaxRunningFetches;
       ++next, ++running) {
    (*next)->start();
  }
}

}  // namespace spillway
