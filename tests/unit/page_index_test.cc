#include "volume/page_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/size.h"

namespace spillway {
namespace {

// The parameter is the distance between neighbouring page numbers.
class PageIndexTest : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Strides, PageIndexTest, testing::Values(1, 2, 3, 64, 1000, 4096));

TEST_P(PageIndexTest, AgreesWithAMapAsItFillsAndEmpties) {
  constexpr uint32_t kNumbers = 70'000;
  std::mt19937 random(GetParam());
  PageIndex index;
  std::map<PageNumber, Place> model;
  for (const unsigned sets_in_ten : {9, 1, 6}) {
    for (uint32_t i = 0; i < 2 * kNumbers; ++i) {
      const auto page = static_cast<PageNumber>(UINT32_MAX - random() % kNumbers * GetParam());
      const auto known = model.extract(page);
      const auto expected = known ? std::optional(known.mapped()) : std::nullopt;
      ASSERT_EQ(index.find(page), expected);
      const bool sets = random() % 10 < sets_in_ten;
      ASSERT_EQ(sets ? index.set(page, model[page] = Place{i}) : index.erase(page), expected);
    }
    std::map<PageNumber, Place> listed;
    index.for_each_page([&](PageNumber page) { listed[page] = index.find(page).value(); });
    ASSERT_EQ(listed, model);
    ASSERT_EQ(index.size(), model.size());
  }
}

TEST_P(PageIndexTest, TakesAtMostElevenBytesAPageAndGivesThemBack) {
  constexpr uint32_t kCount = 1'000'000;
  const uint64_t for_shards = (uint64_t{kCount} * GetParam() / 65536 + 1) * 160;
  PageIndex index;
  for (uint32_t i = 0; i < 2 * kCount; ++i) {
    const auto page = static_cast<PageNumber>(uint64_t{i} * 7919 % kCount * GetParam());
    i < kCount ? index.set(page, Place{i}) : index.erase(page);
    ASSERT_LE(index.memory_bytes(), 11 * index.size() + for_shards);
  }
  EXPECT_EQ(index.memory_bytes(), 0);
}

}  // namespace
}  // namespace spillway
