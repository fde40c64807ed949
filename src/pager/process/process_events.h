#pragma once

#include <linux/cn_proc.h>
#include <linux/connector.h>
#include <linux/filter.h>
#include <linux/netlink.h>

#include <cstddef>
#include <span>

#include "base/result.h"
#include "os/fd.h"

namespace spillway {

// A subscription to the kernel's process connector, which tells of the whole host. Nothing waits
// for an event to be read.
class ProcessEvents {
 public:
  static constexpr uint32_t kExit = 0x8000'0000;
  static constexpr uint32_t kDump = 0x4000'0000;
  static constexpr uint32_t kNonzeroExit = 0x2000'0000;

  // For a filter: loads the word at this offset of a proc_event, in the network's byte order.
  static constexpr sock_filter load(size_t offset) {
    return BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(kEventOffset + offset));
  }

  // Works only in the host's own PID and network namespaces.
  static Result<ProcessEvents> subscribe(uint32_t kinds, std::span<const sock_filter> filter);

  const Fd& fd() const { return socket_; }
  Status set_filter(std::span<const sock_filter> filter) const;
  // Does not wait. EAGAIN if there is none, and ENOBUFS if some have been dropped.
  Result<proc_event> read() const;

 private:
  static constexpr size_t kEventOffset = sizeof(nlmsghdr) + sizeof(cn_msg);

  explicit ProcessEvents(Fd socket) : socket_(std::move(socket)) {}

  bool listen_to(uint32_t kinds) const;

  Fd socket_;
};

}  // namespace spillway
