#include "pager/pages/fingerprint.h"

#include <gtest/gtest.h>

#include <set>
#include <span>

#include "base/size.h"

namespace spillway::pager {
namespace {

using Page = std::array<uint64_t, kPageSize / sizeof(uint64_t)>;

// Each half must tell the pages apart by itself.
class Fingerprints : public testing::TestWithParam<decltype(&fingerprint_of)> {
 protected:
  bool is_new(const Page& page) {
    const Fingerprint halves = GetParam()(std::as_bytes(std::span(page)).data());
    return seen_.insert(halves[0]).second && seen_.insert(halves[1]).second;
  }

  std::set<uint64_t> seen_;
};

TEST_P(Fingerprints, DependOnEveryBitAndOnNothingElse) {
  ASSERT_TRUE(is_new({}));
  ASSERT_FALSE(is_new({}));
  for (size_t bit = 0; bit < 8 * kPageSize; ++bit) {
    Page page{};
    page[bit / 64] = uint64_t{1} << bit % 64;
    ASSERT_TRUE(is_new(page)) << "bit " << bit;
  }
}

TEST_P(Fingerprints, DoNotLetEqualChangesCancel) {
  ASSERT_TRUE(is_new({}));
  for (size_t other = 1; other < Page().size(); ++other) {
    Page page{};
    page[0] = page[other] = ~uint64_t{0};
    ASSERT_TRUE(is_new(page)) << "word " << other;
  }
}

INSTANTIATE_TEST_SUITE_P(, Fingerprints, testing::Values(fingerprint_of, portable_fingerprint_of));

}  // namespace
}  // namespace spillway::pager
