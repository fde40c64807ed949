#include "nbd/connection.h"

#include <spdlog/spdlog.h>

#include "base/size.h"
#include "nbd/requests.h"

namespace spillway::nbd {
namespace {

constexpr Duration kHandshakeTime = 10s;
constexpr Duration kTimeForLastWrites = 2s;
constexpr size_t kInboxSize = 256 * kKiB;
constexpr size_t kMaxUnanswered = 128;
constexpr uint64_t kMaxBufferedBytes = 8 * kMiB;  // The last request admitted may go over.
// Zeros that are stored have no payload, but the device keeps a record for each batch of them.
constexpr uint64_t kZerosPerBufferedByte = 1024;
// While there is no room. The kernel, qemu and nbdcopy have less than this in flight by default.
constexpr size_t kMaxWaitingWrites = 4096;
constexpr uint64_t kMaxWaitingBytesOfAllClients = 256 * kMiB;
constexpr Duration kRoomCheckInterval = 100ms;
// A trim takes a few milliseconds a GiB, in which the volume does nothing else.
constexpr uint64_t kTrimmedBytesPerTurn = 1 * kGiB;
constexpr size_t kMaxSendParts = 64;
constexpr uint64_t kMaxLoggedFailures = 10;

block::Operation operation_of(const RequestHeader& request) {
  switch (request.command) {
    case Command::kRead:
      return block::Operation::kRead;
    case Command::kWrite:
      return block::Operation::kWrite;
    default:
      return (request.flags & kNoHole) != 0 ? block::Operation::kWrite : block::Operation::kDiscard;
  }
}

}  // namespace

Connection::Connection(Clock& clock, std::unique_ptr<Stream> stream, block::BlockDevice& device,
                       std::function<void()> on_finished)
    : clock_(clock),
      stream_(std::move(stream)),
      device_(device),
      on_finished_(std::move(on_finished)),
      pump_(clock.new_timer([this] { pump(); })),
      deadline_(clock.new_timer([this] { on_deadline(); })),
      room_check_(clock.new_timer([this] { check_room(); })),
      handshake_(device.size()),
      inbox_(kInboxSize) {
  deadline_->set(clock.now() + kHandshakeTime);
  queue_bytes(encode(Greeting{}));
  stream_->on_ready([this] {
    if (wants_input()) {
      receive();
    } else if (!awaits_stream_) {
      part();  // Nothing was wanted of the stream, so it can only have ended.
    }
    pump();
  });
}

// Runs at the end of a turn in which requests finished, so that their replies share a system call.
void Connection::pump() {
  send();
  trimmed_bytes_ = 0;
  if (const Status parsed = parse(); !parsed) {
    spdlog::warn("closing an NBD connection: {}", parsed.error().message);
    listening_ = false;
  }
  if (!listening_ && executing_ == 0 && replies_.empty()) {
    return std::exchange(on_finished_, {})();
  }
  if (trimmed_bytes_ >= kTrimmedBytesPerTurn) {
    pump_->set(clock_.now() + 1ns);  // Later than now, so in the loop's next turn.
  }
  if (stream_) {
    awaits_stream_ = wants_input() || !replies_.empty();
    stream_->want(wants_input(), /*to_send=*/!replies_.empty());
  }
  if (listening_ && !room_check_->is_set() && is_window_full()) {
    room_check_->set(clock_.now() + kRoomCheckInterval);
  }
}

bool Connection::wants_input() const {
  return listening_ && trimmed_bytes_ < kTrimmedBytesPerTurn &&
         (receiving_ || !is_window_full() || reads_past_window());
}

bool Connection::is_window_full() const {
  return executing_ + replies_.size() >= kMaxUnanswered ||
         read_bytes_ + write_bytes_ >= kMaxBufferedBytes;
}

bool Connection::reads_past_window() const {
  return lacked_room_ && device_.lacks_room() && read_bytes_ < kMaxBufferedBytes &&
         executing_ + replies_.size() < kMaxWaitingWrites + kMaxUnanswered &&
         (!write_is_held_back_ || can_keep_another_write());
}

bool Connection::can_keep_another_write() const {
  return !is_window_full() || (executing_ < kMaxWaitingWrites &&
                               device_.pending_write_bytes() < kMaxWaitingBytesOfAllClients);
}

void Connection::check_room() {
  lacked_room_ = is_window_full() && device_.lacks_room();
  pump();
}

void Connection::receive() {
  // What is left of a payload goes straight to its buffer.
  const size_t direct = receiving_ && receiving_->data ? receiving_->payload_left : 0;
  const std::array<iovec, 2> parts = {{
      {direct != 0 ? receiving_->payload_cursor() : nullptr, direct},
      {inbox_.data() + inbox_used_, inbox_.size() - inbox_used_},
  }};
  if (inbox_used_ == inbox_.size()) {
    return;
  }
  const StreamProgress progress = stream_->receive(parts);
  if (direct != 0) {
    receiving_->payload_left -= std::min(direct, progress.bytes);
  }
  inbox_used_ += minus_or_zero(progress.bytes, direct);
  listening_ = progress.state == StreamState::kOpen;
  clock_.stay_alert(Waiter::kWholeProgram);
}

Status Connection::parse() {
  std::string_view input(reinterpret_cast<const char*>(inbox_.data()), inbox_used_);
  while (wants_input()) {
    if (receiving_ && receiving_->payload_left == 0) {
      execute(std::move(receiving_));
      continue;
    }
    TRY_ASSIGN(const size_t taken, take(input));
    if (taken == 0) {
      break;
    }
    input.remove_prefix(taken);
  }
  std::memmove(inbox_.data(), input.data(), input.size());
  inbox_used_ = input.size();
  return {};
}

// Returns how much of the input it has used: nothing, if it needs more first.
Result<size_t> Connection::take(std::string_view input) {
  if (receiving_) {
    return take_payload(input);
  }
  if (handshake_.phase() == Handshake::Phase::kTransmission) {
    return take_request(input);
  }
  TRY_ASSIGN(const size_t taken, handshake_.consume(input));
  queue_bytes(handshake_.take_output());
  listening_ = handshake_.phase() != Handshake::Phase::kAborted;
  return taken;
}

Result<size_t> Connection::take_request(std::string_view input) {
  if (input.size() < sizeof(RequestHeader)) {
    return 0;
  }
  const auto request = decode<RequestHeader>(input);
  if (request.magic != kRequestMagic) {
    return failure("bad request magic {:#x}", uint32_t{request.magic});
  }
  if (request.command == Command::kDisconnect) {
    listening_ = false;
    return sizeof(request);
  }
  const bool writes = operation_of(request) == block::Operation::kWrite;
  write_is_held_back_ = writes && !can_keep_another_write();
  if (write_is_held_back_) {
    return 0;
  }
  receiving_ = std::make_shared<Exchange>(Exchange{
      .request = request,
      .outcome = check_request(request, device_.size()),
      .payload_left = request.command == Command::kWrite ? uint32_t{request.length} : 0,
  });
  if (!receiving_->outcome || request.length == 0) {
    return sizeof(request);
  }
  if (request.command == Command::kRead) {
    receiving_->data = Buffer(request.length);
    read_bytes_ += request.length;
  } else if (request.command == Command::kWrite) {
    receiving_->data = Buffer(request.length);
    receiving_->write_bytes = request.length;
  } else if (writes) {
    receiving_->write_bytes = request.length / kZerosPerBufferedByte;
  }
  write_bytes_ += receiving_->write_bytes;
  return sizeof(request);
}

// The payload of a refused write is skipped, which keeps the conversation in step.
size_t Connection::take_payload(std::string_view input) {
  const size_t taken = std::min(input.size(), receiving_->payload_left);
  if (receiving_->data) {
    std::memcpy(receiving_->payload_cursor(), input.data(), taken);
  }
  receiving_->payload_left -= taken;
  return taken;
}

void Connection::execute(std::shared_ptr<Exchange> exchange) {
  const RequestHeader& request = exchange->request;
  // A write is answered only when every copy is held, so a flush has nothing to wait for.
  if (!exchange->outcome || request.command == Command::kFlush) {
    return queue_reply(std::move(exchange));
  }
  ++executing_;
  if (operation_of(request) == block::Operation::kDiscard) {
    trimmed_bytes_ += request.length;
  }
  const auto done = [this, exchange](bool ok) {
    --executing_;
    if (!ok && stream_) {
      exchange->outcome = Error{EIO, "a page has no good copy left"};
    }
    queue_reply(exchange);
  };
  device_.submit(
      {operation_of(request), request.offset, request.length, exchange->data.data(), done, this});
}

void Connection::queue_reply(std::shared_ptr<Exchange> exchange) {
  const Status& outcome = exchange->outcome;
  if (!outcome && ++failures_ <= kMaxLoggedFailures) {
    spdlog::warn("NBD {} failed: {}{}", describe_request(exchange->request),
                 outcome.error().message,
                 failures_ == kMaxLoggedFailures ? " (the last logged for this client)" : "");
  }
  write_bytes_ -= exchange->write_bytes;
  if (exchange->request.command != Command::kRead) {
    exchange->data = {};
  } else if (!outcome) {
    read_bytes_ -= std::exchange(exchange->data, {}).size();
  }
  if (stream_) {
    replies_.push_back({encode_reply(exchange->request, outcome, handshake_.structured_replies()),
                        std::move(exchange->data)});
  }
  pump_->set_soon();
}

void Connection::queue_bytes(std::string bytes) {
  if (!bytes.empty()) {
    replies_.push_back({std::move(bytes)});
    pump_->set_soon();
  }
}

void Connection::send() {
  std::array<iovec, kMaxSendParts> parts;
  size_t count = 0;
  size_t skip = front_sent_;
  for (size_t i = 0; i < std::min(replies_.size(), parts.size() / 2); ++i) {
    for (const MutableBytes part :
         {std::as_writable_bytes(std::span(replies_[i].head)), replies_[i].data.bytes()}) {
      const size_t skipped = std::min(skip, part.size());
      skip -= skipped;
      parts[count++] = {part.data() + skipped, part.size() - skipped};
    }
  }
  if (count == 0) {
    return;
  }
  const StreamProgress progress = stream_->send({parts.data(), count});
  if (progress.state != StreamState::kOpen) {
    return part();
  }
  front_sent_ += progress.bytes;
  while (!replies_.empty() && front_sent_ >= replies_.front().size()) {
    front_sent_ -= replies_.front().size();
    read_bytes_ -= replies_.front().data.size();
    replies_.pop_front();
  }
}

void Connection::hang_up() {
  listening_ = false;
  stream_.reset();
  replies_.clear();
  deadline_->cancel();
}

void Connection::part() {
  // Requests that only waited for their turn are still carried out, as far as the window goes.
  while (std::exchange(trimmed_bytes_, 0) >= kTrimmedBytesPerTurn && parse()) {
  }
  hang_up();
  device_.abandon_reads(this);
  deadline_->set(clock_.now() + kTimeForLastWrites);
}

void Connection::abandon() {
  device_.abandon_all(this);
}

void Connection::on_deadline() {
  if (is_negotiating()) {
    hang_up();
    pump();
  } else if (has_departed() && device_.holds_others_up(this)) {
    spdlog::warn(
        "giving up the writes of an NBD client that has gone: another is waiting for them");
    abandon();
  } else if (has_departed()) {
    deadline_->set(clock_.now() + kTimeForLastWrites);
  }
}

}  // namespace spillway::nbd
