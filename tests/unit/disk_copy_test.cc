// With a copy of each page on the borrower's own disk, donors hold only a cache.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway::disk_copy_test {

constexpr uint32_t kPages = 10 * kTestSlabPages;

VolumeOptions with_disk_copy(VolumeOptions options) {
  options.disk_copy = true;
  return options;
}

// The parameter says whether the donors have disks.
class DiskCopy : public testing::TestWithParam<bool> {
 protected:
  bool write_all() { return volume_.write(CheckedVolume::range(0, kPages)); }

  // Returns what was overdue.
  uint64_t reclaim_everywhere() {
    std::vector<std::optional<ReclaimReport>> reports(cluster_.size());
    for (size_t i = 0; i < cluster_.size(); ++i) {
      cluster_.reclaim_all(i, reports[i]);
    }
    cluster_.world().run_for(2s);
    uint64_t overdue = 0;
    for (const std::optional<ReclaimReport>& report : reports) {
      EXPECT_TRUE(report.has_value());
      overdue += report.value_or(ReclaimReport()).overdue_bytes;
    }
    return overdue;
  }

  uint64_t donors_memory_and_disk() {
    uint64_t used = 0;
    for (size_t i = 0; i < cluster_.size(); ++i) {
      used += cluster_.machine(i).memory().used() + cluster_.machine(i).disk().used();
    }
    return used;
  }

  void offer_again() {
    for (size_t i = 0; i < cluster_.size(); ++i) {
      cluster_.donor(i).set_offer(kGiB);
    }
  }

  TestCluster cluster_{{.donor = {.has_disk = GetParam()}}};
  CheckedVolume volume_{cluster_, with_disk_copy(cluster_.volume_options())};
};
INSTANTIATE_TEST_SUITE_P(HasDisk, DiskCopy, testing::Bool());

TEST_P(DiskCopy, TakesOneCopyOfDonorsMemoryAndNoneOfTheirDisks) {
  ASSERT_TRUE(write_all());
  cluster_.world().run_for(5s);
  EXPECT_EQ(donors_memory_and_disk(), volume_.stored_bytes());
  EXPECT_EQ(volume_.stats().degraded_bytes + volume_.stats().makeshift_bytes, 0);
  volume_.machine().disk().set_hung(true);
  EXPECT_TRUE(volume_.read_all());
  EXPECT_LT(volume_.longest_read(), 1ms);
}

TEST_P(DiskCopy, LetsAllDonorsReclaimInTimeFromAPausedBorrower) {
  ASSERT_TRUE(write_all());
  volume_.machine().pause();
  EXPECT_EQ(reclaim_everywhere(), 0);
  EXPECT_EQ(donors_memory_and_disk(), 0);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
  offer_again();
  cluster_.world().run_for(30s);
  EXPECT_EQ(volume_.stats().degraded_bytes + volume_.stats().makeshift_bytes, 0);
}

TEST_P(DiskCopy, LeavesNothingOfASilentBorrowerOnDonorsAndCostsItNoPage) {
  ASSERT_TRUE(write_all());
  volume_.machine().pause();
  cluster_.world().run_for(20s);
  EXPECT_EQ(donors_memory_and_disk(), 0);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
  EXPECT_TRUE(volume_.becomes_whole());
}

TEST_P(DiskCopy, FallsBackToCopiesThatDonorsKeepWhenTheDiskIsFull) {
  volume_.machine().disk().limit = 3 * kTestSlabSize;
  ASSERT_TRUE(write_all());
  volume_.machine().pause();
  cluster_.crash(cluster_.holders().front());
  cluster_.world().run_for(1min);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(DiskCopy, ParksOrIsLateRatherThanDropACacheWhoseDiskCopyIsKnownToBeOutOfReach) {
  ASSERT_TRUE(volume_.write(CheckedVolume::range(0, 8)));
  reclaim_everywhere();
  offer_again();
  ASSERT_TRUE(
      cluster_.world().run_until([&] { return volume_.stats().makeshift_bytes == 0; }, 30s));
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.donor(i).set_offer(0);
  }
  volume_.machine().disk().set_hung(true);
  ASSERT_TRUE(volume_.start_write(CheckedVolume::range(8, 1)));
  cluster_.world().run_for(5s);
  EXPECT_EQ(reclaim_everywhere(), GetParam() ? 0 : kTestSlabSize);
  volume_.machine().disk().reads_fail = true;
  volume_.machine().disk().writes_fail = true;
  volume_.machine().disk().set_hung(false);
  offer_again();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(DiskCopy, GoesOnWithDonorsAloneWhileTheDiskRefusesWrites) {
  ASSERT_TRUE(write_all());
  volume_.machine().disk().writes_fail = true;
  for (int second = 0; second < 5; ++second) {
    ASSERT_TRUE(write_all());
    cluster_.world().run_for(1s);
  }
  EXPECT_LT(volume_.longest_write(), 100ms);
  volume_.machine().disk().reads_fail = true;
  cluster_.crash(cluster_.holders().front());
  EXPECT_TRUE(volume_.read_all());
}

}  // namespace spillway::disk_copy_test
