#include "monitor/ended_job.h"

#include <gtest/gtest.h>

#include <thread>

#include "base/text.h"
#include "support/fake_cgroup.h"

namespace spillway {
namespace {

// Its fake cgroup has 8 GiB in the swap cache, whatever is reclaimed.
class EndedJobTest : public testing::Test {
 protected:
  void SetUp() override {
    make_fake_cgroup(folder_);
    ASSERT_TRUE(write_file(folder_ / "memory.current", "9999999999\n"));
  }

  void TearDown() override { std::filesystem::remove_all(folder_); }

  bool is_reclaimed_at_a_look(uint64_t anonymous, uint64_t shared) {
    const std::string stat =
        fmt::format("anon {}\nshmem {}\nswapcached {}\n", anonymous, shared, 8 * kGiB);
    EXPECT_TRUE(write_file(folder_ / "memory.stat", stat));
    const Result<Cgroup> cgroup = Cgroup::open(folder_);
    EXPECT_TRUE(cgroup && !job_.clear_up(*cgroup, /*may_reclaim=*/true));
    while (job_.is_reclaiming()) {
      std::this_thread::sleep_for(1ms);
    }
    return std::filesystem::remove(folder_ / "memory.reclaim");
  }

 private:
  const Path folder_ = Path(testing::TempDir()) / fmt::format("ended-job-{}", ::getpid());
  monitor::EndedJob job_;
};

TEST_F(EndedJobTest, IsNotReclaimedWhileAProcessElsewhereHasItsPages) {
  EXPECT_FALSE(is_reclaimed_at_a_look(/*anonymous=*/kPageSize, /*shared=*/0));
  EXPECT_TRUE(is_reclaimed_at_a_look(/*anonymous=*/0, /*shared=*/0));
}

TEST_F(EndedJobTest, ItsFilesArePagedOutOnlyAFewTimes) {
  for (int look = 0; look < 8; ++look) {
    EXPECT_EQ(is_reclaimed_at_a_look(/*anonymous=*/0, /*shared=*/kMiB), look < 4);
  }
  EXPECT_TRUE(is_reclaimed_at_a_look(/*anonymous=*/0, /*shared=*/0));
}

}  // namespace
}  // namespace spillway
