// When room is short, repairs get it before page-outs do.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway::repairs_first_test {

// Two copies on six donors in three racks, with no local disk, and two more donors that lend
// nothing yet. The parameter is the seed.
class RepairsFirst : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr size_t kHolders = 6;
  static constexpr uint64_t kSlabsEach = 16;

  RepairsFirst() {
    for (size_t i = 0; i < cluster.size(); ++i) {
      cluster.donor(i).set_offer(is_holder(i) ? kSlabsEach * kTestSlabSize : 0);
    }
    volume.machine().disk().limit = 0;
  }

  static bool is_holder(size_t donor) { return donor % 5 < 3; }

  static VolumeOptions slow_to_repair(VolumeOptions options) {
    options.repair_rate = 4 * kTestSlabSize;
    return options;
  }

  // It offers new pages as fast as the volume takes them.
  void keep_writing(CheckedVolume& writer, Duration duration) {
    sim::World& world = cluster.world();
    for (const Instant end = world.now() + duration; world.now() < end; world.run_for(10ms)) {
      while (writer.start_write(CheckedVolume::range(next_page, kMaxBatchPages))) {
        next_page += kMaxBatchPages;
      }
    }
  }

  void lose_a_rack() {
    cluster.crash(0);
    cluster.crash(5);
  }

  void lend_in_other_racks(uint64_t slabs_each) {
    cluster.donor(3).set_offer(slabs_each * kTestSlabSize);
    cluster.donor(4).set_offer(slabs_each * kTestSlabSize);
  }

  TestCluster cluster{{.donors = kHolders + 2, .racks = 5, .seed = GetParam()}};
  CheckedVolume volume{cluster, slow_to_repair(cluster.volume_options())};
  uint32_t next_page = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RepairsFirst, testing::Range<uint64_t>(1, 5));

TEST_P(RepairsFirst, WaitingPageOutsLeaveThemTheRoomThatIsAdded) {
  keep_writing(volume, 5s);
  ASSERT_TRUE(volume.stats().waiting_for_room);
  const uint64_t stored = volume.stats().stored_bytes;
  lose_a_rack();
  keep_writing(volume, 2s);
  lend_in_other_racks(kSlabsEach + kSlabsEach / 4);
  keep_writing(volume, 30s);
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
  EXPECT_GT(volume.stats().stored_bytes, stored);
  cluster.crash(1);
  cluster.world().run_for(1s);
  EXPECT_EQ(volume.stats().unreachable_bytes, 0);
}

TEST_P(RepairsFirst, PageOutsLeaveThemTheRoomThatWasFree) {
  next_page = 24 * kTestSlabPages;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, next_page)));
  lose_a_rack();
  keep_writing(volume, 30s);
  EXPECT_TRUE(volume.stats().waiting_for_room);
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
}

TEST_P(RepairsFirst, PageOutsDoNotWaitForThemIfThereIsRoomForBoth) {
  keep_writing(volume, 5s);
  lose_a_rack();
  keep_writing(volume, 2s);
  lend_in_other_racks(64 * kSlabsEach);
  EXPECT_TRUE(volume.settle(1s));
  EXPECT_GT(volume.stats().degraded_bytes, 0);
}

TEST_P(RepairsFirst, HaveAReserveThatNoVolumesPageOutsTake) {
  lend_in_other_racks(4 * kSlabsEach);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 4 * kTestSlabPages)));
  const size_t holder = cluster.holders().front();
  CheckedVolume hog(cluster);
  hog.machine().disk().limit = 0;
  keep_writing(hog, 5s);
  ASSERT_TRUE(hog.stats().waiting_for_room);
  hog.machine().pause();
  cluster.crash(holder);
  EXPECT_TRUE(volume.becomes_whole(9s));
  EXPECT_EQ(cluster.parked_bytes(), 0);
}

}  // namespace spillway::repairs_first_test
