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

TEST(Size, NonsenseIsRefusedByName) {
  for (const char* text : {"", "M", "-1", "1.5G", "1GB", "1 G", "99999999999T"}) {
    const auto size = parse_size(text);
    ASSERT_FALSE(size) << text;
    EXPECT_THAT(size.error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

}  // namespace
}  // namespace spillway
