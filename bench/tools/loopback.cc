#include "loopback.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "os/tcp.h"

namespace spillway::bench {

Result<Pair> connect_pair() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  const Fd listener(::socket(AF_INET, SOCK_STREAM, 0));
  Pair pair{.client = Fd(::socket(AF_INET, SOCK_STREAM, 0))};
  avoid_pacing(listener);
  avoid_pacing(pair.client);
  if (::bind(listener.get(), generic, size) != 0 || ::listen(listener.get(), 1) != 0 ||
      ::getsockname(listener.get(), generic, &size) != 0 ||
      ::connect(pair.client.get(), generic, size) != 0) {
    return errno_failure("connect over loopback");
  }
  pair.server.reset(::accept(listener.get(), nullptr, nullptr));
  const int on = 1;
  for (const Fd* end : {&pair.client, &pair.server}) {
    ::setsockopt(end->get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof(on));
  }
  return pair;
}

}  // namespace spillway::bench
