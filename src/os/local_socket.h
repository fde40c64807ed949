#pragma once

#include <sys/socket.h>

#include <functional>
#include <memory>

#include "env/network.h"
#include "os/event_loop.h"
#include "os/file.h"
#include "os/socket_closer.h"

namespace spillway {

// Whether that is root, or this process's own user.
bool is_trusted(const ucred& caller);

// Connects to a Unix stream socket, waiting up to `patience` if its backlog is full. Sends and
// receives on the result wait as long; with no patience, nothing ever blocks.
Result<Fd> connect_local(const Path& path, Duration patience);

// The same, but only to a listener that has a right to the path: root, this process's user, or the
// owner of the directory. In a directory such as /tmp, anybody could take a dead listener's place.
Result<Fd> connect_to_rightful(const Path& path, Duration patience);

// Makes a connected socket a stream that reports to the loop.
std::unique_ptr<Stream> adopt_socket(EventLoop& loop, Fd socket);

// Accepts connections on a Unix stream socket, and removes the socket when destroyed.
class LocalListener {
 public:
  // With the kernel's word for who connected.
  using Acceptor = std::function<void(std::unique_ptr<Stream>, const ucred& caller)>;

  // Replaces a socket that a dead process left, but nothing else. Once the path exists, it has its
  // permissions and accepts connections.
  static Result<std::unique_ptr<LocalListener>> open(EventLoop& loop, const Path& path, mode_t mode,
                                                     Acceptor accept);
  ~LocalListener();

 private:
  LocalListener(EventLoop& loop, Path path, Fd socket, Acceptor accept);
  void accept_one();

  EventLoop& loop_;
  Path path_;
  Fd socket_;
  Acceptor accept_;
  std::shared_ptr<SocketCloser> closer_;
  std::unique_ptr<EventLoop::Watch> watch_;
  std::unique_ptr<Timer> resume_;
};

}  // namespace spillway
