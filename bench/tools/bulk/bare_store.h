#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <string_view>

#include "common.h"

// The least that a donor could be: blocks of 256 KiB in memory, behind blocking TCP on loopback.
// A read is a block's number, answered by its bytes. A write is both, answered by one byte.
namespace bulk {

constexpr size_t kBlock = 256 << 10;

struct Connection {
  int client;
  int server;
};

inline Connection connect_over_loopback() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  const int listener = ::socket(AF_INET, SOCK_STREAM, 0);
  const int client = ::socket(AF_INET, SOCK_STREAM, 0);
  for (const int socket : {listener, client}) {
    constexpr int kOn = 1;
    constexpr std::string_view kUnpaced = "reno";  // BBR would spread each block out in time.
    ::setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &kOn, sizeof kOn);
    ::setsockopt(socket, IPPROTO_TCP, TCP_CONGESTION, kUnpaced.data(), kUnpaced.size());
  }
  require(::bind(listener, generic, size) == 0 && ::listen(listener, 1) == 0 &&
              ::getsockname(listener, generic, &size) == 0 && ::connect(client, generic, size) == 0,
          "connect over loopback");
  const int server = ::accept(listener, nullptr, nullptr);
  ::close(listener);
  return {client, server};
}

inline bool send_all(int socket, const void* data, size_t size, int flags = 0) {
  return ::send(socket, data, size, flags | MSG_NOSIGNAL) == static_cast<ssize_t>(size);
}

inline bool receive_all(int socket, void* data, size_t size) {
  return ::recv(socket, data, size, MSG_WAITALL) == static_cast<ssize_t>(size);
}

inline void serve_reads(int socket, const char* store) {
  uint64_t block = 0;
  while (receive_all(socket, &block, sizeof block) &&
         send_all(socket, store + block * kBlock, kBlock)) {
  }
}

inline void serve_writes(int socket, char* store) {
  uint64_t block = 0;
  while (receive_all(socket, &block, sizeof block) &&
         receive_all(socket, store + block * kBlock, kBlock) && send_all(socket, "", 1)) {
  }
}

}  // namespace bulk
