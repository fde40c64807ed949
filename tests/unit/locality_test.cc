// Where copies go, as seen from the borrower's rack and zone. It is in rack 0 and zone 0.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway::locality_test {

constexpr uint32_t kPages = 24 * kTestSlabPages;
constexpr size_t kRacks = 12;

class OwnRack : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override { ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages))); }

  TestCluster cluster{{.donors = 3 * kRacks, .racks = kRacks}};
  CheckedVolume volume{cluster, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Locality, OwnRack, testing::Values("2", "3"));

TEST_P(OwnRack, ServesEveryRead) {
  ASSERT_TRUE(volume.read_all());
  uint64_t near = 0;
  for (size_t i = 0; i < cluster.size(); i += kRacks) {
    near += cluster.donor(i).stats().read_bytes;
  }
  EXPECT_EQ(near, volume.stored_bytes());
}

TEST_P(OwnRack, IsEnoughWhenCutOff) {
  for (size_t i = 0; i < cluster.size(); ++i) {
    cluster.machine(i).set_isolated(i % kRacks != 0);
  }
  EXPECT_TRUE(volume.read_all(100ms));
  cluster.world().run_for(20s);
  EXPECT_TRUE(volume.read_all(100ms));
}

TEST_P(OwnRack, MayLoseEveryOtherHost) {
  for (size_t i = 0; i < cluster.size(); i += kRacks) {
    cluster.crash(i);
  }
  EXPECT_TRUE(volume.read_all());
  EXPECT_TRUE(volume.becomes_whole());
  EXPECT_EQ(volume.stats().makeshift_bytes, 0);
}

TEST(Locality, GivesWayWhenOneRackBorrowsFarMoreThanTheOthers) {
  TestCluster cluster({.donors = 2 * kRacks, .racks = kRacks});
  std::list<CheckedVolume> volumes;
  while (volumes.size() < 60) {
    ASSERT_TRUE(volumes.emplace_back(cluster).write(CheckedVolume::range(0, 3 * kTestSlabPages)));
  }
  EXPECT_LT(cluster.donor(cluster.holders().front()).stats().lent_bytes,
            2 * cluster.lent_bytes() / cluster.size());
}

// The borrower is alone in its rack, so that only zones can keep a copy near it.
class TwoZones : public testing::TestWithParam<const char*> {
 protected:
  void lose_other_zone() {
    for (size_t i = 1; i < kRacks; i += 2) {
      cluster.crash(i);
    }
  }

  TestCluster cluster{{.donors = kRacks, .racks = kRacks, .zones = 2}};
};
INSTANTIATE_TEST_SUITE_P(Zones, TwoZones, testing::Values("2", "3", "4+2"));

TEST_P(TwoZones, TheOtherMayBeLostThoughItHasMostOfTheRoom) {
  cluster.crash(0);
  for (size_t i = 1; i < kRacks; i += 2) {
    cluster.donor(i).set_offer(kGiB);
  }
  CheckedVolume volume(cluster, GetParam());
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  EXPECT_EQ(volume.stats().makeshift_bytes, 0);
  lose_other_zone();
  EXPECT_TRUE(volume.read_all());
}

TEST_P(TwoZones, LocalDiskHoldsACopyIfOnlyTheOtherHasRoom) {
  for (size_t i = 0; i < kRacks; i += 2) {
    cluster.donor(i).set_offer(0);
  }
  CheckedVolume volume(cluster, GetParam());
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  lose_other_zone();
  EXPECT_TRUE(volume.read_all());
}

TEST_P(TwoZones, PagesThatWerePlacedBeforeTheBorrowerKnewItsZoneAreMoved) {
  for (size_t i = 0; i < kRacks; i += 2) {
    cluster.donor(i).set_offer(0);
  }
  VolumeOptions options = cluster.volume_options(GetParam());
  const Site site = options.site;
  options.site.zone.clear();
  CheckedVolume volume(cluster, options);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  ASSERT_EQ(volume.stats().degraded_bytes + volume.stats().makeshift_bytes, 0);
  for (size_t i = 0; i < kRacks; i += 2) {
    cluster.donor(i).set_offer(kGiB);
  }
  volume.volume().set_host(site);
  cluster.world().run_for(1s);
  EXPECT_TRUE(volume.becomes_whole());
  lose_other_zone();
  EXPECT_TRUE(volume.read_all());
}

