#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

// Mapping a part afresh is the usual way to have it zeroed and freed. The whole stays one mapping.
HAZARD(mremap_takes_a_mapping_of_which_a_part_was_mapped_again) {
  Pages pages = spilled();
  const Pages part(pages.at(kPagesPerMiB), kPagesPerMiB);
  SYS(mmap(part.at(0), part.bytes(), kReadWrite, kPrivate | MAP_FIXED, -1, 0));
  part.check_all();
  spill(pages);
  pages.now_at(SYS(mremap(pages.at(0), pages.bytes(), 2 * pages.bytes(), MREMAP_MAYMOVE)),
               pages.count());
  pages.check_all();
}

void move_after_replacing_the_head(bool unmaps_first) {
  constexpr size_t kHeadPages = 16;
  Pages pages = spilled();
  void* const to = SYS(mmap(nullptr, pages.bytes(), PROT_NONE, kPrivate, -1, 0));
  if (unmaps_first) {
    SYS(munmap(pages.at(0), kHeadPages * kPage));
  }
  SYS(mmap(pages.at(0), kHeadPages * kPage, kReadWrite, kPrivate | MAP_FIXED, -1, 0));
  for (size_t page = 0; page < kHeadPages; ++page) {
    pages.write(page);
  }
  pages.now_at(
      SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), MREMAP_MAYMOVE | MREMAP_FIXED, to)),
      pages.count());
  pages.check_all();
}

HAZARD(block_is_moved_after_its_head_was_mapped_again_and_written_at_once) {
  move_after_replacing_the_head(false);
}

HAZARD(block_is_moved_after_its_head_was_unmapped_and_mapped_again) {
  move_after_replacing_the_head(true);
}

// The C library's getrandom() has such a page from glibc 2.41 on.
HAZARD(block_keeps_growing_beside_a_droppable_page) {
  constexpr int kDroppable = 0x08;
  constexpr size_t kStep = 2 * kPage;
  constexpr size_t kMostBytes = 40 << 20;
  auto* const place = reinterpret_cast<char*>(0x2400'0000'0000);
  SYS(mmap(place, kPage, kReadWrite, kDroppable | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
  *place = 1;
  const Pages ballast = spilled();
  for (const time_t end = time(nullptr) + 3; time(nullptr) < end;) {
    size_t bytes = kPagesPerMiB * kPage;
    void* block = SYS(mmap(place + 2 * kPage, bytes, kReadWrite, kPrivate, -1, 0));
    for (; bytes < kMostBytes; bytes += kStep) {
      block = SYS(mremap(block, bytes, bytes + kStep, MREMAP_MAYMOVE));
      static_cast<char*>(block)[bytes] = 1;
    }
    SYS(munmap(block, bytes));
  }
}

}  // namespace
}  // namespace programs
