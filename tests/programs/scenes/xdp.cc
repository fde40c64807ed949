// An AF_XDP socket pins the memory for its packets.

#include <linux/if_xdp.h>
#include <sched.h>
#include <sys/socket.h>
#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

void register_for_packets(const Pages& pages) {
  const int packets = SYS(socket(AF_XDP, SOCK_RAW, 0));
  const xdp_umem_reg area{reinterpret_cast<uintptr_t>(pages.at(0)), pages.bytes(), kPage};
  expect_success(setsockopt(packets, SOL_XDP, XDP_UMEM_REG, &area, sizeof area), "XDP_UMEM_REG");
  pages.check_all();
  SYS(close(packets));
}

HAZARD(cold_or_untouched_pages_are_registered_for_packets) {
  SYS(unshare(CLONE_NEWNET));
  const size_t count = 3 * kPagesPerMiB;
  const Pages untouched = Pages::map(count);
  Pages cold = Pages::map(count);
  Pages clean = Pages::map(count);
  cold.write_all();
  clean.write_all();
  for (int round = 0; round < 20 && std::min(cold.pages_out(), clean.pages_out()) == 0; ++round) {
    press_on_memory();
    press_with_unmapped_pages();
  }
  expect_were_out(std::min(cold.pages_out(), clean.pages_out()), 1);
  register_for_packets(untouched);
  register_for_packets(cold);
  clean.check_all();
  register_for_packets(clean);
}

// Making room for its last pages takes out its first.
HAZARD(half_the_limit_is_registered_for_packets) {
  SYS(unshare(CLONE_NEWNET));
  Pages area = Pages::map(limit_pages() / 2);
  Pages other = Pages::map(oversize_pages());
  area.write_all();
  spill(other);
  register_for_packets(area);
}

}  // namespace
}  // namespace programs
