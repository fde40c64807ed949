// What becomes of pages that are down to one copy.

#include <gtest/gtest.h>

#include <algorithm>

#include "support/checked_volume.h"

namespace spillway {
namespace last_copy_test {

constexpr uint32_t kPages = 10 * kTestSlabPages;
const CheckedVolume::Pages kAll = CheckedVolume::range(0, kPages);

// Two donors hold everything, and a third and fourth have room.
class LastCopy : public testing::Test {
 protected:
  explicit LastCopy(const DonorOptions& donor = {}) : cluster_({.donor = donor}) {}

  void SetUp() override {
    cluster_.donor(2).set_offer(0);
    cluster_.donor(3).set_offer(0);
    ASSERT_TRUE(volume_.write(kAll));
    cluster_.donor(2).set_offer(kGiB);
    cluster_.donor(3).set_offer(kGiB);
  }

  ReclaimReport reclaim_all(size_t donor) {
    std::optional<ReclaimReport> report;
    cluster_.reclaim_all(donor, report);
    EXPECT_TRUE(cluster_.world().run_until([&] { return report.has_value(); }, 2s));
    EXPECT_EQ(cluster_.machine(donor).memory().used(), 0);
    return report.value_or(ReclaimReport());
  }

  TestCluster cluster_;
  CheckedVolume volume_{cluster_};
};

// Only a donor with an unsaved limit has anything to save when it reclaims.
class AnyLastCopy : public LastCopy, public testing::WithParamInterface<bool> {
 protected:
  AnyLastCopy() : LastCopy({.unsaved_limit = GetParam() ? kGiB : 0}) {}
};
INSTANTIATE_TEST_SUITE_P(Unsaved, AnyLastCopy, testing::Bool());

TEST_P(AnyLastCopy, SurvivesAReclaimJustAfterTheOtherHolderLostPower) {
  cluster_.machine(0).set_isolated(true);
  cluster_.crash(0);
  EXPECT_EQ(reclaim_all(1).overdue_bytes, 0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(LastCopy, IsNotMadeByAReclaim) {
  volume_.volume().set_repair_rate(volume_.stored_bytes() / 10);
  EXPECT_EQ(reclaim_all(1).overdue_bytes, 0);
  cluster_.crash(0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(LastCopy, IsNotMadeByAReclaimWhileTheDiskHangs) {
  volume_.volume().set_repair_rate(volume_.stored_bytes() / 10);
  cluster_.machine(1).disk().set_hung(true);
  EXPECT_EQ(reclaim_all(1).overdue_bytes, 0);
  cluster_.crash(0);
  cluster_.world().run_for(1min);
  EXPECT_EQ(volume_.stats().lost_bytes, 0);
  cluster_.machine(1).disk().set_hung(false);
  EXPECT_TRUE(volume_.read_all(1min));
}

// The disk of donor 1 has hung from the start.
class UnsavedLastCopy : public LastCopy {
 protected:
  UnsavedLastCopy() : LastCopy({.unsaved_limit = kGiB}) {
    cluster_.machine(1).disk().set_hung(true);
  }
};

TEST_F(UnsavedLastCopy, MakesAReclaimLateWhenNothingElseMeetsTheDeadline) {
  cluster_.crash(0);
  volume_.machine().pause();
  std::optional<ReclaimReport> report;
  cluster_.reclaim_all(1, report);
  ASSERT_TRUE(cluster_.world().run_until([&] { return report.has_value(); }, 2s));
  EXPECT_GT(report->overdue_bytes, 0);
  cluster_.machine(1).disk().writes_fail = true;
  cluster_.machine(1).disk().set_hung(false);
  volume_.machine().resume();
  cluster_.start(0);
  EXPECT_TRUE(volume_.read_all());
  cluster_.world().run_for(2s);
  EXPECT_EQ(cluster_.machine(1).memory().used(), 0);
}

TEST_F(UnsavedLastCopy, IsNotMadeByAReclaimThatCannotPark) {
  volume_.volume().set_repair_rate(volume_.stored_bytes() / 10);
  EXPECT_EQ(reclaim_all(1).overdue_bytes, 0);
  cluster_.crash(0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(LastCopy, IsNotGivenUpBesideDamageThatNobodyHasRead) {
  for (auto& slab : cluster_.machine(0).memory().slabs()) {
    std::ranges::fill(slab, std::byte{0});
  }
  reclaim_all(1);
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(AnyLastCopy, IsNotEnoughForAnAcknowledgement) {
  volume_.discard(kAll);
  cluster_.machine(1).pause();
  ASSERT_TRUE(volume_.start_write(CheckedVolume::range(0, 8)));
  cluster_.world().run_for(1ms);
  cluster_.crash(0);  // After saying yes.
  cluster_.world().run_for(1ms);
  cluster_.machine(1).resume();
  ASSERT_TRUE(volume_.settle());
  cluster_.crash(1);
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(AnyLastCopy, IsNotLeftBesideDamageThatNobodyHasRead) {
  ASSERT_TRUE(volume_.read_all());
  const size_t primary = cluster_.donor(0).stats().read_bytes > 0 ? 0 : 1;
  for (auto& slab : cluster_.machine(primary).memory().slabs()) {
    std::ranges::fill(slab, std::byte{0});
  }
  ASSERT_TRUE(volume_.start_read(CheckedVolume::range(0, 1)));
  ASSERT_TRUE(volume_.becomes_whole());
  cluster_.crash(1 - primary);
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(AnyLastCopy, IsHandedOnByADonorWithoutADisk) {
  cluster_.machine(1).disk().limit = 0;
  cluster_.crash(0);
  EXPECT_EQ(reclaim_all(1).overdue_bytes, 0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(LastCopy, IsKeptByADiskThatHasStoppedTakingWrites) {
  cluster_.machine(1).disk().writes_fail = true;
  cluster_.crash(0);
  volume_.machine().pause();
  EXPECT_EQ(reclaim_all(1).overdue_bytes, 0);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(AnyLastCopy, OfAPausedBorrowerGetsNearlyAllTheTimeOnASlowDisk) {
  const Duration disk_time = DonorOptions().reclaim_deadline - 50ms;
  cluster_.machine(1).disk().rate = volume_.stored_bytes() * 1000 / (disk_time / 1ms);
  cluster_.crash(0);
  volume_.machine().pause();
  EXPECT_EQ(reclaim_all(1).overdue_bytes, 0);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(AnyLastCopy, ThatIsMostlyBlankIsParkedFirst) {
  cluster_.donor(2).set_offer(0);
  cluster_.donor(3).set_offer(0);
  cluster_.world().run_for(3s);  // The reserve goes back.
  std::list<CheckedVolume> small;
  for (int i = 0; i < 4; ++i) {
    ASSERT_TRUE(small.emplace_back(cluster_).write(CheckedVolume::range(0, 1)));
    small.back().machine().set_rejecting(true);
  }
  volume_.machine().set_rejecting(true);
  cluster_.world().run_for(1ms);
  cluster_.machine(1).disk().rate = 4 * kPageSize * 2 / 3;  // Just enough for a block of each.
  std::optional<ReclaimReport> report;
  cluster_.donor(1).reclaim(4 * kTestSlabSize, [&](const ReclaimReport& done) { report = done; });
  ASSERT_TRUE(cluster_.world().run_until([&] { return report.has_value(); }, 2s));
  EXPECT_EQ(report->overdue_bytes, 0);
}

TEST_P(AnyLastCopy, IsSparedWhileOtherSlabsWillDo) {
  cluster_.donor(0).set_offer(0);
  cluster_.donor(3).set_offer(0);
  VolumeOptions options = cluster_.volume_options();
  options.name = "other";
  CheckedVolume other(cluster_, options);
  ASSERT_TRUE(other.write(kAll));
  volume_.machine().pause();
  std::optional<ReclaimReport> report;
  cluster_.donor(1).reclaim(4 * kTestSlabSize, [&](const ReclaimReport& done) { report = done; });
  ASSERT_TRUE(cluster_.world().run_until([&] { return report.has_value(); }, 2s));
  EXPECT_EQ(report->overdue_bytes, 0);
  for (const TenantStats& tenant : cluster_.donor(1).tenants()) {
    EXPECT_TRUE(tenant.name == options.name || tenant.parked_bytes == 0);
  }
}

TEST_P(AnyLastCopy, OutlivesItsLeaseWhenItCannotBeParked) {
  cluster_.machine(0).disk().limit = 0;
  cluster_.machine(1).disk().limit = 0;
  volume_.machine().pause();
  cluster_.world().run_for(2min);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(LastCopy, IsRepairedAtTheSetRate) {
  volume_.volume().set_repair_rate(volume_.stored_bytes() / 10);
  cluster_.crash(0);
  cluster_.world().run_for(VolumeOptions().repair_after + 5500ms);  // Slabs count when whole.
  EXPECT_NEAR(volume_.stats().pages_repaired, kPages / 2.0, kPages / 20.0);
}

}  // namespace last_copy_test
}  // namespace spillway
