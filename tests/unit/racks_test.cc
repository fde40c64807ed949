// Pages that do not count as degraded survive the loss of any one rack.

#include "volume/racks.h"

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace racks_test {

const CheckedVolume::Pages kAll = CheckedVolume::range(0, 4 * kTestSlabPages);

// Donors 0 and 2 are in one rack, and 1 and 3 in the other.
class TwoRacks : public testing::Test {
 protected:
  Candidates list(std::initializer_list<size_t> donors, bool with_racks) {
    auto chosen = std::make_shared<std::vector<Candidate>>();
    for (const size_t i : donors) {
      const Candidate& candidate = (*everyone_)[i];
      chosen->push_back({candidate.address, with_racks ? candidate.rack : ""});
    }
    return chosen;
  }

  void lose_rack(size_t rack) {
    cluster_.crash(rack);
    cluster_.crash(rack + 2);
  }

  void offer_in_rack_1(uint64_t bytes) {
    cluster_.donor(1).set_offer(bytes);
    cluster_.donor(3).set_offer(bytes);
  }

  TestCluster cluster_{{.donors = 4, .racks = 2}};
  VolumeOptions options_ = cluster_.volume_options();
  const Candidates everyone_ = options_.candidates;
};

TEST_F(TwoRacks, OneThatHasRefusedFromTheStartStillCounts) {
  options_.candidates = list({0, 1, 2, 3}, false);
  lose_rack(1);
  CheckedVolume volume(cluster_, options_);
  ASSERT_TRUE(volume.write(kAll));
  lose_rack(0);
  EXPECT_TRUE(volume.read_all());
}

TEST_F(TwoRacks, WritesWaitWhileOneAndTheDiskAreFull) {
  offer_in_rack_1(0);
  CheckedVolume volume(cluster_, options_);
  volume.machine().disk().limit = 0;
  EXPECT_FALSE(volume.write(CheckedVolume::range(0, 8)));
  EXPECT_TRUE(volume.stats().waiting_for_room);
  offer_in_rack_1(kGiB);
  ASSERT_TRUE(volume.settle());
  lose_rack(0);
  EXPECT_TRUE(volume.read_all());
}

TEST_F(TwoRacks, ARepairDoesNotTradeASilentOneForMoreOfTheOther) {
  CheckedVolume volume(cluster_, options_);
  volume.machine().disk().limit = 0;
  ASSERT_TRUE(volume.write(kAll));
  cluster_.world().cut(cluster_.machine(1), volume.machine());
  cluster_.world().cut(cluster_.machine(3), volume.machine());
  cluster_.world().run_for(14s);
  EXPECT_EQ(volume.stats().degraded_bytes, volume.stored_bytes());
  lose_rack(0);
  cluster_.world().heal_cuts();
  EXPECT_TRUE(volume.read_all());
}

TEST_F(TwoRacks, PagesInOneAreDegradedFromWhenTheOtherIsListed) {
  for (const bool with_racks : {true, false}) {
    offer_in_rack_1(0);
    options_.candidates = list({0, 2}, with_racks);
    CheckedVolume volume(cluster_, options_);
    volume.machine().disk().limit = 0;
    ASSERT_TRUE(volume.write(kAll));
    EXPECT_EQ(volume.stats().degraded_bytes, 0);

    volume.volume().set_candidates(list({0, 1, 2, 3}, with_racks));
    cluster_.world().run_for(1s);
    EXPECT_EQ(volume.stats().degraded_bytes, volume.stored_bytes());
    offer_in_rack_1(kGiB);
    EXPECT_TRUE(volume.becomes_whole());
    EXPECT_EQ(volume.stats().makeshift_bytes, 0);
  }
}

TEST_F(TwoRacks, OneThatIsNoLongerListedIsForgotten) {
  CheckedVolume volume(cluster_, options_);
  volume.machine().disk().limit = 0;
  ASSERT_TRUE(volume.write(kAll));
  volume.volume().set_candidates(list({0, 2}, true));
  lose_rack(1);
  cluster_.world().run_for(5s);
  EXPECT_TRUE(volume.becomes_whole());
  EXPECT_TRUE(volume.write(kAll));
}

TEST_F(TwoRacks, ANameThatNoHostUsesAnyMoreIsForgotten) {
  options_.candidates = list({0, 2}, false);
  Racks racks(options_);
  for (const char* name : {"old", "new"}) {
    racks.note((*everyone_)[0].address, {"first", name});
    EXPECT_EQ(racks.count(), 2);
    racks.note((*everyone_)[2].address, {"second", name});
    EXPECT_EQ(racks.count(), 1);
  }
}

}  // namespace racks_test
}  // namespace spillway