class OwnZone : public testing::TestWithParam<const char*> {
 protected:
  static constexpr size_t kZones = 3;

  void for_each_donor(bool in_own_zone, const std::function<void(size_t)>& act) {
    for (size_t i = 0; i < cluster.size(); ++i) {
      if ((i % kZones == 0) == in_own_zone) {
        act(i);
      }
    }
  }
  void lose_own_zone() {
    for_each_donor(true, [this](size_t i) { cluster.crash(i); });
  }

  TestCluster cluster{{.donors = 6 * kZones, .racks = 6 * kZones, .zones = kZones}};
  CheckedVolume volume{cluster, GetParam()};
};
INSTANTIATE_TEST_SUITE_P(Zones, OwnZone, testing::Values("2", "3", "4+2"));

TEST_P(OwnZone, MayBeLostThoughItHasMostOfTheRoom) {
  for_each_donor(true, [this](size_t i) { cluster.donor(i).set_offer(kGiB); });
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  EXPECT_EQ(volume.stats().degraded_bytes + volume.stats().makeshift_bytes, 0);
  lose_own_zone();
  EXPECT_TRUE(volume.read_all());
}

TEST_P(OwnZone, MayBeLostThoughItHasAllTheRoom) {
  for_each_donor(false, [this](size_t i) { cluster.donor(i).set_offer(0); });
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  lose_own_zone();
  EXPECT_TRUE(volume.read_all());
}

TEST_P(OwnZone, IsLeftOnceTheOthersAnswer) {
  for_each_donor(false, [this](size_t i) { cluster.stop(i); });
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  EXPECT_EQ(volume.stats().disk_bytes, 0);
  for_each_donor(false, [this](size_t i) { cluster.start(i); });
  ASSERT_TRUE(cluster.world().run_until([&] { return volume.stats().makeshift_bytes == 0; }, 30s));
  lose_own_zone();
  EXPECT_TRUE(volume.read_all());
}

TEST_P(OwnZone, TakesNoPageOutsAloneThoughThereIsNoLocalDisk) {
  volume.machine().disk().limit = 0;
  for_each_donor(false, [this](size_t i) { cluster.donor(i).set_offer(0); });
  ASSERT_FALSE(volume.write(CheckedVolume::range(0, kMaxBatchPages)));
  EXPECT_TRUE(volume.stats().waiting_for_room);
  EXPECT_EQ(volume.stats().stored_bytes, 0);
  for_each_donor(false, [this](size_t i) { cluster.donor(i).set_offer(kGiB); });
  ASSERT_TRUE(volume.settle());
  lose_own_zone();
  EXPECT_TRUE(volume.read_all());
}

TEST_P(OwnZone, TakesNoRepairsThatWouldGiveUpTheCopiesInZonesThatAreCutOff) {
  volume.machine().disk().limit = 0;
  for (size_t i = 1; i < cluster.size(); i += kZones) {
    cluster.donor(i).set_offer(0);  // So that each page has a copy in the own zone.
  }
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  for_each_donor(false, [this](size_t i) { cluster.machine(i).pause(); });
  cluster.world().run_for(1min);
  lose_own_zone();
  for_each_donor(false, [this](size_t i) { cluster.machine(i).resume(); });
  EXPECT_TRUE(volume.read_all());
}

TEST(Zones, OneAloneIsAsGoodAsNone) {
  TestCluster cluster({.zones = 1});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  EXPECT_EQ(volume.stats().degraded_bytes + volume.stats().makeshift_bytes, 0);
}

TEST(Zones, AreHiddenFromABorrowerThatKnowsOnlyRacks) {
  const Welcome welcome = Welcome::from({"h1", "r1", "east"});
  EXPECT_EQ(welcome.rack.escaped(), "r1");
  EXPECT_EQ(welcome.site().zone, "east");
  EXPECT_EQ((Welcome{Name::from("h1"), Name::from("r1")}.site().zone), "");
}

}  // namespace spillway::locality_test
