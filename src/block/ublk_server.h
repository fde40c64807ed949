#pragma once

#include <array>

#include "base/size.h"
#include "block/command_ring.h"
#include "block/device.h"
#include "block/locked_buffer.h"
#include "block/queue_settings.h"
#include "block/short_reads.h"
#include "os/event_loop.h"

namespace spillway::block {

constexpr uint32_t kSectorSize = 512;  // The kernel's unit, whatever a device's blocks are.

// Serves a Device as the one queue of a ublk device, on the thread of an event loop. Each tag has
// a buffer of its own, so no request waits behind another.
class UblkServer {
 public:
  // `channel` is the device's /dev/ublkcN. The other arguments must outlive the server, and the
  // device must finish no request after the server has been destroyed.
  static Result<std::unique_ptr<UblkServer>> start(EventLoop& loop, Fd channel, Device& device);

 private:
  UblkServer(EventLoop& loop, Fd channel, Device& device, LockedBuffer buffers, CommandRing ring);

  Status fetch_all_tags();
  Status map_descriptors();
  void receive();
  void dispatch(uint16_t tag);
  void submit(uint16_t tag, Operation operation);
  void finish(uint16_t tag, bool ok);
  void add_command(uint8_t number, uint16_t tag, int32_t result);
  void send_commands();
  std::byte* buffer_of(uint16_t tag) const;

  EventLoop& loop_;
  Fd channel_;
  Device& device_;
  LockedBuffer buffers_;
  LockedBuffer descriptors_;  // The kernel describes each tag's request here.
  CommandRing ring_;
  std::array<uint32_t, kMaxRequests> lengths_{};  // How much of each tag's request is being served.
  ShortReads short_reads_;
  std::unique_ptr<Timer> send_;
  std::unique_ptr<EventLoop::Watch> watch_;
  bool has_lost_tags_ = false;
};

}  // namespace spillway::block
