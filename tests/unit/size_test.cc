#include "base/size.h"

#include <gmock/gmock.h>

namespace spillway {
namespace {

TEST(Size, SuffixesArePowersOf1024) {
  EXPECT_EQ(*parse_size("4096"), 4096U);
  EXPECT_EQ(*parse_size("3k"), 3 * kKiB);
  EXPECT_EQ(*parse_size("16M"), 16 * kMiB);
  EXPECT_EQ(*parse_size("2T"), 2048 * kGiB);
}

TEST(Size, KubernetesSuffixesAndFractionsAreTaken) {
  EXPECT_EQ(*parse_size("4Gi"), 4 * kGiB);
  EXPECT_EQ(*parse_size("6700Mi"), 6700 * kMiB);
  EXPECT_EQ(*parse_size("1.5Gi"), 1536 * kMiB);
  EXPECT_EQ(*parse_size("6.7G"), 67 * kGiB / 10);
  EXPECT_EQ(*parse_size("9223372036854775807"), uint64_t{INT64_MAX});
}

TEST(Size, NonsenseIsRefusedByName) {
  for (const char* text :
       {"", "M", "-1", "1.5", "1.2.3G", ".G", "1e3", "4i", "4Gii", "1GB", "1 G", "99999999999T"}) {
    const auto size = parse_size(text);
    ASSERT_FALSE(size) << text;
    EXPECT_THAT(size.error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

}  // namespace
}  // namespace spillway
