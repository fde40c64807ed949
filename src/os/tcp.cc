#include "os/tcp.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "os/limits.h"
#include "os/socket_reserve.h"
#include "os/splicer.h"

namespace spillway {
namespace {

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int kAcceptsPerTurn = 32;
constexpr size_t kIpv4Offset = 12;  // Within Address::ip.

struct SocketAddress {
  union {
    sockaddr any;
    sockaddr_in v4;
    sockaddr_in6 v6{};
  };
  socklen_t size = sizeof v6;

  static SocketAddress from(const Address& address) {
    SocketAddress result;
    if (address.is_ipv4()) {
      result.v4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
      std::memcpy(&result.v4.sin_addr, &address.ip[kIpv4Offset], sizeof v4.sin_addr);
    } else {
      result.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
      std::memcpy(&result.v6.sin6_addr, address.ip.data(), address.ip.size());
    }
    return result;
  }

  Address to_address() const {
    if (any.sa_family == AF_INET) {
      return Address::ipv4(ntohl(v4.sin_addr.s_addr), ntohs(v4.sin_port));
    }
    Address address{.port = ntohs(v6.sin6_port)};
    std::memcpy(address.ip.data(), &v6.sin6_addr, address.ip.size());
    return address;
  }
};

void enable(const Fd& socket, int level, int option) {
  const int on = 1;
  ::setsockopt(socket.get(), level, option, &on, sizeof on);
}

msghdr message_of(std::span<const iovec> parts) {
  return {.msg_iov = const_cast<iovec*>(parts.data()),
          .msg_iovlen = std::min<size_t>(parts.size(), IOV_MAX)};
}

constexpr Duration kTurningAwayLogInterval = 1min;

class TcpListener final : public Listener {
 public:
  TcpListener(EventLoop& loop, Fd socket, Address address, Network::Acceptor accept)
      : loop_(loop),
        socket_(std::move(socket)),
        address_(address),
        accept_(std::move(accept)),
        resume_(loop.new_timer([this] { watch_->set_events(EPOLLIN); })) {}

  Status start() {
    TRY_ASSIGN(watch_, loop_.watch(socket_.get(), EPOLLIN, [this](uint32_t) { accept_some(); }));
    return {};
  }

  Address address() const override { return address_; }

 private:
  void accept_some() {
    for (int i = 0; i < kAcceptsPerTurn; ++i) {
      SocketAddress peer;
      Fd socket(::accept4(socket_.get(), &peer.any, &peer.size, kSocketFlags));
      if (!socket) {
        if (errno != EAGAIN && errno != ECONNABORTED) {
          pause(errno_failure("accept on {}", address_.to_string()));
        }
        return;
      }
      if (is_short_of_descriptors()) {
        note_turned_away();
        continue;
      }
      accept_(std::make_unique<TcpStream>(std::move(socket), peer.to_address(), &loop_));
    }
  }

  void note_turned_away() {
    if (loop_.now() >= quiet_until_) {
      quiet_until_ = loop_.now() + kTurningAwayLogInterval;
      spdlog::warn("turning callers away from {} for want of descriptors; raise `ulimit -Hn`",
                   address_.to_string());
    }
  }

  void pause(const Error& error) {
    spdlog::warn("{}", error.message);
    watch_->set_events(0);
    resume_->set(loop_.now() + kAcceptPause);
  }

  EventLoop& loop_;
  Fd socket_;
  Address address_;
  Network::Acceptor accept_;
  std::unique_ptr<EventLoop::Watch> watch_;
  std::unique_ptr<Timer> resume_;
  Instant quiet_until_ = Instant::min();
};

}  // namespace

void avoid_pacing(const Fd& socket) {
  std::array<char, 16> current{};
  socklen_t size = current.size() - 1;
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, current.data(), &size);
  if (!std::string_view(current.data()).starts_with("bbr")) {
    return;
  }
  for (const std::string_view name : {"cubic", "reno"}) {
    if (::setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0) {
      return;
    }
  }
}

std::unique_ptr<TcpStream> TcpStream::connect(const Address& address, EventLoop* loop) {
  const SocketAddress target = SocketAddress::from(address);
  auto stream = std::make_unique<TcpStream>(new_tcp_socket(target.any.sa_family), address, loop);
  avoid_pacing(stream->socket_);
  // A local port that happens to be a dead donor's must not keep that donor from restarting.
  enable(stream->socket_, SOL_SOCKET, SO_REUSEADDR);
  if (::connect(stream->socket_.get(), &target.any, target.size) != 0 && errno != EINPROGRESS) {
    stream->outcome(-1);
  }
  return stream;
}

TcpStream::TcpStream(Fd socket, const Address& peer, EventLoop* loop)
    : socket_(std::move(socket)), peer_(peer), loop_(loop) {
  enable(socket_, IPPROTO_TCP, TCP_NODELAY);
}

// Otherwise the kernel would go on trying for minutes, and keep that memory meanwhile.
TcpStream::~TcpStream() {
  if (has_sent_in_place_ && !is_drained()) {
    const linger discard{.l_onoff = 1, .l_linger = 0};
    ::setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  }
}

