// As a pooling allocator finds the pages that it has to clear.

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

using namespace std::chrono_literals;

int open_page_table(pid_t process) {
  return SYS(open(fmt::format("/proc/{}/pagemap", process).c_str(), O_RDONLY));
}

void expect_entries_and_close(int table, const Pages& pages) {
  std::vector<uint64_t> entries(pages.count());
  const auto offset = static_cast<off_t>(reinterpret_cast<uintptr_t>(pages.at(0)) / kPage * 8);
  SYS(pread(table, entries.data(), entries.size() * sizeof(uint64_t), offset));
  SYS(close(table));
  for (size_t page = 0; page < pages.count(); ++page) {
    EXPECT(entries[page] >> 62 != 0, "page {} is neither present nor swapped", page);
  }
}

HAZARD(pagemap_shows_cold_pages) {
  const Pages pages = spilled();
  const pid_t own = getpid();
  const bool outside = getenv("OUTSIDE") != nullptr;
  const bool reopens = getenv("REOPEN") != nullptr;
  const int kept_open = outside || reopens ? -1 : open_page_table(own);
  for (int i = 0; i < 500 && reopens; ++i) {  // So that the pager can seldom afford to look.
    SYS(dup(STDERR_FILENO));
  }
  std::this_thread::sleep_for(100ms);
  const std::jthread pressure([ballast = spilled()](const std::stop_token& token) {
    for (size_t page = 0; !token.stop_requested(); page = (page + 1) % ballast.count()) {
      ballast.check(page);
    }
  });
  const auto end = std::chrono::steady_clock::now() + 2s;
  const auto read_from_outside = [&] {
    while (std::chrono::steady_clock::now() < end) {
      expect_entries_and_close(open_page_table(own), pages);
    }
  };
  const pid_t reader = outside ? in_child(read_from_outside) : 0;
  for (size_t next = 0; std::chrono::steady_clock::now() < end;) {
    for (size_t i = 0; i < kPagesPerMiB; ++i) {
      pages.check(next++ % pages.count());
    }
    if (!outside) {
      expect_entries_and_close(reopens ? open_page_table(own) : SYS(dup(kept_open)), pages);
    }
  }
  if (outside) {
    join_child(reader);
  }
}

}  // namespace
}  // namespace programs
