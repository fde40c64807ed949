// Usage: rounds MIB SECONDS
//
// Counts rounds in one word of every page. That does the least work for each eviction, so even
// under emulation it finds a race that loses one page in many thousands.

#include <chrono>
#include <string>

#include "kit/expect.h"
#include "kit/pages.h"

int main(int argc, char** argv) {
  using namespace programs;
  EXPECT(argc == 3, "usage: rounds MIB SECONDS");
  const Pages pages = Pages::map(std::stoul(argv[1]) * kPagesPerMiB);
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(std::stoul(argv[2]));
  for (uint64_t round = 0; round < 2 || std::chrono::steady_clock::now() < end; ++round) {
    for (size_t index = 0; index < pages.count(); ++index) {
      auto& word = *reinterpret_cast<volatile uint64_t*>(pages.at(index));
      const uint64_t found = word;
      EXPECT(found == round, "wrong data in page {}: round {}, not {}", index, found, round);
      word = round + 1;
    }
  }
  expect_were_out(pages.pages_out(), 1);
  return 0;
}
