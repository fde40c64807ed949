#include "donor/peer_session.h"

#include "donor/custody.h"

namespace spillway {
namespace {

bool is_well_formed(const PieceRequest& piece) {
  return piece.need <= static_cast<uint64_t>(Need::kSpareCopy) && piece.extent.size <= kPieceSize;
}

}  // namespace

Fetch::Done fetch_replier(Channel& channel, const Header& request, std::weak_ptr<void> alive) {
  return [&channel, request, alive = std::move(alive)](Outcome outcome, const Doubts& doubts) {
    if (!alive.expired()) {
      channel.send(reply_to(request, outcome), bytes_of(doubts));
      channel.flush();
    }
  };
}

PeerSession::PeerSession(Ledger& ledger, Peers& peers, KeyTime& key_time, Channel& channel,
                         const Digest& key)
    : ledger_(ledger),
      peers_(peers),
      key_time_(key_time),
      channel_(channel),
      key_(key),
      resume_timer_(ledger.env().clock.new_timer([this] { resume(); })),
      pieces_(peers.pieces, channel) {}

bool PeerSession::age(Duration elapsed) {
  silence_ += elapsed;
  return silence_ > 3 * PeerLinks::kHeartbeat;
}

Status PeerSession::serve(const Header& request, Bytes body) {
  silence_ = {};
  const Kind kind = request.kind;
  if (kind == Kind::kPing) {
    reply(request, Outcome::kOk);
  } else if (const auto piece = decode<PieceRequest>(body);
             (kind == Kind::kPull || kind == Kind::kVouch) && piece && is_well_formed(*piece)) {
    with_slab(request, piece->claim, [=, this](Slab&) { pieces_.add(request, *piece); });
  } else if (const auto claim = decode<PeerClaim>(body); kind == Kind::kBeginCopy && claim) {
    with_slab(request, *claim,
              [=, this](Slab& slab) { serve_as_holder(request, slab, claim->sender); });
  } else if (const auto question = decode<Question>(body); kind == Kind::kAsk && question) {
    with_slab(request, question->claim,
              [=, this](Slab& slab) { answer(request, slab, *question); });
  } else if (const auto whose = decode<WhoseQuestion>(body); kind == Kind::kWhose && whose) {
    answer_whose(request, *whose);
  } else if (const auto order = parse_fetch(body, request.slab, /*owner=*/nullptr);
             kind == Kind::kFetch && order) {
    if (!ledger_.options().accepts_holders_custody) {
      reply(request, Outcome::kReadOnly);
      return {};
    }
    as_host(request, order->charter.hosts[order->order.sender].address,
            [=, this] { fetch(request, *order); });
  } else {
    return failure("a donor sent a request that is malformed, or that only a borrower may");
  }
  return {};
}

// Does the work if the caller is the donor at that address, and otherwise refuses the request.
void PeerSession::as_host(const Header& request, const Address& sender,
                          std::function<void()> work) {
  if (address_ == sender || peers_.links.has_key(sender, key_)) {
    address_ = sender;
    return work();
  }
  held_ = {request, sender, std::move(work)};
  peers_.links.learn_key(sender, [this, alive = std::weak_ptr(alive_)] {
    if (!alive.expired()) {
      resume_timer_->set_soon();
    }
  });
}

void PeerSession::resume() {
  const Held held = *std::exchange(held_, std::nullopt);
  if (address_ == held.sender || peers_.links.has_key(held.sender, key_)) {
    address_ = held.sender;
    held.work();
  } else {
    reply(held.request, Outcome::kNoSuchSlab);
  }
  channel_.pump();
}

// The slab is looked up first, so that only a charter can make this donor call an address.
void PeerSession::with_slab(const Header& request, const PeerClaim& claim,
                            std::function<void(Slab&)> work) {
  Slab* const slab = find_claimed(ledger_, request.slab, claim);
  if (slab == nullptr) {
    reply(request, Outcome::kNoSuchSlab);
  } else if (address_ == claim.sender.address) {
    work(*slab);
  } else {
    as_host(request, claim.sender.address, [=, this] { with_slab(request, claim, work); });
  }
}

void PeerSession::serve_as_holder(const Header& request, Slab& slab, const CharterHost& heir) {
  if (!is_sound(slab)) {
    return reply(request, Outcome::kNoSuchSlab);
  }
  note_holder(ledger_, slab, heir);
  CopyState state = begin_copy(ledger_, slab);
  // A write that waits for the disk is in the slab, and may yet be acknowledged.
  state.end = peers_.writes.holds_write_to(slab) ? slab.size : state.end;
  reply(request, Outcome::kOk, bytes_of(state));
}

void PeerSession::answer(const Header& request, Slab& slab, const Question& question) {
  HolderHints hints;
  const Outcome outcome = peers_.leaver.answer(slab, question, hints);
  reply(request, outcome, bytes_of(hints));
}

void PeerSession::fetch(const Header& request, const ParsedFetch& parsed) {
  if (!key_time_.has_time_for_keys()) {
    held_ = {request, *address_, [=, this] { fetch(request, parsed); }};
    return resume_timer_->set(ledger_.env().clock.now() + 1ns);  // In the loop's next turn.
  }
  const Instant start = ledger_.env().clock.now();
  const bool is_genuine = parsed.charter.is_genuine();
  key_time_.note_handshake(ledger_.env().clock.now() - start);
  Tenant* const tenant = is_genuine ? tenant_for(parsed) : nullptr;
  if (tenant == nullptr) {
    return reply(request, Outcome::kReadOnly);
  }
  peers_.fetcher.order(*tenant, parsed.charter, parsed.order,
                       fetch_replier(channel_, request, alive_));
}

// Null if the token is known to go with another key.
Tenant* PeerSession::tenant_for(const ParsedFetch& parsed) {
  const Charter::Terms& terms = parsed.charter.terms;
  Tenant& tenant = ledger_.tenant(parsed.charter.hosts[parsed.order.heir].token);
  if (tenant.slabs.empty() && tenant.sessions == 0) {
    tenant.name = terms.names.printable();
    tenant.host = terms.names.host_part().escaped();
    tenant.volume_id = terms.names.id_part();
    tenant.key = terms.names.key_part();
    tenant.origin = terms.agent.ip;
    tenant.silence = parsed.order.silent_seconds * 1s;
    tenant.expired = false;
  }
  return tenant.key == parsed.charter.volume() ? &tenant : nullptr;
}

void PeerSession::answer_whose(const Header& request, const WhoseQuestion& question) {
  const auto& answerer = ledger_.options().answer_whose;
  const Instant start = ledger_.env().clock.now();
  const WhoseAnswer answer =
      answerer && key_time_.has_time_for_keys() ? answerer(question) : WhoseAnswer();
  key_time_.note_handshake(ledger_.env().clock.now() - start);
  reply(request, Outcome::kOk, bytes_of(answer));
}

void PeerSession::reply(const Header& request, Outcome outcome, Bytes body) {
  channel_.send(reply_to(request, outcome), body);
}

}  // namespace spillway
