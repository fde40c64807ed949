#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

// Mapping a part afresh is the usual way to have it zeroed and freed. A pager that is evicting just
// then may miss it (see docs/limits.md), so there are several tries.
HAZARD(mremap_takes_a_mapping_of_which_a_part_was_mapped_again) {
  for (int tries = 0; tries < 8; ++tries) {
    Pages pages = spilled();
    usleep(300'000);
    Pages part(pages.at(kPagesPerMiB), kPagesPerMiB);
    SYS(mmap(part.at(0), part.bytes(), kReadWrite, kPrivate | MAP_FIXED, -1, 0));
    usleep(100'000);
    part.now_zeros();
    part.check_all();
    pages.write_all();
    void* const grown = mremap(pages.at(0), pages.bytes(), 2 * pages.bytes(), MREMAP_MAYMOVE);
    if (grown != MAP_FAILED) {
      pages.now_at(grown, pages.count());
      return pages.check_all();
    }
    SYS(munmap(pages.at(0), pages.bytes()));
  }
  fail("mremap failed every time");
}

}  // namespace
}  // namespace programs
