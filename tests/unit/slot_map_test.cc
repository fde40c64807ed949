#include "os/slot_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace spillway {
namespace {

TEST(SlotMap, SavesScatteredPagesForLittleMoreThanTheirSizeAndLosesNone) {
  constexpr uint32_t kPages = 8192;
  SlotMap map(kPages);
  std::map<uint32_t, std::pair<uint32_t, int>> disk;  // By slot: the page and its version.
  std::vector<int> versions(kPages);
  for (uint32_t page = 0; page < kPages; ++page) {
    disk[page] = {page, 0};
  }
  std::mt19937 random(1);
  size_t wanted = 0;
  size_t written = 0;
  for (int round = 0; round < 100; ++round) {
    std::vector<uint32_t> pages;
    for (uint32_t page = random() % 8; page < kPages; page += 1 + random() % 7) {
      pages.push_back(page);
      ++versions[page];
    }
    wanted += pages.size();
    for (std::span<const uint32_t> rest = pages; !rest.empty();) {
      const SlotMap::Write write = map.plan(rest, 1);
      ASSERT_GE(write.newcomers, std::min<size_t>(rest.size(), SlotMap::kSegmentSlots / 2));
      for (uint32_t slot = write.first_slot; const uint32_t page : write.pages) {
        disk[slot++] = {page, versions.at(page)};
      }
      map.commit(write);
      written += write.pages.size();
      rest = rest.subspan(write.newcomers);
    }
    for (uint32_t page = 0; page < kPages; ++page) {
      ASSERT_EQ(disk.at(map.slot_of(page)), std::pair(page, versions[page]));
    }
  }
  EXPECT_LT(written, wanted * 5 / 4);
}

}  // namespace
}  // namespace spillway
