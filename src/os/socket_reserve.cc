#include "os/socket_reserve.h"

#include <sys/socket.h>

#include <atomic>
#include <map>
#include <mutex>

#include "base/size.h"
#include "base/text.h"
#include "os/file.h"

namespace spillway {
namespace {

constexpr int kSocketReserve = 256 * kKiB;
constexpr size_t kMostSpareSockets = 256;

struct SpareSockets {
  std::mutex mutex;
  std::atomic<size_t> wanted = 0;  // Of each family that is in use.
  std::map<int, std::vector<Fd>> by_family;
};

// Never destroyed, since threads may connect while the process exits.
SpareSockets& spare_sockets() {
  static auto* const spares = new SpareSockets;
  return *spares;
}

Fd plain_tcp_socket(int family) {
  return Fd(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

void top_up(std::vector<Fd>& sockets, int family, size_t wanted) {
  while (sockets.size() < wanted) {
    Fd socket = plain_tcp_socket(family);
    if (::setsockopt(socket.get(), SOL_SOCKET, SO_RESERVE_MEM, &kSocketReserve,
                     sizeof kSocketReserve) != 0) {
      return;
    }
    sockets.push_back(std::move(socket));
  }
}

}  // namespace

uint64_t tcp_memory_limit() {
  const std::string limits = read_file("/proc/sys/net/ipv4/tcp_mem").value_or("");
  return to_number(limits.substr(limits.rfind('\t') + 1)) * kPageSize;
}

void start_reserving_socket_memory() {
  SpareSockets& spares = spare_sockets();
  const std::lock_guard lock(spares.mutex);
  spares.wanted = std::clamp<size_t>(tcp_memory_limit() / 4 / kSocketReserve, 1, kMostSpareSockets);
  top_up(spares.by_family[AF_INET], AF_INET, spares.wanted);
}

uint64_t spare_socket_reserve() {
  return spare_sockets().wanted * kSocketReserve;
}

Fd new_tcp_socket(int family) {
  SpareSockets& spares = spare_sockets();
  const std::lock_guard lock(spares.mutex);
  std::vector<Fd>& sockets = spares.by_family[family];
  top_up(sockets, family, spares.wanted);
  if (sockets.empty()) {
    return plain_tcp_socket(family);
  }
  Fd socket = std::move(sockets.back());
  sockets.pop_back();
  return socket;
}

}  // namespace spillway
