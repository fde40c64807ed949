// These need what only the guest of test_cgroup_v2.py has: its modules.

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/tls.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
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

// Those of all the connections that are established.
std::vector<uint32_t> classes_of_connections() {
  struct Request {
    nlmsghdr header{sizeof(Request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST | NLM_F_DUMP};
    inet_diag_req_v2 wish{AF_INET, IPPROTO_TCP, 1 << (INET_DIAG_TCLASS - 1), 0,
                          1 << TCP_ESTABLISHED};
  } request;
  const int kernel = SYS(socket(AF_NETLINK, SOCK_DGRAM, NETLINK_SOCK_DIAG));
  SYS(write(kernel, &request, sizeof request));
  std::array<uint32_t, 2048> reply{};
  const size_t words = SYS(read(kernel, reply.data(), sizeof reply)) / sizeof reply[0];
  constexpr uint32_t kHeadOfClass = INET_DIAG_CLASS_ID << 16 | 2 * sizeof reply[0];
  std::vector<uint32_t> classes;
  for (size_t i = 1; i < words; ++i) {
    if (reply[i - 1] == kHeadOfClass) {
      classes.push_back(reply[i]);
    }
  }
  return classes;
}

// It is started in another class than its pager, and in a network namespace of its own.
HAZARD(sockets_keep_their_class_though_their_calls_are_stopped) {
  const std::array<int, 2> ends = loopback_connection();
  const std::vector<uint32_t> classes = classes_of_connections();
  EXPECT(classes.size() == 2 && classes[0] != 0, "the sockets have no class");
  SYS(write(ends[0], "a", 1));
  std::jthread receiver([&] {
    std::array<char, 2> bytes{};
    EXPECT(SYS(recv(ends[1], bytes.data(), bytes.size(), MSG_WAITALL)) == 2, "it was short");
  });
  spilled();
  SYS(write(ends[0], "b", 1));
  receiver.join();
  EXPECT(classes_of_connections() == classes, "a socket has changed its class");
}

}  // namespace
}  // namespace programs
