#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <string>

namespace spillway::swap {

// How much is queued in the TCP and UDP sockets of processes, in any network namespace and on
// either version of cgroups. Each namespace is read once, so use a new object for each survey.
class SocketQueues {
 public:
  // Processes are not searched for their sockets in a namespace that has less than `least_bytes`.
  explicit SocketQueues(uint64_t least_bytes);

  // A socket that several processes share counts for the first that is asked about.
  uint64_t take_bytes_of(pid_t process);
  // The memory that so many queued bytes take, once all processes have been asked about. It is
  // their share of what the host's sockets take, which packets that are small or out of order
  // multiply.
  uint64_t memory_for(uint64_t queued_bytes) const;

 private:
  using BytesBySocket = std::map<std::string, uint64_t>;  // By its name in /proc/PID/fd.

  BytesBySocket read_namespace_of(pid_t process);

  uint64_t least_bytes_;
  uint64_t memory_bytes_;
  uint64_t queued_bytes_ = 0;
  std::map<std::string, BytesBySocket> namespaces_;
};

}  // namespace spillway::swap
