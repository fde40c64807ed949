#include "protocol/channel.h"

#include <numeric>

#include "base/size.h"

namespace spillway {
namespace {

// The reply to a read of one page arrives in one system call.
constexpr size_t kInboxSize = kPageSize + 512;
// Sixteen of them do.
constexpr size_t kLargeInboxSize = 16 * kInboxSize;
// Copying this much costs less than a system call of its own.
constexpr size_t kSmallPayload = 2 * kPageSize;
// One busy peer must not keep the others waiting.
constexpr int kReceivesPerPump = 4;

size_t size_of(std::span<const iovec> parts) {
  return std::accumulate(parts.begin(), parts.end(), size_t{0},
                         [](size_t sum, const iovec& part) { return sum + part.iov_len; });
}

Digest xor_of(const Digest& one, Digest other) {
  std::ranges::transform(one, other, other.begin(), std::bit_xor());
  return other;
}

bool needs_tag(const Header& header) {
  return header.payload_size > 0 &&
         (header.kind != Kind::kReply || (header.flags & kFlagUntagged) == 0);
}

// Calls `visit` with each piece of `parts` that lies in the `size` bytes from `start`.
template <typename Visit>
void for_each_piece(std::span<const iovec> parts, size_t start, size_t size, Visit visit) {
  for (const iovec& part : parts) {
    const size_t skipped = std::min(start, part.iov_len);
    const size_t taken = std::min(size, part.iov_len - skipped);
    if (taken > 0) {
      visit(MutableBytes(static_cast<std::byte*>(part.iov_base) + skipped, taken));
    }
    start -= skipped;
    size -= taken;
  }
}

}  // namespace

Channel::Channel(std::unique_ptr<Stream> stream, Receiver& receiver, Limits limits)
    : stream_(std::move(stream)),
      receiver_(receiver),
      limits_(limits),
      inbox_(kInboxSize),
      body_(limits.greeting_size) {
  stream_->on_ready([this] { pump(); });
}

void Channel::greet(Bytes greeting) {
  enqueue(greeting);
  flush();
}

void Channel::extend_greeting(size_t size) {
  part_ = Part::kGreeting;
  part_done_ = body_.size();
  body_.resize(size);
}

void Channel::secure(const SessionKeys& keys) {
  signer_.emplace(keys.sending);
  checker_.emplace(keys.receiving);
  masking_key_ = xor_of(keys.sending, keys.receiving);
  if (keys.tag_payloads) {
    tagger_ = PayloadTagger::create(keys.sending, keys.suite);
    tag_checker_ = PayloadTagger::create(keys.receiving, keys.suite);
  }
}

Digest Channel::mask(const Digest& key, uint32_t request) const {
  return xor_of(key, derive(masking_key_, "mask", {bytes_of(request)}));
}

size_t Channel::send(Header header, Bytes body, std::span<const iovec> payload, Handover handover) {
  header.payload_size = size_of(payload);
  if (tagger_ && needs_tag(header)) {
    const PayloadTagger::Tag tag = tagger_->tag(payloads_sent_++, payload);
    tagged_body_.assign(body.begin(), body.end());
    tagged_body_.insert(tagged_body_.end(), tag.begin(), tag.end());
    body = tagged_body_;
  }
  header.body_size = body.size();
  enqueue(bytes_of(SignedHeader{header, signer_.value().sign_next(bytes_of(header), body)}));
  enqueue(body);
  if (header.payload_size > kSmallPayload) {
    transmit(payload, header.payload_size >= kLargePayload ? handover : Handover::kCopy);
  } else {
    for_each_piece(payload, 0, header.payload_size, [this](Bytes piece) { enqueue(piece); });
  }
  return frame_size(header);
}

void Channel::flush() {
  if (unsent_bytes() > 0) {
    transmit({}, Handover::kCopy);
  }
}

void Channel::enqueue(Bytes bytes) {
  outbox_.insert(outbox_.end(), bytes.begin(), bytes.end());
}

// Sends the outbox and then the payload. Whatever the stream does not take stays in the outbox.
void Channel::transmit(std::span<const iovec> payload, Handover handover) {
  parts_.assign({to_iovec(Bytes(outbox_).subspan(outbox_sent_))});
  parts_.insert(parts_.end(), payload.begin(), payload.end());
  const StreamProgress sent =
      handover == Handover::kInPlace ? stream_->send_in_place(parts_) : stream_->send(parts_);
  bytes_sent_ += sent.bytes;
  // After a failure nothing is kept. Receiving finds the end, after whatever the peer last said.
  const size_t taken = sent.state == StreamState::kOpen ? sent.bytes : SIZE_MAX;
  const size_t from_outbox = std::min(taken, unsent_bytes());
  outbox_sent_ += from_outbox;
  if (outbox_sent_ >= unsent_bytes()) {
    outbox_.erase(outbox_.begin(), outbox_.begin() + static_cast<ptrdiff_t>(outbox_sent_));
    outbox_sent_ = 0;
  }
  for_each_piece(payload, taken - from_outbox, SIZE_MAX, [this](Bytes piece) { enqueue(piece); });
  if (outbox_.empty() && outbox_.capacity() > limits_.largest_idle_outbox) {
    outbox_.shrink_to_fit();
  }
  update_wants();
  receiver_.on_transmitted();
}

// A paused peer's host acknowledges bytes too, but soon has either all of them or no more room.
bool Channel::is_inching_along() {
  const size_t undelivered = stream_->undelivered_bytes();
  const Traffic now{bytes_received_, minus_or_zero(bytes_sent_, undelivered), undelivered != 0};
  const Traffic before = std::exchange(last_traffic_, now);
  return (part_ == Part::kPayload && now.received > before.received) ||
         (before.is_backed_up && now.is_backed_up && now.delivered > before.delivered);
}

void Channel::pump() {
  left_over_ = false;
  flush();
  Status status = take_inbox();
  bool more = true;
  for (int i = 0; i < kReceivesPerPump && more && status && !is_paused(); ++i) {
    more = receive();
    status = take_inbox();
    flush();
  }
  flush();
  left_over_ = !unread_.empty();
  if (!status) {
    receiver_.on_end({StreamState::kBroken, status.error()});
  } else if (state_ != StreamState::kOpen) {
    receiver_.on_end({state_});
  } else {
    update_wants();
  }
}

void Channel::update_wants() {
  const bool paused = is_paused();
  // Frames that a pause left in the inbox need another pump, and being able to send starts one.
  stream_->want(!paused, unsent_bytes() > 0 || (left_over_ && !paused));
}

bool Channel::is_paused() const {
  return part_ == Part::kHeader && part_done_ == 0 && receiver_.is_busy();
}

// Returns whether more may be waiting.
bool Channel::receive() {
  if (!unread_.empty()) {
    return true;
  }
  fit_inbox();
  parts_.clear();
  if (part_ == Part::kPayload) {
    for_each_piece(receiver_.payload_space(), part_done_, SIZE_MAX,
                   [this](Bytes piece) { parts_.push_back(to_iovec(piece)); });
  }
  const size_t direct = size_of(parts_);
  parts_.push_back(to_iovec(inbox_.bytes()));
  const StreamProgress got = stream_->receive(parts_);
  state_ = got.state;
  bytes_received_ += got.bytes;
  part_done_ += std::min(got.bytes, direct);
  unread_ = inbox_.bytes().first(minus_or_zero(got.bytes, direct));
  last_fill_ = unread_.size();
  return last_fill_ == inbox_.size() && state_ == StreamState::kOpen;
}

// A stream of small payloads shares system calls. Large ones had better go straight to their place.
void Channel::fit_inbox() {
  const bool is_streaming =
      last_fill_ >= kInboxSize && incoming_.header.payload_size < kLargePayload;
  const size_t size = limits_.inbox_may_grow && is_streaming ? kLargeInboxSize : kInboxSize;
  if (inbox_.size() != size) {
    inbox_ = Buffer(size);
  }
}

Status Channel::take_inbox() {
  while (true) {
    if (part_done_ == part_size()) {
      TRY(finish_part());
    } else if (unread_.empty() || is_paused()) {
      return {};
    } else {
      const size_t size = std::min(unread_.size(), part_size() - part_done_);
      store(unread_.first(size));
      unread_ = unread_.subspan(size);
      part_done_ += size;
    }
  }
}

size_t Channel::part_size() const {
  if (part_ == Part::kHeader) {
    return sizeof incoming_;
  }
  return part_ == Part::kPayload ? incoming_.header.payload_size : body_.size();
}

void Channel::store(Bytes bytes) {
  if (part_ != Part::kPayload) {
    const MutableBytes whole = part_ == Part::kHeader ? mutable_bytes_of(incoming_) : body_;
    std::memcpy(&whole[part_done_], bytes.data(), bytes.size());
    return;
  }
  for_each_piece(receiver_.payload_space(), part_done_, bytes.size(), [&](MutableBytes piece) {
    std::memcpy(piece.data(), bytes.data(), piece.size());
    bytes = bytes.subspan(piece.size());
  });
}

Status Channel::finish_part() {
  const Header& header = incoming_.header;
  switch (part_) {
    case Part::kGreeting:
      begin(Part::kHeader);
      return receiver_.on_greeting(body_);
    case Part::kHeader:
      if (header.body_size > limits_.max_body_size + sizeof incoming_tag_ ||
          header.payload_size > kMaxPayloadSize) {
        return failure("it sent a frame that is too large");
      }
      body_.resize(header.body_size);
      begin(Part::kBody);
      return {};
    case Part::kBody:
      if (!same_secret(incoming_.signature, checker_.value().sign_next(bytes_of(header), body_))) {
        return failure("it sent a frame with a wrong signature");
      }
      begin(Part::kPayload);
      return header.payload_size > 0 ? begin_payload() : Status();
    case Part::kPayload:
      check_payload();
      begin(Part::kHeader);
      return receiver_.on_frame(header, body_);
  }
  return {};
}

Status Channel::begin_payload() {
  if (tag_checker_ && needs_tag(incoming_.header)) {
    if (body_.size() < sizeof incoming_tag_) {
      return failure("it sent a payload without a tag");
    }
    std::ranges::copy(Bytes(body_).last(sizeof incoming_tag_), incoming_tag_.begin());
    body_.resize(body_.size() - sizeof incoming_tag_);
  }
  return receiver_.on_payload(incoming_.header, body_);
}

// Where it has come to rest, so that the check covers all of the way there.
void Channel::check_payload() {
  if (!tag_checker_ || !needs_tag(incoming_.header)) {
    return;
  }
  const uint64_t number = payloads_received_++;
  const std::span<const iovec> payload = receiver_.payload_space();
  if (size_of(payload) > 0 && !same_secret(incoming_tag_, tag_checker_->tag(number, payload))) {
    incoming_.header.outcome = Outcome::kGarbled;
  }
}

void Channel::begin(Part part) {
  part_ = part;
  part_done_ = 0;
}

}  // namespace spillway
