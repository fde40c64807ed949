// unread_sockets ADDRESS PORT COUNT: makes that many connections, each with room for 2 MiB, and
// never reads what arrives. It stands for servers that are stalled while their clients go on.

#include <arpa/inet.h>
#include <unistd.h>

#include <string>

#include "kit/expect.h"

int main(int count, char** words) {
  EXPECT(count == 4, "usage: unread_sockets ADDRESS PORT COUNT");
  constexpr int kHalfTheRoom = 1 << 20;  // The kernel doubles it.
  const sockaddr_in sender{.sin_family = AF_INET,
                           .sin_port = htons(std::stoi(words[2])),
                           .sin_addr = {inet_addr(words[1])}};
  for (int left = std::stoi(words[3]); left > 0; --left) {
    const int connection = SYS(socket(AF_INET, SOCK_STREAM, 0));
    SYS(setsockopt(connection, SOL_SOCKET, SO_RCVBUFFORCE, &kHalfTheRoom, sizeof kHalfTheRoom));
    SYS(connect(connection, reinterpret_cast<const sockaddr*>(&sender), sizeof sender));
  }
  pause();
}
