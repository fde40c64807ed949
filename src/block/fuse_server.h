#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "block/command_ring.h"
#include "block/device.h"
#include "block/locked_buffer.h"
#include "block/short_reads.h"
#include "os/event_loop.h"

namespace spillway::block {

// Serves a Device as the file of mount_fuse_file(), on the thread of an event loop. It has a buffer
// for every request that the kernel may have in flight, so none waits behind another.
class FuseServer {
 public:
  // Takes over the requests that an earlier server left unanswered. All arguments must outlive the
  // server, and the device must finish no request after the server has been destroyed.
  static Result<std::unique_ptr<FuseServer>> start(EventLoop& loop, const Fd& connection,
                                                   Device& device);
  FuseServer(const FuseServer&) = delete;

 private:
  struct Slot;

  FuseServer(EventLoop& loop, const Fd& connection, Device& device, LockedBuffer slots);

  void receive();
  void dispatch(Slot& slot);
  void submit(Slot& slot, Operation operation, uint64_t offset, uint64_t length);
  void on_done(Slot& slot, bool ok);
  template <typename Answer>
  void answer(Slot& slot, const Answer& body);
  // Sends the first `length` bytes of the slot's data, and frees the slot.
  void reply(Slot& slot, int error, uint32_t length = 0);
  void free(Slot& slot);
  void run_soft_interrupts() const;

  EventLoop& loop_;
  const Fd& connection_;
  Device& device_;
  LockedBuffer slots_;
  Result<CommandRing> pin_;
  std::vector<Slot*> free_;  // The one used last is used next, as it is in the processor's cache.
  ShortReads short_reads_;
  std::unique_ptr<Timer> after_replies_;
  Fd unbound_socket_;
  std::unique_ptr<EventLoop::Watch> watch_;  // None once the connection has ended.
};

}  // namespace spillway::block
