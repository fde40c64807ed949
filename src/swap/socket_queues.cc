#include "swap/socket_queues.h"

#include "base/size.h"
#include "base/text.h"
#include "os/file.h"
#include "os/socket_reserve.h"

namespace spillway::swap {
namespace {

// Empty if the process or its descriptor has gone.
std::string target_of_link(const Path& link) {
  std::error_code gone;
  return std::filesystem::read_symlink(link, gone);
}

// Of all namespaces. The kernel's count includes our reserve, which is no memory.
uint64_t memory_of_all_sockets() {
  const std::string counts = read_file("/proc/net/sockstat").value_or("");
  uint64_t pages = 0;
  for (const std::string_view protocol : split(counts, '\n')) {
    pages += number_after(protocol, " mem ").value_or(0);
  }
  return minus_or_zero(pages * kPageSize, spare_socket_reserve());
}

}  // namespace

SocketQueues::SocketQueues(uint64_t least_bytes)
    : least_bytes_(least_bytes), memory_bytes_(memory_of_all_sockets()) {}

uint64_t SocketQueues::memory_for(uint64_t queued_bytes) const {
  constexpr uint64_t kMostOverhead = 16;
  return queued_bytes * std::clamp<uint64_t>(memory_bytes_ / (queued_bytes_ + 1), 1, kMostOverhead);
}

uint64_t SocketQueues::take_bytes_of(pid_t process) {
  if (memory_bytes_ < least_bytes_) {
    return 0;
  }
  const auto [entry, is_new] =
      namespaces_.try_emplace(target_of_link(fmt::format("/proc/{}/ns/net", process)));
  BytesBySocket& sockets = entry->second;
  if (is_new) {
    sockets = read_namespace_of(process);
  }
  if (sockets.empty()) {
    return 0;
  }
  uint64_t bytes = 0;
  for (const Path& descriptor : list_folder(fmt::format("/proc/{}/fd", process)).value_or({})) {
    if (const auto socket = sockets.extract(target_of_link(descriptor))) {
      bytes += socket.mapped();
    }
  }
  return bytes;
}

SocketQueues::BytesBySocket SocketQueues::read_namespace_of(pid_t process) {
  constexpr size_t kQueuesColumn = 4;  // "UNSENT:UNREAD"
  constexpr size_t kInodeColumn = 9;
  constexpr int kHexadecimal = 16;
  BytesBySocket sockets;
  uint64_t total = 0;
  for (const char* protocol : {"tcp", "tcp6", "udp", "udp6"}) {
    const std::string table =
        read_file(fmt::format("/proc/{}/net/{}", process, protocol)).value_or("");
    for (const std::string_view line : split(table, '\n')) {
      const std::vector<std::string_view> columns = split(line, ' ');
      if (columns.size() <= kInodeColumn) {
        continue;
      }
      for (const std::string_view queue : split(columns[kQueuesColumn], ':')) {
        if (const uint64_t bytes = to_number(queue, kHexadecimal)) {
          sockets[fmt::format("socket:[{}]", columns[kInodeColumn])] += bytes;
          total += bytes;
        }
      }
    }
  }
  queued_bytes_ += total;
  return total >= least_bytes_ ? sockets : BytesBySocket();
}

}  // namespace spillway::swap
