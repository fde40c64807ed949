#include "os/local_socket.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "os/process_identity.h"
#include "os/tcp.h"

namespace spillway {
namespace {

// A socket's address has room for only 107 bytes of path, so it goes by way of its open directory.
class LocalAddress {
 public:
  static Result<LocalAddress> of(const Path& path) {
    LocalAddress address;
    TRY_ASSIGN(address.directory_, open_file(path.parent_path() / ".", O_PATH | O_DIRECTORY));
    const std::string name = path_to(address.directory_) / path.filename();
    if (name.size() >= sizeof(address.raw_.sun_path)) {
      return error_from_errno(ENAMETOOLONG, path.string());
    }
    name.copy(address.raw_.sun_path, name.size());
    return address;
  }

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&raw_); }

 private:
  Fd directory_;
  sockaddr_un raw_{.sun_family = AF_UNIX};
};

std::optional<ucred> peer_of(const Fd& socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  const bool known = ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0;
  return known ? std::optional(peer) : std::nullopt;
}

// A connection from a user who is not trusted. That user can pass a descriptor along, and whoever
// drops the last reference to it may sleep for as long as the user likes, as over SO_LINGER. So
// bytes that come with one are never taken, and end the stream.
class UntrustedStream final : public Stream {
 public:
  UntrustedStream(EventLoop& loop, Fd socket, std::shared_ptr<SocketCloser> closer)
      : socket_(socket.get()),
        stream_(adopt_socket(loop, std::move(socket))),
        closer_(std::move(closer)) {
    const int yes = 1;  // Or a read would discard urgent bytes, and what came with them.
    ::setsockopt(socket_, SOL_SOCKET, SO_OOBINLINE, &yes, sizeof yes);
  }

  ~UntrustedStream() override {
    ::shutdown(socket_, SHUT_RD);
    if (char next = 0; ::recv(socket_, &next, 1, MSG_PEEK | MSG_DONTWAIT) != 0) {
      Fd last(::fcntl(socket_, F_DUPFD_CLOEXEC, 0));
      if (last) {
        stream_.reset();
        closer_->close(std::move(last));
      } else {
        close_without_waiting([this] { stream_.reset(); });
      }
    }
  }

  void on_ready(std::function<void()> ready) override { stream_->on_ready(std::move(ready)); }
  void want(bool to_receive, bool to_send) override { stream_->want(to_receive, to_send); }
  StreamProgress send(std::span<const iovec> parts) override { return stream_->send(parts); }
  Address peer() const override { return stream_->peer(); }

  StreamProgress receive(std::span<const iovec> parts) override {
    iovec first = parts.front();
    msghdr message{.msg_iov = &first, .msg_iovlen = 1};
    const ssize_t waiting = ::recvmsg(socket_, &message, MSG_PEEK | MSG_DONTWAIT);
    if (waiting < 0 && (errno == EAGAIN || errno == EINTR)) {
      return {};
    }
    if (waiting <= 0 || (message.msg_flags & MSG_CTRUNC) != 0) {
      return {0, StreamState::kBroken};
    }
    first.iov_len = waiting;
    return stream_->receive({&first, 1});
  }

 private:
  const int socket_;  // The stream owns it.
  std::unique_ptr<Stream> stream_;
  const std::shared_ptr<SocketCloser> closer_;
};

Status check_vacant(const Path& path) {
  struct stat existing {};
  if (::lstat(path.c_str(), &existing) != 0) {
    return {};
  }
  if (!S_ISSOCK(existing.st_mode)) {
    return failure("{} already exists, and is not a socket", path.string());
  }
  const Result<Fd> probe = connect_local(path, 0s);
  if (probe ? !is_kept_only_by_disk(peer_of(*probe).value_or(ucred{}).pid)
            : probe.error().code != ECONNREFUSED) {
    return failure("another process is already listening on {}", path.string());
  }
  return {};
}

