#include "volume/reader_line.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr Duration kRetryAfterFailure = 20ms;
constexpr Duration kRetryAfterSilence = 2s;

}  // namespace

bool ReaderLine::is_usable(Instant now) {
  last_used_ = now;
  if (overdue_ && call_) {
    poll();
    if (call_ && overdue_ && now >= retry_at_) {
      hang_up();
    }
  }
  if (!call_ && now >= retry_at_) {
    auto stream = TcpStream::connect(address_, nullptr);
    stream_ = stream.get();
    const Claim claim{.token = token_for(keys_.credential, address_), .role = Role::kReader};
    Call::Caller& caller = *this;
    call_ = std::make_unique<Call>(std::move(stream), keys_.secret(), claim, random_, caller);
    retry_at_ = now + kRetryAfterSilence;
  }
  return call_ && !overdue_;
}

void ReaderLine::ask(Run& run) {
  requests_.push_back({++last_request_id_, &run, run.space.size()});
  if (call_->is_welcome()) {
    send(requests_.back());
  }
}

void ReaderLine::send(const Request& request) {
  const Run& run = *request.run;
  call_->channel().send(
      {.kind = Kind::kRead, .flags = run.flags, .request = request.id, .slab = run.slab},
      std::as_bytes(std::span(run.extents)));
}

void ReaderLine::flush() {
  call_->channel().flush();
}

void ReaderLine::poll() {
  call_->channel().pump();
}

void ReaderLine::abandon() {
  if (requests_.empty()) {
    return;
  }
  overdue_ = true;
  retry_at_ = monotonic_now() + kRetryAfterSilence;
  for (Request& request : requests_) {
    request.run = nullptr;
  }
  if (!call_->is_welcome()) {
    requests_.clear();
  }
}

Status ReaderLine::on_welcome(Site donor, std::span<const SlabReport> /*slabs*/) {
  site_ = std::move(donor);
  overdue_ = false;
  for (const Request& request : requests_) {
    send(request);
  }
  return {};
}

size_t ReaderLine::on_payload(const Header& reply) {
  arriving_ = reply.request;
  const auto request = std::ranges::find(requests_, arriving_, &Request::id);
  return request == requests_.end() ? 0 : request->size;
}

MutableBytes ReaderLine::payload_space() {
  const Run* run = std::ranges::find(requests_, arriving_, &Request::id)->run;
  return run != nullptr ? run->space : MutableBytes();
}

Status ReaderLine::on_reply(const Header& reply, Bytes /*body*/) {
  const auto request = std::ranges::find(requests_, reply.request, &Request::id);
  if (request == requests_.end()) {
    return failure("it sent a reply that fits no request");
  }
  keys_.received_bytes.fetch_add(Channel::frame_size(reply), std::memory_order_relaxed);
  if (Run* run = request->run) {
    run->state = reply.payload_size > 0 ? Run::State::kArrived : Run::State::kOver;
    const size_t sent = Channel::frame_size({}) + run->extents.size() * sizeof(Extent);
    keys_.sent_bytes.fetch_add(sent, std::memory_order_relaxed);
    run->due = link_model_ == nullptr
                   ? Instant{}
                   : link_model_->arrival(monotonic_now(), site_, sent, Channel::frame_size(reply));
  }
  requests_.erase(request);
  overdue_ &= !requests_.empty();
  return {};
}

void ReaderLine::on_end(const Channel::Ending& /*ending*/) {
  overdue_ = false;
  retry_at_ = monotonic_now() + kRetryAfterFailure;
  hang_up();
}

void ReaderLine::hang_up() {
  for (const Request& request : std::exchange(requests_, {})) {
    if (request.run != nullptr) {
      request.run->state = Run::State::kOver;
    }
  }
  stream_ = nullptr;
  call_.reset();
}

}  // namespace spillway
