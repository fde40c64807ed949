#include "donor/fetch.h"

#include "base/bits.h"
#include "donor/custody.h"
#include "donor/piece_server.h"

namespace spillway {
namespace {

// Pieces that one fetch may have on the network, and waiting for the disk.
constexpr size_t kMaxPulls = 8;
constexpr size_t kMaxPiecesUnsaved = 32;
// The volume and each holder may order the same copy, and again after a broken connection.
constexpr size_t kMaxListeners = 64;
constexpr Duration kLongestFetchStall = 10s;

}  // namespace

Fetch::Fetch(Ledger& ledger, WritePolicy& writes, PeerLinks& links, Slab& slab, Charter charter,
             const FetchOrder& order, std::function<void()> on_end)
    : ledger_(ledger),
      writes_(writes),
      links_(links),
      tenant_(slab.tenant),
      slab_(slab),
      while_in_memory_(slab.while_in_memory),
      charter_(std::move(charter)),
      order_(order),
      on_end_(std::move(on_end)),
      key_(ledger.env().random.draw<Digest>()),
      advance_timer_(ledger.env().clock.new_timer([this] { advance(); })),
      has_witness_(order.witness != kNoHost),
      doubts_(has_witness_ ? Doubts() : Doubts::everything()) {
  ++tenant_.sessions;
}

Fetch::~Fetch() {
  --tenant_.sessions;
  if (writes_held_ > 0) {
    writes_.abandon(*this);
  }
}

void Fetch::add_listener(Done done) {
  if (listeners_.size() < kMaxListeners) {
    listeners_.push_back(std::move(done));
  } else {
    done(Outcome::kOutdated, {});
  }
}

void Fetch::start() {
  if (std::exchange(is_started_, true)) {
    return;
  }
  const auto begin = [this](HostIndex host, bool Fetch::*has_begun) {
    ask(host, {.kind = Kind::kBeginCopy}, bytes_of(claim_to(charter_, order_.heir, host)), {},
        [has_begun](Fetch& fetch, const CopyState& state) {
          fetch.*has_begun = true;
          fetch.end_ = std::max(fetch.end_, std::min(state.end, fetch.charter_.terms.slab_size));
        });
  };
  begin(order_.source, &Fetch::source_has_begun_);
  if (has_witness_) {
    begin(order_.witness, &Fetch::witness_has_begun_);
  }
}

void Fetch::ask(HostIndex host, Header header, Bytes body, Extent payload, Handler handler) {
  const auto done = [weak = weak_from_this(), host, handler = std::move(handler)](Outcome outcome,
                                                                                  Bytes reply) {
    if (const auto fetch = weak.lock()) {
      fetch->on_reply(host, outcome, reply, handler);
    }
  };
  const auto space = [weak = weak_from_this(), payload] {
    const auto fetch = weak.lock();
    Slab* const slab = fetch && !fetch->has_ended() ? fetch->slab() : nullptr;
    return slab == nullptr ? MutableBytes()
                           : slab->memory->bytes().subspan(payload.offset, payload.size);
  };
  const CharterHost& other = charter_.hosts[host];
  header.slab = other.slab;
  links_.send(other.address, {header, concatenate({body}), done, payload.size, space});
}

void Fetch::on_reply(HostIndex host, Outcome outcome, Bytes body, const Handler& handler) {
  if (slab() == nullptr) {
    fail(Outcome::kNoRoom);
  }
  if (has_ended() || (host == order_.witness && !has_witness_)) {
    return;
  }
  const std::optional<CopyState> state = decode<CopyState>(body);
  const bool is_good = outcome == Outcome::kOk && state;
  if (!is_good && host == order_.source) {
    is_source_unreachable_ = outcome == Outcome::kUnanswered;
    return fail(Outcome::kNoSuchSlab);
  }
  has_progressed_ |= host == order_.source;
  stalled_for_ = {};
  // In every reply, since the host may have dropped its slab and fetched another meanwhile.
  if (!is_good || state->is_trusted != 1) {
    do_without_witness();
  }
  if (is_good && (host == order_.source || has_witness_)) {
    handler(*this, *state);
  }
  advance();
}

void Fetch::advance() {
  if (has_ended() || !source_has_begun_ || (has_witness_ && !witness_has_begun_)) {
    return;
  }
  while (next_ < end_ && std::max(pulls_, comparisons_.size()) < kMaxPulls &&
         writes_held_ < kMaxPiecesUnsaved) {
    const Extent piece{next_, std::min(kPieceSize, charter_.terms.slab_size - next_)};
    request_piece(piece);
    next_ = piece.end();
  }
  if (next_ >= end_ && pulls_ == 0 && comparisons_.empty() && writes_held_ == 0) {
    outcome_ = Outcome::kOk;
    on_end_();
  }
}

void Fetch::request_piece(Extent piece) {
  pull(piece, /*is_tagged=*/!has_witness_);
  if (!has_witness_) {
    return;
  }
  comparisons_[piece.offset] = {piece};
  const PieceRequest request{claim_to(charter_, order_.heir, order_.witness), piece,
                             static_cast<uint64_t>(order_.need), key_};
  ask(order_.witness, {.kind = Kind::kVouch}, bytes_of(request), {},
      [piece](Fetch& fetch, const CopyState& state) {
        fetch.comparisons_.at(piece.offset).witnessed = state.checksum;
        fetch.compare(piece.offset);
      });
}

void Fetch::pull(Extent piece, bool is_tagged) {
  ++pulls_;
  const PieceRequest request{claim_to(charter_, order_.heir, order_.source), piece,
                             static_cast<uint64_t>(order_.need)};
  ask(order_.source, {.kind = Kind::kPull, .flags = is_tagged ? uint16_t{0} : kFlagUntagged},
      bytes_of(request), piece,
      [piece, is_tagged](Fetch& fetch, const CopyState&) { fetch.on_pulled(piece, is_tagged); });
}

void Fetch::on_pulled(Extent piece, bool is_tagged) {
  --pulls_;
  ledger_.stats().copied_in_bytes += piece.size;
  if (has_witness_) {
    Comparison& comparison = comparisons_.at(piece.offset);
    comparison.own =
        checksum_of(key_, piece, slab_.memory->bytes().subspan(piece.offset, piece.size));
    comparison.is_tagged = is_tagged;
    compare(piece.offset);
  } else if (is_tagged) {
    save(piece);
  } else {
    pull(piece, /*is_tagged=*/true);
  }
}

void Fetch::compare(uint32_t offset) {
  Comparison& comparison = comparisons_.at(offset);
  if (!comparison.own || !comparison.witnessed) {
    return;
  }
  const Extent piece = comparison.extent;
  if (comparison.own != comparison.witnessed) {
    if (!comparison.is_tagged) {
      comparison.own.reset();
      return pull(piece, /*is_tagged=*/true);
    }
    doubts_.add(piece, charter_.terms.slab_size);
  }
  comparisons_.erase(offset);
  save(piece);
}

void Fetch::do_without_witness() {
  has_witness_ = false;
  doubts_ = Doubts::everything();
  for (const auto& [offset, comparison] : std::exchange(comparisons_, {})) {
    if (comparison.own) {
      pull(comparison.extent, /*is_tagged=*/true);
    }
  }
}

void Fetch::save(Extent piece) {
  const Header write{
      .kind = Kind::kWrite, .flags = kFlagRepair, .slab = slab_.id, .payload_size = piece.size};
  const std::optional<Outcome> saved = writes_.submit(*this, tenant_, write, {&piece, 1});
  if (!saved) {
    ++writes_held_;
  } else if (*saved != Outcome::kOk) {
    fail(Outcome::kNoRoom);
  }
}

void Fetch::answer_held_write(const Header& /*request*/, Outcome outcome) {
  --writes_held_;
  stalled_for_ = {};
  if (outcome != Outcome::kOk) {
    fail(Outcome::kNoRoom);
  }
  advance_timer_->set_soon();
}

void Fetch::review(Duration elapsed, bool is_source_sending) {
  if (slab() == nullptr || slab_.standing != Standing::kLent) {
    return fail(Outcome::kNoRoom);
  }
  const bool awaits_source = !source_has_begun_ || pulls_ > 0;
  stalled_for_ = !is_started_ || (awaits_source && is_source_sending) ? 0s : stalled_for_ + elapsed;
  if (stalled_for_ < kLongestFetchStall) {
    return;
  }
  if (awaits_source || writes_held_ > 0) {
    return fail(awaits_source ? Outcome::kNoSuchSlab : Outcome::kNoRoom);
  }
  stalled_for_ = {};
  do_without_witness();
  advance();
}

void Fetch::fail(Outcome outcome) {
  if (!has_ended()) {
    outcome_ = outcome;
    on_end_();
  }
}

void Fetch::finish() {
  if (slab() == nullptr) {
    outcome_ = Outcome::kNoRoom;
  } else if (outcome_ == Outcome::kOk) {
    make_whole(slab_);
  } else {
    ledger_.set_standing(slab_, Standing::kGone);
    ledger_.release(slab_);
  }
  ++(outcome_ == Outcome::kOk ? ledger_.stats().copies_made : ledger_.stats().copies_failed);
  for (const Done& done : std::exchange(listeners_, {})) {
    done(*outcome_, doubts_);
  }
}

void Fetch::make_whole(Slab& slab) {
  const HostMask holders = bit(order_.source) | (witness_has_begun_ ? bit(order_.witness) : 0);
  const CopyNotes notes{doubts_, holders, /*is_fetched=*/1};
  ledger_.change_header(slab, [&](SlabHeader& header) {
    header.state =
        charter_.terms.custody == Custody::kHolders ? SlabState::kSealed : SlabState::kOpen;
    header.voucher = doubts_.any() ? charter_.hosts[order_.source].token : PublicKey{};
    header.notes = concatenate({bytes_of(notes)});
  });
  tell_owner(slab);
}

}  // namespace spillway
