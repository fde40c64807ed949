// sieve ROUNDS: each round fills 32 MiB, and then frees all but one page in 128. So few clusters of
// slots become wholly free. At the end it checks the pages that it has kept.

#include <sys/mman.h>

#include <algorithm>
#include <span>
#include <string>

#include "kit/expect.h"
#include "kit/pages.h"

int main(int count, char** words) {
  using namespace programs;
  EXPECT(count == 2, "usage: sieve ROUNDS");
  constexpr size_t kRoundPages = 32 * kPagesPerMiB;
  constexpr size_t kKeptEvery = 128;
  constexpr size_t kWordsPerPage = kPage / sizeof(size_t);
  const size_t pages = std::stoul(words[1]) * kRoundPages;
  void* const memory = mmap(nullptr, pages * kPage, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  EXPECT(memory != MAP_FAILED, "cannot map {} pages", pages);
  const auto words_of = [memory](size_t page) {
    return std::span(static_cast<size_t*>(memory) + page * kWordsPerPage, kWordsPerPage);
  };
  for (size_t first = 0; first < pages; first += kRoundPages) {
    for (size_t page = first; page < first + kRoundPages; ++page) {
      std::ranges::fill(words_of(page), page + 1);
    }
    for (size_t page = first; page < first + kRoundPages; page += kKeptEvery) {
      SYS(madvise(words_of(page + 1).data(), (kKeptEvery - 1) * kPage, MADV_DONTNEED));
    }
  }
  for (size_t page = 0; page < pages; page += kKeptEvery) {
    EXPECT(std::ranges::count(words_of(page), page + 1) == kWordsPerPage, "wrong data in page {}",
           page);
  }
}
