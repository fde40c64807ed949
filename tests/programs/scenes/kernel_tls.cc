// This needs the modules gcm and tls, which a guest can load.

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/tls.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <thread>
#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

std::array<int, 2> loopback_connection() {
  sockaddr_in name{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  auto* const address = reinterpret_cast<sockaddr*>(&name);
  socklen_t size = sizeof name;
  const int server = SYS(socket(AF_INET, SOCK_STREAM, 0));
  SYS(bind(server, address, size));
  SYS(listen(server, 1));
  SYS(getsockname(server, address, &size));
  const int client = SYS(socket(AF_INET, SOCK_STREAM, 0));
  SYS(connect(client, address, size));
  return {client, SYS(accept(server, nullptr, nullptr))};
}

// The kernel takes all the pages of a record before it decrypts. The last is kept from it a while.
HAZARD(kernel_tls_decrypts_into_pages_that_have_gone_cold) {
  constexpr size_t kRecordPages = 4;
  const std::array<int, 2> ends = loopback_connection();
  const tls12_crypto_info_aes_gcm_128 key{{TLS_1_2_VERSION, TLS_CIPHER_AES_GCM_128}};
  for (const auto& [end, direction] : {std::pair(ends[0], TLS_TX), {ends[1], TLS_RX}}) {
    SYS(setsockopt(end, SOL_TCP, TCP_ULP, "tls", 3));
    SYS(setsockopt(end, SOL_TLS, direction, &key, sizeof key));
  }
  const Pages pages = spilled();
  Pages sent = Pages::map(kRecordPages);
  sent.write_all();
  SYS(write(ends[0], sent.at(0), sent.bytes()));

  char* const last = Pages::map(1).at(0);
  const int gate = own_userfaultfd(0);
  register_page(gate, reinterpret_cast<uintptr_t>(last));
  std::jthread receiver([&] {
    const std::array parts = {iovec{pages.at(0), sent.bytes() - kPage}, iovec{last, kPage}};
    EXPECT(SYS(readv(ends[1], parts.data(), parts.size())) == 4 * kPage, "the read was short");
  });
  pollfd waiting{gate, POLLIN};
  SYS(poll(&waiting, 1, -1));
  press_on_memory();
  SYS(close(gate));
  receiver.join();
  EXPECT(std::memcmp(pages.at(0), sent.at(0), sent.bytes() - kPage) == 0, "the record was lost");
}

}  // namespace
}  // namespace programs
