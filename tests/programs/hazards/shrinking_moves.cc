// A move that shrinks a mapping leaves the cold pages beside its destination alone.

#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

void shrink_beside_cold_pages() {
  constexpr size_t kKept = 16;
  constexpr size_t kWhole = 64;
  const Pages area = Pages::map(4 * kWhole);
  Pages from = wholly_cold(area.at(0), 4 * kWhole);
  Pages moved = from;
  SYS(munmap(area.at(kKept), (kWhole - kKept) * kPage));
  moved.now_at(SYS(mremap(area.at(0), kWhole * kPage, kKept * kPage, MREMAP_MAYMOVE | MREMAP_FIXED,
                          area.at(2 * kWhole))),
               kKept);
  moved.check_all();
  for (size_t page = 2 * kWhole + kKept; page < from.count(); ++page) {
    from.check(page);
  }
}

HAZARD(move_shrinks_by_a_tail_that_is_not_mapped) {
  shrink_beside_cold_pages();
}

HAZARD(move_shrinks_by_a_tail_that_is_not_mapped_under_a_debugger) {
  const Pages ballast = spilled();
  get_a_debugger();
  shrink_beside_cold_pages();
}

}  // namespace
}  // namespace programs
