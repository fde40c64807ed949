// Every kind of private memory keeps its contents.

#include <setjmp.h>
#include <signal.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "hazards/hazard.h"

namespace programs {
namespace {

HAZARD(write_then_read) {
  const Pages pages = spilled();
  pages.check_all();
  pages.check_all();
}

// A clean page keeps its copy in swap, which must not be used once the page has been written to.
HAZARD(clean_pages_dirtied) {
  Pages pages = spilled();
  for (size_t round = 0; round < 3; ++round) {
    for (size_t i = 0; i < pages.count(); ++i) {
      pages.check(i);
      if (i % 3 == round) {
        pages.write(i);
      }
    }
  }
  pages.check_all();
}

// Read-ahead may see which pages come next, and fetch scattered ones together.
HAZARD(pages_behind_an_array_of_pointers) {
  Pages pages = spilled();
  std::vector<const char*> pointers;
  for (size_t i = 0; i < pages.count(); ++i) {
    pointers.push_back(pages.at(i));
  }
  std::ranges::shuffle(pointers, std::minstd_rand(fresh_tag()));
  for (size_t round = 0; round < 3; ++round) {
    for (const char* const page : pointers) {
      (void)*static_cast<const volatile char*>(page);
      const size_t i = (page - pages.at(0)) / kPage;
      pages.check(i);
      if (i % 3 == round) {
        pages.write(i);
      }
    }
  }
  pages.check_all();
}

HAZARD(pages_of_zeros) {
  Pages pages = Pages::map(oversize_pages());
  pages.check_all();
  spill(pages);
  for (size_t i = 0; i < pages.count(); i += 2) {
    write_page(pages.at(i), kZeros);
    pages.now_holds(i, kZeros);
  }
  spilled().check_all();
  pages.check_all();
}

HAZARD(huge_pages) {
  Pages pages = Pages::map(oversize_pages());
  SYS(madvise(pages.at(0), pages.bytes(), MADV_HUGEPAGE));
  spill(pages);
  pages.check_all();
  spill(pages);
  pages.check_all();
}

// Collapsing small pages into a huge one fills the gaps between them with zeros.
HAZARD(huge_page_collapse) {
  constexpr int kMadviseCollapse = 25;
  constexpr size_t kStep = 4 * kPagesPerMiB;
  const Pages pages = spilled();
  for (size_t first = 0; first + kStep <= pages.count(); first += kStep) {
    pages.check(first + kStep / 2);
    madvise(pages.at(first), kStep * kPage, kMadviseCollapse);  // The kernel is free to refuse.
  }
  pages.check_all();
}

HAZARD(static_data) {
  constexpr size_t kCapacity = 512 * kPagesPerMiB;
  alignas(kPage) static char data[kCapacity * kPage];
  EXPECT(oversize_pages() <= kCapacity, "the limit is too large for this hazard");
  Pages pages(data, oversize_pages());
  spill(pages);
  pages.check_all();
}

// The way of a JVM or Go heap: reserve far more than exists, then commit it piece by piece.
HAZARD(reserve_then_commit) {
  constexpr size_t kReserved = size_t{1} << 40;
  const Pages earlier = spilled();
  Pages heap(SYS(mmap(nullptr, kReserved, PROT_NONE, kPrivate | MAP_NORESERVE, -1, 0)),
             oversize_pages());
  for (size_t i = 0; i < heap.count(); ++i) {
    if (i % (2 * kPagesPerMiB) == 0) {
      SYS(mprotect(heap.at(i), kPagesPerMiB * kPage, kReadWrite));
    } else if (i % kPagesPerMiB == 0) {
      SYS(mmap(heap.at(i), kPagesPerMiB * kPage, kReadWrite, kPrivate | MAP_FIXED, -1, 0));
    }
    heap.write(i);
  }
  expect_overflow_out(heap.pages_out());
  earlier.check_all();
  heap.check_all();
}

HAZARD(many_small_mappings) {
  constexpr size_t kPagesEach = 4;
  std::vector<Pages> mappings;
  while (mappings.size() * kPagesEach < oversize_pages()) {
    Pages& pages = mappings.emplace_back(Pages::map(kPagesEach + 1));
    SYS(mprotect(pages.at(kPagesEach), kPage, PROT_NONE));  // Keeps neighbours from merging.
    pages.now_at(pages.at(0), kPagesEach);
    pages.write_all();
  }
  size_t out = 0;
  for (const Pages& pages : mappings) {
    out += pages.pages_out();
  }
  expect_overflow_out(out);
  for (const Pages& pages : mappings) {
    pages.check_all();
  }
}

void read_with_protection(int protection) {
  const Pages pages = spilled();
  SYS(mprotect(pages.at(0), pages.bytes(), protection));
  pages.check_all();
  expect_overflow_out(pages.pages_out());
  pages.check_all();
}

HAZARD(read_only_memory) {
  read_with_protection(PROT_READ);
}

// Linux 6.10 and later.
HAZARD(sealed_read_only_memory) {
  constexpr long kSeal = 462;
  const Pages pages = spilled();
  SYS(mprotect(pages.at(0), pages.bytes(), PROT_READ));
  SYS(syscall(kSeal, pages.at(0), pages.bytes(), 0));
  pages.check_all();
  expect_overflow_out(pages.pages_out());
  pages.check_all();
}

HAZARD(executable_memory) {
  read_with_protection(kReadWrite | PROT_EXEC);
}

// The processor lets a program read it all the same.
HAZARD(write_only_memory) {
  read_with_protection(PROT_WRITE);
}

bool store_is_refused(char* address) {
  static sigjmp_buf refused;
  signal(SIGSEGV, [](int) { siglongjmp(refused, 1); });
  if (sigsetjmp(refused, 1) != 0) {
    return true;
  }
  *static_cast<volatile char*>(address) = 1;
  return false;
}

HAZARD(protection_of_cold_pages) {
  constexpr size_t kStride = 16;
  const Pages pages = spilled();
  for (size_t i = 0; i < pages.count(); i += kStride) {
    SYS(mprotect(pages.at(i), kPage, i / kStride % 2 == 0 ? PROT_NONE : PROT_READ));
    EXPECT(store_is_refused(pages.at(i)), "a store to protected page {} went through", i);
  }
  signal(SIGSEGV, SIG_DFL);
  SYS(mprotect(pages.at(0), pages.bytes(), kReadWrite));
  pages.check_all();
}

HAZARD(locked_pages_stay) {
  const Pages pages = spilled();
  const size_t locked = limit_pages() / 8;
  for (size_t first = 0; first + locked <= pages.count(); first += 4 * locked) {
    SYS(mlock(pages.at(first), locked * kPage));
    pages.check_all();
    EXPECT(absent_pages(pages.at(first), locked) == 0, "locked pages were taken away");
    SYS(munlock(pages.at(first), locked * kPage));
  }
}

HAZARD(private_file_mapping) {
  const int file = scratch_file();
  const size_t count = oversize_pages();
  SYS(ftruncate(file, static_cast<off_t>(count * kPage)));
  Pages copied = Pages::map(count, MAP_PRIVATE, file);
  spill(copied);
  copied.check_all();
}

}  // namespace
}  // namespace programs
