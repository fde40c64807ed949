#pragma once

#include <memory>

#include "env/network.h"
#include "os/event_loop.h"
#include "os/fd.h"

namespace spillway {

// Out of descriptors, a listener stays readable; a pause keeps it from spinning the loop.
constexpr Duration kAcceptPause = 100ms;

// BBR spreads a burst out at the rate that it has measured, and paging is all bursts. Any other
// choice of the operator's is kept.
void avoid_pacing(const Fd& socket);

// A non-blocking TCP connection that sends without delay.
class TcpStream final : public Stream {
 public:
  // Without a loop, nobody is told when the stream is ready: the caller polls, or calls wait().
  static std::unique_ptr<TcpStream> connect(const Address& address, EventLoop* loop);
  TcpStream(Fd socket, const Address& peer, EventLoop* loop);
  ~TcpStream() override;

  void on_ready(std::function<void()> ready) override;
  void want(bool to_receive, bool to_send) override;
  StreamProgress send(std::span<const iovec> parts) override;
  StreamProgress send_in_place(std::span<const iovec> parts) override;
  bool is_drained() const override;
  size_t undelivered_bytes() const override;
  std::optional<Address> own_address() const override;
  bool was_hung_up_on() const override { return was_hung_up_on_; }
  StreamProgress receive(std::span<const iovec> parts) override;
  Address peer() const override { return peer_; }

  // Sleeps until the stream can do what is wanted of it, for at most `limit`.
  void wait(Duration limit) const;

 private:
  StreamProgress outcome(ssize_t result);

  Fd socket_;
  Address peer_;
  EventLoop* loop_;
  uint32_t events_ = EPOLLIN;
  StreamState state_ = StreamState::kOpen;
  bool was_hung_up_on_ = false;
  bool has_sent_in_place_ = false;
  std::unique_ptr<EventLoop::Watch> watch_;
  std::unique_ptr<Timer> failure_;  // Reports the end of a stream that could not be watched.
};

// The IP address, with no port, from which this host would call `peer`. Empty if it has no route.
std::string own_address_towards(const Address& peer);

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(EventLoop& loop) : loop_(loop) {}

  std::unique_ptr<Stream> connect(const Address& address) override;
  Result<std::unique_ptr<Listener>> listen(const Address& address, Acceptor accept) override;

 private:
  EventLoop& loop_;
};

}  // namespace spillway
