// Eight threads fill fresh memory flat out. They must be slowed, never killed or refused.

#include <fcntl.h>
#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kFlooders = 8;
constexpr size_t kFloods = 2;

// Each thread's mapping is half the limit, so together they are four times as large.
void flood(const std::function<Pages(size_t count)>& fill) {
  for (size_t round = 0; round < kFloods; ++round) {
    std::vector<std::optional<Pages>> filled(kFlooders);
    in_threads(kFlooders, [&](size_t thread) { filled[thread] = fill(limit_pages() / 2); });
    size_t out = 0;
    for (const auto& pages : filled) {
      out += pages->pages_out();
    }
    expect_were_out(out, 2 * limit_pages());
    in_threads(kFlooders, [&](size_t thread) {
      filled[thread]->check_all();
      SYS(munmap(filled[thread]->at(0), filled[thread]->bytes()));
    });
  }
}

// Touches one word a page first, which is the fastest that stores can take memory.
Pages store_into(Pages pages) {
  for (size_t i = 0; i < pages.count(); ++i) {
    *static_cast<volatile char*>(pages.at(i)) = 1;
  }
  pages.write_all();
  return pages;
}

HAZARD(flood_by_stores) {
  flood([](size_t count) { return store_into(Pages::map(count)); });
}

HAZARD(flood_of_huge_pages) {
  flood([](size_t count) {
    const Pages pages = Pages::map(count);
    SYS(madvise(pages.at(0), pages.bytes(), MADV_HUGEPAGE));
    return store_into(pages);
  });
}

HAZARD(flood_by_populate) {
  flood([](size_t count) { return store_into(Pages::map(count, kPrivate | MAP_POPULATE)); });
}

HAZARD(flood_by_read) {
  Pages source = Pages::map(kPagesPerMiB);
  source.write_all();
  const int file = scratch_file();
  SYS(write(file, source.at(0), source.bytes()));
  flood([&](size_t count) {
    Pages pages = Pages::map(count);
    for (size_t first = 0; first < count; first += source.count()) {
      const size_t run = std::min(source.count(), count - first);
      const size_t got = SYS(pread(file, pages.at(first), run * kPage, 0));
      EXPECT(got == run * kPage, "read() into fresh memory stopped after {} bytes", got);
      for (size_t i = 0; i < run; ++i) {
        pages.now_holds(first + i, source.tag(i));
      }
    }
    return pages;
  });
}

HAZARD(flood_after_short_lived_mappings) {
  constexpr int kBursts = 3;
  constexpr int kTemporaries = 48;
  const int file = SYS(memfd_create("sparse", 0));
  SYS(ftruncate(file, static_cast<off_t>(limit_pages() * kPage)));
  Pages ballast = Pages::map(limit_pages() * 17 / 16);
  ballast.write_all();
  expect_were_out(ballast.pages_out(), limit_pages() / 32);
  for (int burst = 0; burst < kBursts; ++burst) {
    for (int i = 0; i < kTemporaries; ++i) {
      const Pages temporary = store_into(Pages::map(limit_pages() / 96));
      temporary.check_all();
      SYS(munmap(temporary.at(0), temporary.bytes()));
    }
    // These stay mapped, so that the next burst too begins at the limit.
    in_threads(kFlooders, [&](size_t) {
      const Pages pages = Pages::map(limit_pages() / 64);
      const size_t got = SYS(pread(file, pages.at(0), pages.bytes(), 0));
      EXPECT(got == pages.bytes(), "read() into fresh memory stopped after {} bytes", got);
      pages.check_all();
    });
  }
  ballast.check_all();
}

// In these, a process passes the limit within one system call.
HAZARD(one_large_populate) {
  Pages pages = Pages::map(oversize_pages(), kPrivate | MAP_POPULATE);
  spill(pages);
  pages.check_all();
}

// From a sparse memfd, since reading a disk at the limit thrashes for seconds.
HAZARD(one_large_read) {
  const int file = SYS(memfd_create("sparse", 0));
  Pages pages = Pages::map(oversize_pages());
  SYS(ftruncate(file, static_cast<off_t>(pages.bytes())));
  const Pages source = Pages::map(1);
  for (size_t i = 0; i < pages.count(); i += kPagesPerMiB / 4) {
    pages.now_holds(i, fresh_tag());
    write_page(source.at(0), pages.tag(i));
    SYS(pwrite(file, source.at(0), kPage, static_cast<off_t>(i * kPage)));
  }
  const size_t got = SYS(read(file, pages.at(0), pages.bytes()));
  EXPECT(got == pages.bytes(), "read() into fresh memory stopped after {} bytes", got);
  expect_overflow_out(pages.pages_out());
  pages.check_all();
}

HAZARD(flood_of_new_processes) {
  std::vector<pid_t> children;
  for (size_t i = 0; i < kFlooders / 2; ++i) {
    children.push_back(in_child([] { exec_hazard("write_then_read"); }));
  }
  for (const pid_t child : children) {
    join_child(child);
  }
}

}  // namespace
}  // namespace programs
