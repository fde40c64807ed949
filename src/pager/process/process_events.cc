#include "pager/process/process_events.h"

#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <cstring>

namespace spillway {

Result<ProcessEvents> ProcessEvents::subscribe(uint32_t kinds,
                                               std::span<const sock_filter> filter) {
  // From any other, the kernel would ignore the subscription without a word.
  constexpr ino_t kHostPidNamespace = 0xEFFF'FFFC;
  if (struct stat own{}; ::stat("/proc/self/ns/pid", &own) < 0 || own.st_ino != kHostPidNamespace) {
    return failure("the pager is not in the host's PID namespace");
  }
  ProcessEvents events(
      Fd(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_CONNECTOR)));
  const sockaddr_nl group{.nl_family = AF_NETLINK, .nl_groups = CN_IDX_PROC};
  TRY(events.set_filter(filter));
  if (::bind(events.fd().get(), reinterpret_cast<const sockaddr*>(&group), sizeof group) < 0 ||
      !events.listen_to(kinds)) {
    return errno_failure("cannot reach the process connector");
  }
  return events;
}

Status ProcessEvents::set_filter(std::span<const sock_filter> filter) const {
  const sock_fprog program{static_cast<uint16_t>(filter.size()),
                           const_cast<sock_filter*>(filter.data())};
  if (::setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) < 0) {
    return errno_failure("cannot filter the process connector");
  }
  return {};
}

bool ProcessEvents::listen_to(uint32_t kinds) const {
  const std::array<uint32_t, 2> wish = {PROC_CN_MCAST_LISTEN, kinds};
  std::array<std::byte, kEventOffset + sizeof wish> message;
  const nlmsghdr outer{.nlmsg_len = message.size(), .nlmsg_type = NLMSG_DONE};
  const cn_msg inner{.id = {CN_IDX_PROC, CN_VAL_PROC}, .len = sizeof wish};
  std::memcpy(message.data(), &outer, sizeof outer);
  std::memcpy(&message[sizeof outer], &inner, sizeof inner);
  std::memcpy(&message[kEventOffset], wish.data(), sizeof wish);
  return ::send(socket_.get(), message.data(), message.size(), 0) > 0;
}

Result<proc_event> ProcessEvents::read() const {
  std::array<std::byte, kEventOffset + sizeof(proc_event)> message{};
  if (::recv(socket_.get(), message.data(), message.size(), 0) < 0) {
    return errno_failure("read the process connector");
  }
  proc_event event;
  std::memcpy(&event, &message[kEventOffset], sizeof event);
  return event;
}

}  // namespace spillway
