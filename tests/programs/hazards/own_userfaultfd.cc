// Programs with a userfaultfd of their own. The kernel may refuse a call, but none may do harm.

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

// Whether it succeeds as a call of x86-64, or if that is refused, as one of i386. The argument is
// left as the kernel has answered.
template <typename Argument>
bool ioctl_somehow(int descriptor, uint32_t request, Argument&& argument) {
  constexpr int kI386Ioctl = 54;
  void* low = Pages::map(1, kPrivate | MAP_32BIT).at(0);
  std::memcpy(low, &argument, sizeof argument);
  int result = ioctl(descriptor, request, low);
  if (result != 0 && errno != EAGAIN) {
    signal(SIGSEGV, [](int) { _exit(0); });  // The kernel has no such interface.
    asm volatile("int $0x80"
                 : "=a"(result)
                 : "a"(kI386Ioctl), "b"(descriptor), "c"(request), "d"(low)
                 : "memory", "r8", "r9", "r10", "r11");
    signal(SIGSEGV, SIG_DFL);
  }
  std::memcpy(&argument, low, sizeof argument);
  return result == 0;
}

bool try_to_register(int own, const Pages& pages) {
  return ioctl_somehow(own, UFFDIO_REGISTER,
                       uffdio_register{range_of(pages), UFFDIO_REGISTER_MODE_MISSING});
}

HAZARD(unregister_what_was_never_registered) {
  const Pages pages = spilled();
  ioctl_somehow(own_userfaultfd(0), UFFDIO_UNREGISTER, range_of(pages));
  pages.check_all();
}

// As a collector does that compacts its heap. The kernel stops at a page that is busy, fails with
// EAGAIN, and says how far it has got.
HAZARD(move_cold_pages_with_own_userfaultfd) {
  const int own = own_userfaultfd(0);
  Pages destination = Pages::map(limit_pages() / 2);
  EXPECT(try_to_register(own, destination), "it was refused");
  Pages pages = spilled();
  Move move{range_of(destination).start, range_of(pages).start, destination.bytes()};
  const bool is_whole = ioctl_somehow(own, kMove, move);
  SYS(close(own));
  const size_t moved = move.moved > 0 ? move.moved / kPage : 0;
  EXPECT(is_whole == (moved == destination.count()), "it has moved {} pages", moved);
  for (size_t page = 0; page < moved; ++page) {
    destination.now_holds(page, pages.tag(page));
    pages.now_holds(page, kZeros);
  }
  destination.check_all();
  pages.check_all();
}

HAZARD(own_userfaultfd_beside_cold_pages) {
  constexpr size_t kRegion = 2 * kPagesPerMiB;
  const Pages all = Pages::map(2 * kRegion);
  const size_t first = kRegion - range_of(all).start / kPage % kRegion;
  Pages mine(all.at(first), kRegion / 2);
  mine.write_all();
  const int own = own_userfaultfd(0);
  EXPECT(try_to_register(own, mine), "it was refused");
  wholly_cold(all.at(first + kRegion / 2), kRegion / 2);
  SYS(close(own));
  mine.check_all();
}

}  // namespace
}  // namespace programs
