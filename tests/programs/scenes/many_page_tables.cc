#include <sys/mman.h>
#include <unistd.h>

#include <vector>

#include "hazards/hazard.h"

namespace programs {
namespace {

// Each page has a page table of its own, and together the children's take most of the limit.
HAZARD(children_share_scattered_pages) {
  constexpr size_t kPagesPerTable = 512;
  constexpr size_t kTables = 400;
  const size_t count = limit_pages() * 7 / 10 / kTables;
  spilled();
  Pages pages = Pages::map(kTables * kPagesPerTable, kPrivate | MAP_NORESERVE);
  SYS(madvise(pages.at(0), pages.bytes(), MADV_NOHUGEPAGE));
  for (size_t table = 0; table < kTables; ++table) {
    pages.write(table * kPagesPerTable);
  }
  std::vector<pid_t> children;
  while (children.size() < count) {
    children.push_back(in_child([] { sleep(3); }));
  }
  for (const pid_t child : children) {
    join_child(child);
  }
}

}  // namespace
}  // namespace programs
