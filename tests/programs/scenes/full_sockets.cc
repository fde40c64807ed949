// A server that reads late, and its clients, which run outside the container.

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kClients = 8;

size_t bytes_per_client() {
  return oversize_pages() * kPage / kClients;
}

const sockaddr* server_address() {
  static const sockaddr_in kAddress{AF_INET, htons(9000), {htonl(INADDR_LOOPBACK)}, {}};
  return reinterpret_cast<const sockaddr*>(&kAddress);
}

HAZARD(clients_send_more_than_the_limit) {
  in_threads(kClients, [](size_t) {
    const int client = SYS(socket(AF_INET, SOCK_STREAM, 0));
    while (connect(client, server_address(), sizeof(sockaddr_in)) != 0) {
      usleep(100'000);
    }
    const std::vector<char> bytes(bytes_per_client(), 'x');
    SYS(send(client, bytes.data(), bytes.size(), MSG_NOSIGNAL));
    close(client);
  });
}

HAZARD(server_reads_late) {
  const int listener = SYS(socket(AF_INET, SOCK_STREAM, 0));
  const auto room = static_cast<int>(bytes_per_client());
  SYS(setsockopt(listener, SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room));
  SYS(bind(listener, server_address(), sizeof(sockaddr_in)));
  SYS(listen(listener, kClients));
  std::vector<char> buffer(16 * kPage);
  std::vector<int> clients;
  while (clients.size() < kClients) {
    clients.push_back(SYS(accept(listener, nullptr, nullptr)));
  }
  sleep(10);
  for (size_t left = kClients * bytes_per_client(); left > 0; usleep(100)) {
    for (const int client : clients) {
      const ssize_t got =
          std::max<ssize_t>(recv(client, buffer.data(), buffer.size(), MSG_DONTWAIT), 0);
      EXPECT(std::count(buffer.begin(), buffer.begin() + got, 'x') == got, "wrong bytes arrived");
      left -= got;
    }
  }
}

}  // namespace
}  // namespace programs