void TcpStream::on_ready(std::function<void()> ready) {
  if (loop_ == nullptr) {
    return;
  }
  watch_.reset();
  if (auto watch = loop_->watch(socket_.get(), events_, [ready](uint32_t) { ready(); })) {
    watch_ = *std::move(watch);
    return;
  }
  state_ = StreamState::kBroken;
  failure_ = loop_->new_timer(std::move(ready));
  failure_->set_soon();
}

void TcpStream::want(bool to_receive, bool to_send) {
  events_ = (to_receive ? uint32_t{EPOLLIN} : 0) | (to_send ? uint32_t{EPOLLOUT} : 0);
  if (watch_) {
    watch_->set_events(events_);
  }
}

StreamProgress TcpStream::send(std::span<const iovec> parts) {
  if (state_ != StreamState::kOpen) {
    return {0, state_};
  }
  const msghdr message = message_of(parts);
  const ssize_t result =
      parts.size() == 1 ? ::send(socket_.get(), parts[0].iov_base, parts[0].iov_len, MSG_NOSIGNAL)
                        : ::sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  // What the other end sent before it went can still be received.
  const bool has_gone = result < 0 && (errno == EPIPE || errno == ECONNRESET);
  return has_gone ? StreamProgress{0, StreamState::kBroken} : outcome(result);
}

StreamProgress TcpStream::send_in_place(std::span<const iovec> parts) {
  if (state_ != StreamState::kOpen) {
    return {0, state_};
  }
  const iovec& first = parts.front();
  const StreamProgress head =
      outcome(::send(socket_.get(), first.iov_base, first.iov_len, MSG_NOSIGNAL | MSG_MORE));
  if (head.bytes < first.iov_len) {
    return head;
  }
  has_sent_in_place_ = true;
  const std::optional<ssize_t> spliced = splice_to(socket_, parts.subspan(1));
  const StreamProgress rest = spliced ? outcome(*spliced) : send(parts.subspan(1));
  return {head.bytes + rest.bytes, rest.state};
}

bool TcpStream::is_drained() const {
  int unacknowledged = 0;
  return ::ioctl(socket_.get(), SIOCOUTQ, &unacknowledged) == 0 && unacknowledged == 0;
}

std::optional<Address> TcpStream::own_address() const {
  SocketAddress own;
  return ::getsockname(socket_.get(), &own.any, &own.size) == 0 ? std::optional(own.to_address())
                                                                : std::nullopt;
}

size_t TcpStream::undelivered_bytes() const {
  int unacknowledged = 0;
  return ::ioctl(socket_.get(), SIOCOUTQ, &unacknowledged) == 0 ? unacknowledged : 0;
}

StreamProgress TcpStream::receive(std::span<const iovec> parts) {
  if (state_ != StreamState::kOpen) {
    return {0, state_};
  }
  msghdr message = message_of(parts);
  const ssize_t result = parts.size() == 1
                             ? ::recv(socket_.get(), parts[0].iov_base, parts[0].iov_len, 0)
                             : ::recvmsg(socket_.get(), &message, 0);
  was_hung_up_on_ |= result == 0 || (result < 0 && errno == ECONNRESET);
  if (result == 0) {
    state_ = StreamState::kBroken;
  }
  return outcome(result);
}

StreamProgress TcpStream::outcome(ssize_t result) {
  if (result < 0 && errno != EAGAIN && errno != EINTR) {
    state_ = errno == ECONNREFUSED ? StreamState::kRefused : StreamState::kBroken;
  }
  return {static_cast<size_t>(std::max<ssize_t>(result, 0)), state_};
}

void TcpStream::wait(Duration limit) const {
  static_assert(POLLIN == EPOLLIN && POLLOUT == EPOLLOUT);
  pollfd source{.fd = socket_.get(), .events = static_cast<short>(events_)};
  const timespec timeout{.tv_sec = limit / 1s, .tv_nsec = (limit % 1s).count()};
  ::ppoll(&source, 1, &timeout, nullptr);
}

std::unique_ptr<Stream> TcpNetwork::connect(const Address& address) {
  return TcpStream::connect(address, &loop_);
}

Result<std::unique_ptr<Listener>> TcpNetwork::listen(const Address& address, Acceptor accept) {
  SocketAddress local = SocketAddress::from(address);
  Fd socket(::socket(local.any.sa_family, SOCK_STREAM | kSocketFlags, 0));
  if (!socket) {
    return errno_failure("create a socket for {}", address.to_string());
  }
  enable(socket, SOL_SOCKET, SO_REUSEADDR);
  avoid_pacing(socket);
  if (::bind(socket.get(), &local.any, local.size) != 0 || ::listen(socket.get(), SOMAXCONN) != 0 ||
      ::getsockname(socket.get(), &local.any, &local.size) != 0) {
    return errno_failure("listen on {}", address.to_string());
  }
  auto listener = std::make_unique<TcpListener>(loop_, std::move(socket), local.to_address(),
                                                std::move(accept));
  TRY(listener->start());
  return listener;
}

std::string own_address_towards(const Address& peer) {
  SocketAddress address = SocketAddress::from(peer);
  const Fd socket(::socket(address.any.sa_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (::connect(socket.get(), &address.any, address.size) != 0 ||
      ::getsockname(socket.get(), &address.any, &address.size) != 0) {
    return "";
  }
  return Address{address.to_address().ip}.to_string();
}

}  // namespace spillway
