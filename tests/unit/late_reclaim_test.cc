// A reclaim that can neither save nor move pages is late, says so, and loses none.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway::late_reclaim_test {

enum class Obstacle : uint8_t { kNoDisk, kHungDisk, kFailingDisk };

// Two donors hold all of a paused volume, in memory alone.
class LateReclaim : public testing::TestWithParam<Obstacle> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(volume_.write(CheckedVolume::range(0, 10 * kTestSlabPages)));
    for (size_t i = 0; i < cluster_.size(); ++i) {
      cluster_.machine(i).disk().set_hung(GetParam() == Obstacle::kHungDisk);
      cluster_.machine(i).disk().writes_fail = GetParam() == Obstacle::kFailingDisk;
    }
    volume_.machine().pause();
  }

  bool has_memory_back_within(Duration time) {
    return cluster_.world().run_until([this] { return memory_used() == 0; }, time);
  }

  uint64_t memory_used() { return cluster_.machine(0).memory().used(); }
  DonorStats stats() { return cluster_.donor(0).stats(); }

  TestCluster cluster_{
      {.donors = 2,
       .racks = 2,
       .donor = {.has_disk = GetParam() != Obstacle::kNoDisk, .unsaved_limit = kGiB}}};
  CheckedVolume volume_{cluster_};
  std::optional<ReclaimReport> report_;
};

INSTANTIATE_TEST_SUITE_P(Any, LateReclaim,
                         testing::Values(Obstacle::kNoDisk, Obstacle::kHungDisk,
                                         Obstacle::kFailingDisk));

TEST_P(LateReclaim, ByAllHoldersSaysSoAndEndsWhenTheBorrowerWakes) {
  cluster_.reclaim_all(0, report_);
  cluster_.reclaim_all(1, report_);
  cluster_.world().run_for(2s);
  EXPECT_EQ(report_.value_or(ReclaimReport()).overdue_bytes, volume_.stored_bytes());
  cluster_.world().run_for(1min);
  EXPECT_EQ(stats().overdue_bytes, volume_.stored_bytes());
  EXPECT_EQ(stats().late_reclaims, 1);
  volume_.machine().resume();
  EXPECT_TRUE(has_memory_back_within(2s));
  EXPECT_EQ(stats().overdue_bytes, 0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(LateReclaim, WaitsForABorrowerThatHasNoRoomAnywhere) {
  volume_.machine().disk().limit = 0;
  volume_.machine().resume();
  cluster_.reclaim_all(0, report_);
  cluster_.reclaim_all(1, report_);
  cluster_.world().run_for(1min);
  EXPECT_TRUE(volume_.read_all());
  EXPECT_EQ(stats().overdue_bytes, volume_.stored_bytes());
  volume_.machine().disk().limit = kGiB;
  EXPECT_TRUE(has_memory_back_within(15s));
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(LateReclaim, KeepsASpareCopyThatHasBecomeTheLast) {
  volume_.machine().disk().limit = 0;
  volume_.machine().resume();
  cluster_.reclaim_all(0, report_);
  cluster_.world().run_for(500ms);
  volume_.machine().pause();
  cluster_.crash(1);
  cluster_.world().run_for(5s);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(LateReclaim, IsCalledOffByANewOffer) {
  cluster_.reclaim_all(0, report_);
  cluster_.world().run_for(2s);
  cluster_.donor(0).set_offer(kGiB);
  EXPECT_EQ(stats().overdue_bytes, 0);
  volume_.machine().reset_connections();  // Or it would act on the recalls that wait for it.
  cluster_.world().run_for(1s);
  cluster_.donor(0).set_offer(0);
  EXPECT_EQ(stats().overdue_bytes, 0);
  EXPECT_EQ(memory_used(), volume_.stored_bytes());
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST(DonorWithoutADisk, KeepsThePagesOfAVolumeThatIsSilentForHours) {
  TestCluster cluster({.donor = {.has_disk = false}});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kTestSlabPages)));
  volume.machine().pause();
  cluster.world().run_for(3h);
  volume.machine().resume();
  EXPECT_TRUE(volume.read_all());
}

}  // namespace spillway::late_reclaim_test
