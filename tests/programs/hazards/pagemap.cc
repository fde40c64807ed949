// As a pooling allocator finds the pages that it has to clear.

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

using namespace std::chrono_literals;

void expect_entries(pid_t process, const Pages& pages) {
  const int table = SYS(open(fmt::format("/proc/{}/pagemap", process).c_str(), O_RDONLY));
  std::vector<uint64_t> entries(pages.count());
  const auto offset = static_cast<off_t>(reinterpret_cast<uintptr_t>(pages.at(0)) / kPage * 8);
  SYS(pread(table, entries.data(), entries.size() * sizeof(uint64_t), offset));
  SYS(close(table));
  for (size_t page = 0; page < pages.count(); ++page) {
    EXPECT(entries[page] >> 62 != 0, "page {} is neither present nor swapped", page);
  }
}

// To the process itself, and to another.
HAZARD(pagemap_shows_cold_pages) {
  const Pages pages = spilled();
  const pid_t own = getpid();
  const pid_t outsider = in_child([&] { repeat_for(2s, [&] { expect_entries(own, pages); }); });
  size_t next = 0;
  repeat_for(2s, [&] {
    for (size_t i = 0; i < kPagesPerMiB; ++i) {
      pages.check(next++ % pages.count());
    }
    expect_entries(own, pages);
  });
  join_child(outsider);
}

HAZARD(proc_mem_reads_cold_pages) {
  const Pages pages = spilled();
  const int memory = SYS(open("/proc/self/mem", O_RDONLY));
  Pages copy = Pages::map(1);
  for (size_t page = 0; page < pages.count(); ++page) {
    SYS(pread(memory, copy.at(0), kPage, reinterpret_cast<off_t>(pages.at(page))));
    copy.now_holds(0, pages.tag(page));
    copy.check(0);
  }
}

}  // namespace
}  // namespace programs
