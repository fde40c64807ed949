#include "donor/piece_server.h"

#include "donor/custody.h"

namespace spillway {
namespace {

constexpr size_t kPacedLane = 3;
// More than an honest heir asks for at once.
constexpr size_t kMaxQueuedPieces = 512;
constexpr size_t kMaxPiecesOnDisk = 4;
// How far the pace may catch up after the loop was late.
constexpr Duration kPaceSlack = 1ms;

// No write can change it under the copy: it is sealed, or else its volume sees to that.
bool may_be_copied(const Slab& slab) {
  return is_sound(slab) && !(slab.header.state == SlabState::kOpen && is_in_holders_custody(slab));
}

bool is_piece_of(const Slab& slab, Extent extent) {
  return extent.offset % kPieceSize == 0 && extent.offset < slab.size &&
         extent.size == std::min<uint64_t>(kPieceSize, slab.size - extent.offset);
}

CopyState copy_state_of(const Slab& slab) {
  return {slab.written_end, is_trusted(slab) ? 1U : 0U};
}

}  // namespace

CopyState begin_copy(Ledger& ledger, Slab& slab) {
  seal(ledger, slab);
  return copy_state_of(slab);
}

PayloadTagger::Tag checksum_of(const Digest& key, Extent piece, Bytes bytes) {
  const iovec part = to_iovec(bytes);
  return PayloadTagger::create(key, Suite::kStandard)->tag(piece.offset, {&part, 1});
}

PieceServer::PieceServer(Ledger& ledger)
    : ledger_(ledger),
      clock_(ledger.env().clock),
      timer_(clock_.new_timer([this] { serve_next(); })) {}

void PieceServer::serve_next() {
  const Instant now = clock_.now();
  for (size_t lane = 0; lane < Queue::kLanes; ++lane) {
    const auto next =
        std::ranges::find_if(waiting_, [lane](const Queue* one) { return one->can_serve(lane); });
    if (next == waiting_.end()) {
      continue;
    }
    if (lane == kPacedLane && now < paced_until_) {
      return timer_->set(paced_until_);
    }
    Queue& queue = **next;
    const Queue::Piece piece = queue.lanes_[lane].front();
    queue.lanes_[lane].pop_front();
    waiting_.splice(waiting_.end(), waiting_, next);
    if (--queue.size_ == 0) {
      waiting_.pop_back();
    }
    if (lane == kPacedLane) {
      paced_until_ = std::max(paced_until_, now - kPaceSlack) +
                     Duration(1s) * piece.request.extent.size / ledger_.options().repair_rate;
    }
    queue.serve(piece);
    return timer_->set(now + 1ns);  // A later time than now waits for the loop's next turn.
  }
}

PieceServer::Queue::Queue(PieceServer& server, Channel& channel)
    : server_(server), channel_(channel) {}

PieceServer::Queue::~Queue() {
  server_.waiting_.remove(this);
  if (disk_reads_ > 0) {
    server_.ledger_.parked_reads().abandon(this);
  }
}

void PieceServer::Queue::add(const Header& header, const PieceRequest& request) {
  const bool is_paced = Need(request.need) == Need::kSpareCopy && header.kind == Kind::kPull;
  lanes_.at(is_paced ? kPacedLane : request.need).push_back({header, request});
  if (size_++ == 0) {
    server_.waiting_.push_back(this);
  }
  wake();
}

bool PieceServer::Queue::is_full() const {
  return size_ >= kMaxQueuedPieces;
}

void PieceServer::Queue::wake() {
  if (size_ > 0) {
    server_.timer_->set_no_later_than(server_.clock_.now() + 1ns);
  }
}

bool PieceServer::Queue::can_serve(size_t lane) const {
  return !lanes_[lane].empty() && channel_.unsent_bytes() == 0 && disk_reads_ < kMaxPiecesOnDisk;
}

void PieceServer::Queue::serve(const Piece& piece) {
  Ledger& ledger = server_.ledger_;
  const Extent extent = piece.request.extent;
  Slab* const slab = find_claimed(ledger, piece.header.slab, piece.request.claim);
  if (slab == nullptr || !may_be_copied(*slab) || !is_piece_of(*slab, extent)) {
    return answer(piece, Outcome::kNoSuchSlab);
  }
  const CopyState state = copy_state_of(*slab);
  if (slab->memory) {
    return answer(piece, Outcome::kOk, state,
                  slab->memory->bytes().subspan(extent.offset, extent.size));
  }
  ++disk_reads_;
  ledger.parked_reads().read(
      this, *slab, {extent}, /*urgent=*/false,
      [this, piece, state, alive = std::weak_ptr(alive_)](Outcome outcome, Bytes bytes) {
        if (!alive.expired()) {
          --disk_reads_;
          answer(piece, outcome, state, bytes);
        }
      });
}

void PieceServer::Queue::answer(const Piece& piece, Outcome outcome, CopyState state, Bytes bytes) {
  if (outcome == Outcome::kOk && piece.header.kind == Kind::kVouch) {
    const Digest key = channel_.mask(piece.request.key, piece.header.request);
    state.checksum = checksum_of(key, piece.request.extent, std::exchange(bytes, {}));
  }
  server_.ledger_.stats().copied_out_bytes += bytes.size();
  const iovec payload = to_iovec(bytes);
  Header header = reply_to(piece.header, outcome);
  header.flags = piece.header.flags & kFlagUntagged;
  channel_.send(header, bytes_of(state), {&payload, 1});
  channel_.flush();
}

}  // namespace spillway
