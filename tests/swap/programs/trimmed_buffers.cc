// trimmed_buffers huge|small: keeps a table of 48 MiB, and fills a hundred buffers of 2 MiB in
// pages of that size. It unmaps all but 64 KiB of each, so it never has more than 57 MiB.

#include <unistd.h>

#include "kit/expect.h"
#include "kit/pages.h"

int main(int count, char** words) {
  using namespace programs;
  EXPECT(count == 2, "usage: trimmed_buffers huge|small");
  constexpr size_t kBufferPages = 2 * kPagesPerMiB;
  constexpr size_t kKeptPages = 16;
  const int advice = std::string_view(words[1]) == "huge" ? MADV_HUGEPAGE : MADV_NOHUGEPAGE;
  Pages table = Pages::map(48 * kPagesPerMiB);
  SYS(madvise(table.at(0), table.bytes(), MADV_NOHUGEPAGE));
  table.write_all();
  for (int round = 0; round < 100; ++round) {
    const Pages room = Pages::map(2 * kBufferPages);
    const size_t misalignment = reinterpret_cast<uintptr_t>(room.at(0)) / kPage % kBufferPages;
    Pages buffer(room.at(kBufferPages - misalignment), kBufferPages);
    SYS(madvise(buffer.at(0), buffer.bytes(), advice));
    buffer.write_all();
    SYS(munmap(buffer.at(kKeptPages), buffer.bytes() - kKeptPages * kPage));
    usleep(30'000);
  }
  table.check_all();
}
