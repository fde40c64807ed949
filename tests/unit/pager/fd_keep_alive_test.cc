#include "pager/process/helper/fd_keep_alive.h"

#include <gmock/gmock.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <unistd.h>

#include "base/size.h"

namespace spillway {
namespace {

// Its holders are killed, and every user of io_uring has a mapping at this offset.
TEST(FdKeepAlive, TakesNoOffsetForAnId) {
  constexpr uint64_t kOffsetReadAsDecimal = 10'000'000;
  const auto made = FdKeepAlive::create();
  if (!made) {
    GTEST_SKIP() << made.error().message;
  }
  const FdKeepAlive& keep_alive = **made;
  void* const mapping =
      ::mmap(nullptr, kPageSize, PROT_NONE, MAP_SHARED, keep_alive.ring().get(), IORING_OFF_SQES);
  ASSERT_NE(mapping, MAP_FAILED);

  EXPECT_THAT(FdKeepAlive::holders_of(keep_alive.id()), testing::ElementsAre(::getpid()));
  EXPECT_EQ(std::ranges::count(FdKeepAlive::holders_of(kOffsetReadAsDecimal), ::getpid()),
            keep_alive.id() == kOffsetReadAsDecimal ? 1 : 0);
  ::munmap(mapping, kPageSize);
}

}  // namespace
}  // namespace spillway
