#pragma once

#include <sys/uio.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/result.h"
#include "env/address.h"

namespace spillway {

enum class StreamState : uint8_t {
  kOpen,     // Or still connecting.
  kRefused,  // The host answered that nothing listens there.
  kBroken,   // Closed, reset or unreachable, which says nothing of the peer's health.
};

struct StreamProgress {
  size_t bytes = 0;  // Zero on an open stream: it would have blocked.
  StreamState state = StreamState::kOpen;
};

// How bytes are given to a stream.
enum class Handover : uint8_t {
  kCopy,
  // It may read them at any later time. If they change before the peer has
  // them, the peer may get the new ones.
  kInPlace,
};

// One end of a reliable, ordered stream of bytes. Nothing blocks. Destroying it closes it.
class Stream {
 public:
  virtual ~Stream() = default;

  // `ready` is called, again and again, while the stream can do what is wanted of it or has ended.
  // It is never called from inside another call, and it may destroy the stream.
  virtual void on_ready(std::function<void()> ready) = 0;
  // A new stream wants to receive and not to send.
  virtual void want(bool to_receive, bool to_send) = 0;

  virtual StreamProgress send(std::span<const iovec> parts) = 0;
  // The same, with all parts but the first handed over in place.
  virtual StreamProgress send_in_place(std::span<const iovec> parts) { return send(parts); }
  // Whether the peer has all that was sent, so that nothing in place is still referred to.
  virtual bool is_drained() const { return true; }
  // This end's, if that is known.
  virtual std::optional<Address> own_address() const { return std::nullopt; }
  // Whether it is known to be broken because the peer had taken it and then closed or reset it.
  virtual bool was_hung_up_on() const { return false; }
  // How much of what was sent the peer's host has yet to acknowledge, if that is known.
  virtual size_t undelivered_bytes() const { return 0; }
  virtual StreamProgress receive(std::span<const iovec> parts) = 0;

  virtual Address peer() const = 0;
};

// Accepts connections until destroyed.
class Listener {
 public:
  virtual ~Listener() = default;

  // With the port that was chosen, if 0 was asked for.
  virtual Address address() const = 0;
};

class Network {
 public:
  using Acceptor = std::function<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;

  // Returns at once. A failure to connect shows later, as the result of receive().
  virtual std::unique_ptr<Stream> connect(const Address& address) = 0;
  virtual Result<std::unique_ptr<Listener>> listen(const Address& address, Acceptor accept) = 0;
};

}  // namespace spillway
