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

// It takes slow_reading.cc to be sure that the write comes before the pager has seen the event.
HAZARD(block_is_moved_after_its_head_was_mapped_again_and_written_at_once) {
  constexpr size_t kPages = 2 * kPagesPerMiB;
  constexpr size_t kHeadPages = 16;
  for (int tries = getenv("ONE_TRY") != nullptr ? 1 : 8; tries > 0; --tries) {
    const Pages fenced = Pages::map(kPages + 1);
    SYS(mprotect(fenced.at(0), kPage, PROT_NONE));
    Pages pages = wholly_cold(fenced.at(1), kPages);
    void* const to = SYS(mmap(nullptr, pages.bytes(), PROT_NONE, kPrivate, -1, 0));
    pages.write(0);   // So that nothing which that takes is cold.
    usleep(300'000);  // So that the pager has nothing else to read.
    SYS(mmap(pages.at(0), kHeadPages * kPage, kReadWrite, kPrivate | MAP_FIXED, -1, 0));
    for (size_t page = 0; page < kHeadPages; ++page) {
      pages.write(page);
    }
    if (mremap(pages.at(0), pages.bytes(), pages.bytes(), MREMAP_MAYMOVE | MREMAP_FIXED, to) ==
        to) {
      pages.now_at(to, kPages);
      return pages.check_all();
    }
  }
  fail("mremap failed every time");
}

// The C library's getrandom() has such a page from glibc 2.41 on, and no userfaultfd takes it.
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