// Listens under a draft name first, so that nobody who sees the real one is refused.
Result<Fd> listen_local(const Path& path, mode_t mode) {
  TRY(check_vacant(path));
  const Path draft = path.parent_path() / fmt::format(".spillway-{}.sock", ::getpid());
  TRY_ASSIGN(const LocalAddress address, LocalAddress::of(draft));
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  ::unlink(draft.c_str());
  if (!socket || ::bind(socket.get(), address.get(), sizeof(sockaddr_un)) != 0 ||
      ::chmod(draft.c_str(), mode) != 0 || ::listen(socket.get(), SOMAXCONN) != 0 ||
      ::rename(draft.c_str(), path.c_str()) != 0) {
    const Error error = errno_failure("listen on {}", path.string());
    ::unlink(draft.c_str());
    return error;
  }
  return socket;
}

}  // namespace

bool is_trusted(const ucred& caller) {
  return caller.uid == 0 || caller.uid == ::geteuid();
}

Result<Fd> connect_local(const Path& path, Duration patience) {
  TRY_ASSIGN(const LocalAddress address, LocalAddress::of(path));
  const int blocking = patience > 0s ? 0 : SOCK_NONBLOCK;
  Fd socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | blocking, 0));
  const timeval timeout{.tv_sec = patience / 1s, .tv_usec = patience % 1s / 1us};
  if (!socket ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout)) != 0 ||
      ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout)) != 0 ||
      ::connect(socket.get(), address.get(), sizeof(sockaddr_un)) != 0) {
    return errno_failure("connect");
  }
  return socket;
}

Result<Fd> connect_to_rightful(const Path& path, Duration patience) {
  TRY_ASSIGN(Fd socket, connect_local(path, patience));
  const std::optional<ucred> listener = peer_of(socket);
  struct stat directory {};
  if (!listener || ::stat((path.parent_path() / ".").c_str(), &directory) != 0) {
    return errno_failure("identify the listener");
  }
  if (listener->uid != 0 && listener->uid != ::geteuid() && listener->uid != directory.st_uid) {
    return failure("user {} listens there, and does not own the directory", listener->uid);
  }
  return socket;
}

// Once connected, a Unix socket differs from a TCP one only in having no address.
std::unique_ptr<Stream> adopt_socket(EventLoop& loop, Fd socket) {
  ::fcntl(socket.get(), F_SETFL, O_NONBLOCK);
  return std::make_unique<TcpStream>(std::move(socket), Address(), &loop);
}

Result<std::unique_ptr<LocalListener>> LocalListener::open(EventLoop& loop, const Path& path,
                                                           mode_t mode, Acceptor accept) {
  TRY_ASSIGN(Fd socket, listen_local(path, mode));
  std::unique_ptr<LocalListener> listener(
      new LocalListener(loop, path, std::move(socket), std::move(accept)));
  listener->closer_ = std::make_shared<SocketCloser>(loop, [path, mode](bool is_behind) {
    ::chmod(path.c_str(), is_behind ? mode & S_IRWXU : mode);  // Or they could pile up without end.
  });
  TRY_ASSIGN(listener->watch_,
             loop.watch(listener->socket_.get(), EPOLLIN,
                        [self = listener.get()](uint32_t) { self->accept_one(); }));
  return listener;
}

LocalListener::LocalListener(EventLoop& loop, Path path, Fd socket, Acceptor accept)
    : loop_(loop),
      path_(std::move(path)),
      socket_(std::move(socket)),
      accept_(std::move(accept)),
      resume_(loop.new_timer([this] { watch_->set_events(EPOLLIN); })) {}

LocalListener::~LocalListener() {
  ::unlink(path_.c_str());
  close_without_waiting([this] {  // Connections that were never accepted go with it.
    watch_.reset();
    socket_.reset();
  });
}

void LocalListener::accept_one() {
  Fd socket(::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
  if (!socket && errno != EAGAIN) {
    watch_->set_events(0);
    resume_->set(loop_.now() + kAcceptPause);
  }
  if (const std::optional<ucred> caller = peer_of(socket)) {
    accept_(is_trusted(*caller)
                ? adopt_socket(loop_, std::move(socket))
                : std::make_unique<UntrustedStream>(loop_, std::move(socket), closer_),
            *caller);
  }
}

}  // namespace spillway
