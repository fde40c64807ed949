#include "base/cpus.h"

#include <gmock/gmock.h>

namespace spillway {
namespace {

TEST(Cpus, FractionsAndThousandthsAreTaken) {
  EXPECT_EQ(Cpus::parse("2")->thousandths, 2000U);
  EXPECT_EQ(Cpus::parse("0.1")->thousandths, 100U);
  EXPECT_EQ(Cpus::parse("1500m")->to_string(), "1.5");
  EXPECT_FALSE(Cpus::parse(Cpus().to_string())->is_limited());
}

TEST(Cpus, NonsenseAndTooLittleAreRefusedByName) {
  for (const char* text : {"", "m", "0", "99m", "-1", "nan", "inf", "1M", "1 "}) {
    const auto cpus = Cpus::parse(text);
    ASSERT_FALSE(cpus) << text;
    EXPECT_THAT(cpus.error().message, testing::HasSubstr(fmt::format("'{}'", text)));
  }
}

}  // namespace
}  // namespace spillway
