// A privileged process can open the file behind an anonymous shared mapping, and finds cold pages
// there.

#include <fcntl.h>
#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

int open_file_of(const Pages& pages, int flags = O_RDONLY) {
  const std::string path =
      fmt::format("/proc/self/map_files/{:x}-{:x}", reinterpret_cast<uintptr_t>(pages.at(0)),
                  reinterpret_cast<uintptr_t>(pages.at(pages.count())));
  return open(path.c_str(), flags);
}

void check_file(int file, const Pages& pages) {
  Pages copy = Pages::map(1);
  for (size_t i = 0; i < pages.count(); ++i) {
    EXPECT(SYS(pread(file, copy.at(0), kPage, static_cast<off_t>(i * kPage))) == kPage, "short");
    copy.now_holds(0, pages.tag(i));
    copy.check(0);
  }
}

HAZARD(cold_shared_pages_are_in_their_file_for_as_long_as_it_is_open) {
  Pages pages = Pages::map(limit_pages() / 4, kAnonymousShared);
  pages.write_all();
  push_out(pages);
  const int file = SYS(open_file_of(pages));
  check_file(file, pages);
  Pages second = pages;
  second.now_at(SYS(mmap(nullptr, pages.bytes(), PROT_READ, MAP_PRIVATE, file, 0)), pages.count());
  SYS(close(file));
  press_on_memory();
  second.check_all();
  SYS(munmap(second.at(0), second.bytes()));
  push_out(pages);
  pages.check_all();
}

HAZARD(cold_shared_pages_are_in_a_file_that_was_open_from_the_start) {
  Pages pages = Pages::map(limit_pages() / 4, kAnonymousShared);
  const int file = SYS(open_file_of(pages));
  pages.write_all();
  push_out(pages);
  check_file(file, pages);
}

HAZARD(cold_shared_pages_are_in_their_file_though_they_cannot_all_come_back) {
  const Pages pages = spilled_shared();
  check_file(SYS(open_file_of(pages)), pages);
  pages.check_all();
}

HAZARD(cold_shared_pages_that_nobody_maps_are_no_zeros_in_their_file) {
  Pages pages = Pages::map(limit_pages() / 4, kAnonymousShared);
  pages.write_all();
  push_out(pages);
  const int handle = SYS(open_file_of(pages, O_PATH));
  SYS(munmap(pages.at(0), pages.bytes()));
  press_on_memory();
  check_file(SYS(open(fmt::format("/proc/self/fd/{}", handle).c_str(), O_RDONLY)), pages);
}

HAZARD(cold_shared_pages_that_nobody_maps_are_gone_once_their_file_is_emptied) {
  Pages pages = Pages::map(limit_pages() / 4, kAnonymousShared);
  pages.write_all();
  push_out(pages);
  const std::string path = fmt::format("/proc/self/fd/{}", SYS(open_file_of(pages, O_PATH)));
  SYS(munmap(pages.at(0), pages.bytes()));
  press_on_memory();
  SYS(truncate(path.c_str(), 0));
  SYS(truncate(path.c_str(), static_cast<off_t>(pages.bytes())));
  const int file = SYS(open(path.c_str(), O_RDONLY));
  EXPECT(lseek(file, 0, SEEK_DATA) < 0, "old pages have come back");
}

HAZARD(cold_shared_pages_get_neighbours_when_their_file_is_enlarged) {
  constexpr size_t kAdded = 700;
  Pages pages = Pages::map(limit_pages() / 4 + 3, kAnonymousShared);
  pages.write_all();
  push_out(pages);
  const size_t grown = pages.bytes() + kAdded * kPage;
  const int file = SYS(open_file_of(pages, O_RDWR));
  SYS(ftruncate(file, static_cast<off_t>(grown)));
  SYS(close(file));
  pages.now_at(SYS(mremap(pages.at(0), pages.bytes(), grown, MREMAP_MAYMOVE)), pages.count());
  push_out(pages);
  Pages all = pages;
  all.now_at(pages.at(0), pages.count() + kAdded);
  for (size_t page = pages.count(); page < all.count(); ++page) {
    all.check(page);
    all.write(page);
  }
  for (int round = 0; round < 3; ++round) {
    pages.check_all();
    press_on_memory();
  }
  all.check_all();
}

}  // namespace
}  // namespace programs
