#include "donor/leaver.h"

#include <bitset>

#include "base/bits.h"
#include "donor/custody.h"

namespace spillway {
namespace {

constexpr Duration kLeavingStep = 20ms;
// How long a holder has to answer, and how long if it is busy with the questions before.
constexpr Duration kTimeForYes = 100ms;
constexpr Duration kLongestTimeForYes = 600ms;
// A holder that has said no may have dropped its ticket since, and an heir may have become whole.
constexpr Duration kAskAgainAfter = 100ms;
// If the hints have led to fewer than two holders by then, every host in the charter is asked.
constexpr Duration kAskEveryoneAfter = 250ms;
// A ticket makes its slab refuse others, so it is not kept for long without need.
constexpr Duration kLongestSurplusDeparture = 10s;
// Each costs a handshake, which page-ins wait for.
constexpr size_t kMaxLinksMadeAtOnce = 32;

// The same at every holder. The stripe's id decides ties, so that no host wins them all.
std::pair<uint64_t, uint64_t> rank_of(uint64_t ticket, const Charter& charter, HostIndex host) {
  return {ticket, host ^ (static_cast<uint64_t>(charter.terms.stripe) % kMaxCharterHosts)};
}

bool will_outlast(const Slab& slab, const Question& question) {
  if (!slab.departure) {
    return true;
  }
  const StripeView& view = *slab.departure->view;
  const HostIndex asker =
      view.charter.find(question.claim.sender.token, question.claim.sender.slab);
  return rank_of(slab.departure->ticket, view.charter, view.own) >
         rank_of(question.ticket, view.charter, asker);
}

bool may_be_counted_on(const Slab& slab, const CharterHost& asker) {
  return is_sound(slab) && (is_trusted(slab) || slab.header.voucher == asker.token);
}

}  // namespace

size_t Departure::racks_staying() const {
  std::bitset<256> racks;
  for (const unsigned host : SetBits(yes)) {
    racks.set(view->charter.hosts[host].rack);
  }
  return racks.count();
}

Leaver::Leaver(Ledger& ledger, PeerLinks& links)
    : ledger_(ledger),
      clock_(ledger.env().clock),
      links_(links),
      timer_(clock_.new_timer([this] { step(); })) {}

// One that has lost its clock does not know whom it has promised to outlast.
bool Leaver::may_leave(const Slab& slab) {
  return is_in_holders_custody(slab) && slab.header.state != SlabState::kFilling &&
         (slab.departure || slab.header.clock < kLostClock);
}

void Leaver::start(Slab& slab, Departure::Purpose purpose) {
  CHECK(may_leave(slab));
  if (slab.departure) {
    slab.departure->purpose = std::min(slab.departure->purpose, purpose);
    return;
  }
  seal(ledger_, slab);
  ledger_.change_header(slab, [](SlabHeader& header) { ++header.clock; });
  Charter charter = charter_of(slab).value();
  const HostIndex own = charter.find(slab.tenant.token, slab.id);
  const auto view = std::make_shared<StripeView>(StripeView{std::move(charter), own});
  view->fitness[own] = is_sound(slab) ? Fitness::kLeaving : Fitness::kNone;
  slab.departure =
      std::make_shared<Departure>(Departure{slab, purpose, slab.header.clock, clock_.now(), view});
  departures_.push_back(slab.departure);
  ask_holders(*slab.departure);
  timer_->set_no_later_than(clock_.now() + kLeavingStep);
}

bool Leaver::expects_answers(const Departure& departure) const {
  const Instant now = clock_.now();
  if (departure.has_called_heir || now >= departure.started_at + kLongestTimeForYes) {
    return false;
  }
  for (const unsigned host : SetBits(departure.awaited & ~departure.answered)) {
    const Instant heard_at = links_.heard_at(departure.view->charter.hosts[host].address);
    if (now < std::max(departure.started_at, heard_at) + kTimeForYes) {
      return true;
    }
  }
  return false;
}

void Leaver::call_heir(Slab& slab) {
  Departure& departure = *slab.departure;
  if (std::exchange(departure.has_called_heir, true)) {
    return;
  }
  const auto on_whole = [this, weak = std::weak_ptr(slab.departure)](HostIndex heir) {
    if (const auto waiting = weak.lock()) {
      waiting->is_heir_whole = true;
      note_holders(ledger_, waiting->slab, bit(heir), 0);
      ask(*waiting, bit(heir));
    }
  };
  successions_.push_back(
      std::make_shared<Succession>(links_, clock_, departure.view, slab.tenant.silence, on_whole));
  timer_->set_no_later_than(clock_.now() + kLeavingStep);
}

void Leaver::drop(Slab& slab) {
  Departure& departure = *slab.departure;
  CHECK(departure.racks_staying() > 0);
  departure.view->fitness[departure.view->own] = Fitness::kNone;
  departure.view->is_last_copy_left = departure.racks_staying() < kRacksToStay;
  // If its heir is all that stays, another must follow.
  departure.has_called_heir &= !(departure.is_heir_whole && departure.view->is_last_copy_left);
  if (departure.purpose == Departure::Purpose::kReclaim) {
    call_heir(slab);
  }
  ++ledger_.stats().slabs_left;
  ledger_.stats().slabs_left_to_one += departure.view->is_last_copy_left ? 1 : 0;
  ledger_.set_standing(slab, Standing::kGone);
  ledger_.release(slab);
}

void Leaver::stop(Slab& slab, Departure::Purpose purpose) {
  if (slab.departure && slab.departure->purpose == purpose) {
    slab.departure.reset();
  }
}

void Leaver::leave_first_seats(Tenant& tenant) {
  for (auto& [id, slab] : tenant.slabs) {
    if (slab.unsaved_bytes != 0 && may_leave(slab) &&
        host_of(slab, charter_of(slab)->find(tenant.token, id)).seat == 0) {
      start(slab, Departure::Purpose::kSurplus);
    }
  }
}

Outcome Leaver::answer(Slab& slab, const Question& question, HolderHints& hints) {
  hints = {notes_of(slab).holders, Fitness::kNone};
  if (!is_in_holders_custody(slab)) {
    return Outcome::kReadOnly;
  }
  if (is_sound(slab)) {
    hints.fitness = !is_trusted(slab) ? Fitness::kDoubtful
                    : slab.departure  ? Fitness::kLeaving
                    : slab.memory     ? Fitness::kStaying
                                      : Fitness::kParked;
  }
  // The charter may have grown since this slab drew its ticket.
  if (slab.departure) {
    slab.departure->view->charter = charter_of(slab).value();
  }
  if (!may_be_counted_on(slab, question.claim.sender) || !will_outlast(slab, question)) {
    return Outcome::kReadOnly;
  }
  if (slab.header.clock < question.ticket) {
    ledger_.change_header(slab, [&](SlabHeader& header) { header.clock = question.ticket; });
  }
  return Outcome::kOk;
}

void Leaver::keep_links() {
  const size_t most = links_.size() + kMaxLinksMadeAtOnce;
  ledger_.for_each_slab([&](const Slab& slab) {
    const bool is_kept = slab.memory && is_in_holders_custody(slab);
    for (const unsigned host : SetBits(is_kept ? notes_of(slab).holders : 0)) {
      links_.keep(host_of(slab, host).address, /*may_call=*/links_.size() < most);
    }
  });
}

void Leaver::step() {
  const Instant now = clock_.now();
  for (auto next = departures_.begin(); next != departures_.end();) {
    const std::shared_ptr<Departure> departure = next->lock();
    next = departure ? std::next(next) : departures_.erase(next);
    if (!departure) {
      continue;
    }
    const bool is_surplus = departure->purpose == Departure::Purpose::kSurplus;
    if (is_surplus ? now >= departure->started_at + kLongestSurplusDeparture
                   : !departure->slab.memory) {
      stop(departure->slab, departure->purpose);
    } else if (now >= departure->asked_at + kAskAgainAfter) {
      ask_holders(*departure);
    }
  }
  successions_.remove_if([](const auto& succession) { return succession->has_ended(); });
  if (!departures_.empty() || !successions_.empty()) {
    timer_->set(now + kLeavingStep);
  }
}

void Leaver::ask_holders(Departure& departure) {
  departure.asked_at = clock_.now();
  if (departure.racks_staying() >= kRacksToStay) {
    return;
  }
  const StripeView& view = *departure.view;
  const bool asks_everyone = departure.asked_at >= departure.started_at + kAskEveryoneAfter &&
                             view.other_holders() < kRacksToStay &&
                             !std::exchange(departure.has_asked_everyone, true);
  ask(departure,
      asks_everyone ? low_bits(view.charter.hosts.size()) : notes_of(departure.slab).holders);
}

void Leaver::ask(Departure& departure, HostMask hosts) {
  const StripeView& view = *departure.view;
  hosts &=
      low_bits(view.charter.hosts.size()) & ~(departure.yes | departure.awaited | bit(view.own));
  departure.awaited |= hosts;
  for (const HostIndex host : SetBits(hosts)) {
    const CharterHost& other = view.charter.hosts[host];
    const Question question{claim_to(view.charter, view.own, host), departure.ticket};
    const auto done = [this, host, weak = std::weak_ptr(departure.slab.departure)](Outcome outcome,
                                                                                   Bytes body) {
      if (const auto asking = weak.lock()) {
        hear(*asking, host, outcome, body);
      }
    };
    links_.send(
        other.address,
        {{.kind = Kind::kAsk, .slab = other.slab}, concatenate({bytes_of(question)}), done});
  }
}

void Leaver::hear(Departure& departure, HostIndex host, Outcome outcome, Bytes body) {
  Slab& slab = departure.slab;
  const HolderHints hints = decode<HolderHints>(body).value_or(HolderHints{});
  departure.awaited &= ~bit(host);
  departure.answered |= bit(host);
  departure.yes |= outcome == Outcome::kOk ? bit(host) : 0;
  departure.view->fitness[host] = std::min(hints.fitness, Fitness::kStaying);
  if (departure.purpose == Departure::Purpose::kSurplus &&
      departure.racks_staying() >= kRacksToStay) {
    return drop(slab);
  }
  if (outcome == Outcome::kNoSuchSlab) {
    departure.absent |= bit(host);
    note_holders(ledger_, slab, 0, bit(host));
  } else if (outcome != Outcome::kUnanswered) {
    const HostMask news =
        hints.holders & ~(notes_of(slab).holders | departure.absent | bit(departure.view->own));
    note_holders(ledger_, slab, news | bit(host), 0);
    ask(departure, departure.racks_staying() < kRacksToStay ? news & ~bit(host) : 0);
  }
}

}  // namespace spillway
