// Programs that point a userfaultfd of their own at memory that they have not registered with it.

#include <linux/userfaultfd.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

// Debian 12's headers predate UFFDIO_MOVE.
struct Move {
  uint64_t to;
  uint64_t from;
  uint64_t bytes;
  uint64_t mode = 2;  // Skip the holes.
  int64_t moved = 0;
};
constexpr uint32_t kMove = _IOWR(UFFDIO, 5, Move);

uffdio_range range_of(const Pages& pages) {
  return {reinterpret_cast<uint64_t>(pages.at(0)), pages.bytes()};
}

// Whether it succeeds as a call of x86-64, or failing that, as one of i386.
template <typename Argument>
bool ioctl_somehow(int descriptor, uint32_t request, const Argument& argument) {
  constexpr int kI386Ioctl = 54;
  void* low = Pages::map(1, kPrivate | MAP_32BIT).at(0);
  std::memcpy(low, &argument, sizeof argument);
  int result = ioctl(descriptor, request, low);
  if (result != 0) {
    signal(SIGSEGV, [](int) { _exit(0); });  // The kernel has no such interface.
    asm volatile("int $0x80"
                 : "=a"(result)
                 : "a"(kI386Ioctl), "b"(descriptor), "c"(request), "d"(low)
                 : "memory", "r8", "r9", "r10", "r11");
  }
  return result == 0;
}

HAZARD(unregister_what_was_never_registered) {
  const Pages pages = spilled();
  ioctl_somehow(own_userfaultfd(), UFFDIO_UNREGISTER, range_of(pages));
  pages.check_all();
}

// As a collector does that compacts its heap.
HAZARD(move_cold_pages_with_own_userfaultfd) {
  const int own = own_userfaultfd();
  uffdio_register destination{.range = range_of(Pages::map(oversize_pages())),
                              .mode = UFFDIO_REGISTER_MODE_MISSING};
  SYS(ioctl(own, UFFDIO_REGISTER, &destination));
  Pages pages = spilled();
  const Move move{destination.range.start, range_of(pages).start, limit_pages() / 2 * kPage};
  if (ioctl_somehow(own, kMove, move)) {
    SYS(close(own));
    pages.now_at(reinterpret_cast<void*>(move.to), move.bytes / kPage);
  }
  pages.check_all();
}

}  // namespace
}  // namespace programs
