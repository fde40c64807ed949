#include "control/control_channel.h"

namespace spillway {
namespace {

constexpr size_t kReadSize = 16 * kKiB;
// A local socket is full after some 270 messages, however short.
constexpr size_t kLongBacklog = 4 * kKiB;

}  // namespace

ControlChannel::ControlChannel(std::unique_ptr<Stream> stream, Receiver receiver,
                               size_t longest_message)
    : stream_(std::move(stream)),
      receiver_(std::make_shared<Receiver>(std::move(receiver))),
      longest_message_(longest_message) {
  stream_->on_ready([this] { on_ready(); });
}

void ControlChannel::set_receiver(Receiver receiver) {
  *receiver_ = std::move(receiver);
}

void ControlChannel::send_line(std::string_view encoded) {
  overflowed_ |= outbox_.size() > kMaxBuffered;
  if (!overflowed_) {
    outbox_ += encoded;
    flush();
  }
}

// A stream that has ended shows on the receiving side, so a failure to send needs no report.
void ControlChannel::flush() {
  if (!outbox_.empty()) {
    const iovec part{outbox_.data(), outbox_.size()};
    const StreamProgress sent = stream_->send({&part, 1});
    outbox_.erase(0, sent.state == StreamState::kOpen ? sent.bytes : outbox_.size());
  }
  stream_->want(/*to_receive=*/true, /*to_send=*/!outbox_.empty());
}

Status ControlChannel::receive() {
  std::array<char, kReadSize> buffer;
  const iovec part{buffer.data(), buffer.size()};
  const StreamProgress progress = stream_->receive({&part, 1});
  inbox_.append(buffer.data(), progress.bytes);
  has_fallen_behind_ |= progress.bytes >= kLongBacklog;
  if (progress.state != StreamState::kOpen) {
    return Error{ECONNRESET, "the connection closed"};
  }
  if (inbox_.size() > longest_message_) {
    return failure("a message is too long");
  }
  if (overflowed_) {
    return failure("too many messages went unread");
  }
  return {};
}

void ControlChannel::on_ready() {
  flush();
  const size_t searched = inbox_.size();
  if (const Status received = receive(); !received) {
    deliver(received.error());
    return;
  }
  size_t end = inbox_.find('\n', searched);
  for (; end != std::string::npos; end = inbox_.find('\n')) {
    Result<Message> message = decode_message(std::string_view(inbox_).substr(0, end));
    inbox_.erase(0, end + 1);
    if (!deliver(std::move(message))) {
      return;
    }
  }
}

bool ControlChannel::deliver(Result<Message> message) {
  const std::weak_ptr<Receiver> alive = receiver_;
  const Receiver receiver = *receiver_;
  receiver(std::move(message));
  return !alive.expired();
}

}  // namespace spillway
