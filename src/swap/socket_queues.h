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
  explicit SocketQueues(uint64_t least_bytes) : least_bytes_(least_bytes) {}

  // A socket that several processes share counts for the first that is asked about.
  uint64_t take_bytes_of(pid_t process);

 private:
  using BytesBySocket = std::map<std::string, uint64_t>;  // By its name in /proc/PID/fd.

  BytesBySocket read_namespace_of(pid_t process) const;

  uint64_t least_bytes_;
  std::map<std::string, BytesBySocket> namespaces_;
};

}  // namespace spillway::swap
