#pragma once

#include <vector>

#include "block/device.h"
#include "block/locked_buffer.h"
#include "block/nbd_wire.h"
#include "env/network.h"
#include "os/event_loop.h"

namespace spillway::block {

// Serves a Device to the kernel's NBD driver, on the thread of an event loop. It has a buffer for
// every tag, so no request waits behind another. If the kernel drops the socket, it gets another.
class NbdServer {
 public:
  // Gives the kernel one end of a new socket, and returns the other. EBUSY means "not yet".
  using Reconnect = std::function<Result<Fd>()>;

  // The loop and the device must outlive the server, and the device must finish no request after
  // the server has been destroyed.
  static Result<std::unique_ptr<NbdServer>> start(EventLoop& loop, Reconnect reconnect,
                                                  Device& device);

 private:
  // One request, from its header to the end of its reply.
  struct Slot {
    std::byte* data;
    uint64_t connection;  // Which socket it came on.
    nbd::RequestHeader request;
    nbd::SimpleReply reply;
  };

  NbdServer(EventLoop& loop, Reconnect reconnect, Device& device, LockedBuffer buffers);

  Status connect();
  void connect_again();
  void drop_connection();
  void receive();
  // Whether all of the parts have now been sent or received, `done` bytes of them earlier.
  template <typename Transfer>
  bool advance(Transfer transfer, size_t& done, iovec header, iovec payload);
  void dispatch(Slot& slot);
  void finish(Slot& slot, bool ok);
  void send();
  void free(Slot& slot);

  EventLoop& loop_;
  Reconnect reconnect_;
  Device& device_;
  LockedBuffer buffers_;
  std::vector<Slot> slots_;
  std::vector<Slot*> free_;      // The next request is received into the last.
  std::vector<Slot*> finished_;  // The first one's reply is sent next.
  size_t received_ = 0;          // Of that request,
  size_t sent_ = 0;              // and of that reply.
  uint64_t connection_ = 0;
  std::unique_ptr<Stream> stream_;  // None between two sockets.
  std::unique_ptr<Timer> send_;
  std::unique_ptr<Timer> connect_;
};

}  // namespace spillway::block
