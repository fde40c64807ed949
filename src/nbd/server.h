#pragma once

#include <list>
#include <memory>
#include <optional>

#include "nbd/connection.h"
#include "os/local_socket.h"

namespace spillway::nbd {

// Serves a page store as a disk, to several clients at once, on a Unix socket that only its owner
// may use. It must outlive every batch that it has given to the store.
class Server {
 public:
  static Result<std::unique_ptr<Server>> open(EventLoop& loop, const Path& socket, PageStore& store,
                                              uint64_t size);

  // Lets no further request reach the store. The only call allowed afterwards is the destructor.
  void stop();

 private:
  Server(Clock& clock, PageStore& store, uint64_t size)
      : clock_(clock), device_(clock, store, size, block::BlockDevice::Unwritten::kZeros) {}

  void accept(std::unique_ptr<Stream> stream);

  Clock& clock_;
  block::BlockDevice device_;
  std::list<std::optional<Connection>> connections_;
  std::unique_ptr<LocalListener> listener_;
};

}  // namespace spillway::nbd
