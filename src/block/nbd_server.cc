#include "block/nbd_server.h"

#include <spdlog/spdlog.h>

#include "block/queue_settings.h"
#include "block/retry.h"
#include "os/local_socket.h"

namespace spillway::block {
namespace {

constexpr Duration kRestBeforeReconnecting = 10ms;
constexpr Duration kRestAfterRefusedReconnection = 5s;

}  // namespace

Result<std::unique_ptr<NbdServer>> NbdServer::start(EventLoop& loop, Reconnect reconnect,
                                                    Device& device) {
  TRY_ASSIGN(LockedBuffer buffers, map_without_faults(size_t{kMaxRequests} * kMaxRequestBytes));
  std::unique_ptr<NbdServer> server(
      new NbdServer(loop, std::move(reconnect), device, std::move(buffers)));
  TRY(retry_while_busy([&] { return server->connect(); }));
  return server;
}

NbdServer::NbdServer(EventLoop& loop, Reconnect reconnect, Device& device, LockedBuffer buffers)
    : loop_(loop),
      reconnect_(std::move(reconnect)),
      device_(device),
      buffers_(std::move(buffers)),
      slots_(kMaxRequests),
      send_(loop.new_timer([this] { send(); })),
      connect_(loop.new_timer([this] { connect_again(); })) {
  finished_.reserve(slots_.size());
  for (Slot& slot : slots_) {
    slot.data = buffers_.get() + free_.size() * kMaxRequestBytes;
    free_.push_back(&slot);
  }
}

Status NbdServer::connect() {
  TRY_ASSIGN(Fd socket, reconnect_());
  stream_ = adopt_socket(loop_, std::move(socket));
  stream_->on_ready([this] {
    if (free_.empty() && finished_.empty()) {
      return drop_connection();  // Nothing was wanted of the stream, so it can only have ended.
    }
    receive();
    send();
  });
  send();
  return {};
}

void NbdServer::connect_again() {
  const Status connected = connect();
  if (!connected && connected.error().code == EBUSY) {
    connect_->set(loop_.now() + kRestBeforeReconnecting);
  } else if (!connected) {
    spdlog::error(connected.error().message);
    connect_->set(loop_.now() + kRestAfterRefusedReconnection);
  }
}

// The kernel will send all unanswered requests again. Those that the device still has go on, and so
// take effect before their repetitions.
void NbdServer::drop_connection() {
  spdlog::warn("the kernel's NBD driver has lost its socket; giving it another");
  stream_.reset();
  ++connection_;
  free_.insert(free_.end(), finished_.begin(), finished_.end());
  finished_.clear();
  received_ = 0;
  sent_ = 0;
  connect_->set(loop_.now() + kRestBeforeReconnecting);
}

template <typename Transfer>
bool NbdServer::advance(Transfer transfer, size_t& done, iovec header, iovec payload) {
  const size_t total = header.iov_len + payload.iov_len;
  if (done >= total) {
    return true;
  }
  const auto rest_of = [](iovec part, size_t skipped) {
    return iovec{static_cast<std::byte*>(part.iov_base) + skipped, part.iov_len - skipped};
  };
  const std::array parts = {rest_of(header, std::min(done, header.iov_len)),
                            rest_of(payload, minus_or_zero(done, header.iov_len))};
  const StreamProgress progress = std::invoke(transfer, *stream_, parts);
  if (progress.state != StreamState::kOpen) {
    drop_connection();
    return false;
  }
  done += progress.bytes;
  return done == total;
}

void NbdServer::receive() {
  while (stream_ && !free_.empty()) {
    Slot& slot = *free_.back();
    const iovec header{&slot.request, sizeof(slot.request)};
    if (!advance(&Stream::receive, received_, header, {})) {
      return;
    }
    const nbd::Command command = slot.request.command;
    const size_t length = command == nbd::Command::kTrim ? 0 : uint32_t{slot.request.length};
    if (slot.request.magic != nbd::kRequestMagic || length > kMaxRequestBytes) {
      spdlog::error("an NBD request is malformed, or the device's max_sectors_kb is over {}",
                    kMaxRequestBytes / kKiB);
      return drop_connection();
    }
    const iovec payload{slot.data, command == nbd::Command::kWrite ? length : 0};
    if (!advance(&Stream::receive, received_, header, payload)) {
      return;
    }
    received_ = 0;
    free_.pop_back();
    dispatch(slot);
  }
}

void NbdServer::dispatch(Slot& slot) {
  slot.connection = connection_;
  const auto submit = [&](Operation operation) {
    device_.submit({operation, slot.request.offset, slot.request.length, slot.data,
                    [this, &slot](bool ok) { finish(slot, ok); }, this});
  };
  switch (slot.request.command) {
    case nbd::Command::kRead:
      loop_.stay_alert(Waiter::kWholeProgram);
      return submit(Operation::kRead);
    case nbd::Command::kWrite:
      return submit(Operation::kWrite);
    case nbd::Command::kTrim:
      return submit(Operation::kDiscard);
    default:
      return finish(slot, /*ok=*/false);
  }
}

void NbdServer::finish(Slot& slot, bool ok) {
  if (slot.connection == connection_) {
    slot.reply = {.error = ok ? 0 : EIO, .cookie = slot.request.cookie};
    finished_.push_back(&slot);
  } else {
    free(slot);
  }
  send_->set_soon();
}

void NbdServer::send() {
  while (!finished_.empty()) {
    Slot& slot = *finished_.front();
    const bool has_data = slot.request.command == nbd::Command::kRead && slot.reply.error == 0;
    const iovec payload{slot.data, has_data ? uint32_t{slot.request.length} : 0};
    if (!advance(&Stream::send, sent_, {&slot.reply, sizeof(slot.reply)}, payload)) {
      break;
    }
    sent_ = 0;
    finished_.erase(finished_.begin());
    free(slot);
  }
  if (stream_) {
    stream_->want(/*to_receive=*/!free_.empty(), /*to_send=*/!finished_.empty());
  }
}

// It is used next, as it is in the processor's cache, unless another is half received.
void NbdServer::free(Slot& slot) {
  free_.insert(free_.end() - (received_ == 0 ? 0 : 1), &slot);
}

}  // namespace spillway::block
