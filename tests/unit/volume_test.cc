// A volume while nothing fails: placement, space and its life's end.

#include <gtest/gtest.h>

#include <algorithm>

#include "support/checked_volume.h"
#include "volume/release_message.h"

namespace spillway {
namespace volume_test {

constexpr uint32_t kPages = 10 * kTestSlabPages;
const CheckedVolume::Pages kAll = CheckedVolume::range(0, kPages);

class EachProtection : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Volume, EachProtection, testing::Values("2", "3", "4+2", "2+1"));

TEST(Protection, ParsesCopiesAndCodes) {
  EXPECT_EQ(*Protection::parse("3"), (Protection{1, 2}));
  EXPECT_EQ(Protection::parse("4+2")->to_string(), "4+2");
  for (const char* bad : {"", "1", "4", "4+0", "0+2", "15+2", "4+2+1", "+", "two", "-2"}) {
    EXPECT_FALSE(Protection::parse(bad)) << bad;
  }
}

TEST(Volume, TouchesNothingUntilItsFirstPageOut) {
  TestCluster cluster;
  CheckedVolume volume(cluster);
  cluster.world().wiretap = [](auto&&...) { ADD_FAILURE() << "something was sent"; };
  ASSERT_TRUE(volume.start_read(CheckedVolume::range(0, 1)));
  ASSERT_TRUE(volume.settle());
  cluster.world().run_for(1min);
  cluster.world().wiretap = nullptr;
}

TEST(Volume, DonorsNeverSeePlainPages) {
  TestCluster cluster;
  CheckedVolume volume(cluster);
  cluster.world().wiretap = [](auto&, auto&, Bytes bytes) {
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    EXPECT_EQ(text.find("plain page"), text.npos);
    EXPECT_EQ(text.find(TestCluster::kSecret), text.npos);
  };
  ASSERT_TRUE(volume.write(kAll));
  EXPECT_TRUE(volume.read_all());
}

TEST_P(EachProtection, OverwritingHoldsLittleMoreThanTheLivePages) {
  TestCluster cluster({.donors = 8, .racks = 8, .slabs_each = 256});
  CheckedVolume volume(cluster, GetParam());
  const uint32_t pages = 4 * kPages;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, pages)));
  for (uint32_t i = 0; i < 20 * pages; ++i) {
    ASSERT_TRUE(volume.write(CheckedVolume::range(cluster.world().random().below(pages), 1)));
  }
  const Protection shape = *Protection::parse(GetParam());
  const uint64_t needed = volume.stored_bytes() * shape.width() / shape.data;
  EXPECT_LE(cluster.lent_bytes(), needed * 3 / 2 + 3 * shape.width() * kTestSlabSize);
  EXPECT_TRUE(volume.read_all());
}

TEST_P(EachProtection, HolesAreCompactedAndEmptySlabsGoBack) {
  TestCluster cluster({.donors = 8, .racks = 8, .slabs_each = 256});
  CheckedVolume volume(cluster, GetParam());
  const uint32_t pages = 8 * kPages;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, pages)));
  const uint64_t full = cluster.lent_bytes();
  for (uint32_t first = 0; first < pages; first += 10) {
    volume.discard(CheckedVolume::range(first, 9));
  }
  cluster.world().run_for(10s);
  EXPECT_LE(cluster.lent_bytes(), full / 4);
  EXPECT_TRUE(volume.read_all());

  volume.discard(CheckedVolume::range(0, pages));
  cluster.world().run_for(5s);
  EXPECT_EQ(cluster.lent_bytes(), 0);
  EXPECT_EQ(volume.stats().metadata_bytes, 0);
  EXPECT_TRUE(volume.volume().donors().empty());
}

TEST_P(EachProtection, OverflowsToDiskAndComesBack) {
  TestCluster cluster({.donors = 6, .racks = 6, .slabs_each = 1});
  CheckedVolume volume(cluster, GetParam());
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 2 * kPages)));
  EXPECT_GT(volume.stats().disk_bytes, 0);
  EXPECT_EQ(cluster.lent_bytes(), 6 * kTestSlabSize);
  EXPECT_TRUE(volume.read_all());

  for (size_t i = 0; i < cluster.size(); ++i) {
    cluster.donor(i).set_offer(64 * kTestSlabSize);
  }
  cluster.world().run_for(10s);
  EXPECT_EQ(volume.stats().makeshift_bytes, 0);
  EXPECT_EQ(volume.machine().disk().used(), 0);
  EXPECT_TRUE(volume.read_all());
}

TEST(Volume, WritersWaitWhileThereIsNoRoomAnywhere) {
  TestCluster cluster({.donors = 2, .racks = 2, .slabs_each = 1});
  CheckedVolume volume(cluster);
  volume.machine().disk().limit = 0;
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kTestSlabPages)));
  EXPECT_FALSE(volume.write(CheckedVolume::range(kTestSlabPages, 8), 1min));
  EXPECT_TRUE(volume.stats().waiting_for_room);

  ASSERT_TRUE(volume.start_read(CheckedVolume::range(0, 8)));
  cluster.world().run_for(1ms);
  volume.discard(CheckedVolume::range(0, 8));
  EXPECT_TRUE(volume.settle(1ms));
  EXPECT_TRUE(volume.read_all());
}

TEST(Volume, AFailingDiskAcknowledgesNothing) {
  TestCluster cluster({.donors = 1, .racks = 1});
  CheckedVolume volume(cluster);
  volume.machine().disk().writes_fail = true;
  EXPECT_FALSE(volume.write(CheckedVolume::range(0, 8)));
  volume.machine().disk().writes_fail = false;
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.stats().disk_bytes, 8 * kTestPageSize);
}

TEST(Volume, NeverUsesItsOwnHost) {
  TestCluster cluster({.donors = 3, .racks = 3});
  VolumeOptions options = cluster.volume_options();
  options.site = {"host0", "rack0"};
  CheckedVolume volume(cluster, options);
  ASSERT_TRUE(volume.write(kAll));
  EXPECT_EQ(cluster.donor(0).stats().leases_granted, 0);
  EXPECT_EQ(volume.stats().disk_bytes, 0);
}

TEST(Volume, UsesDistinctHostsInAClusterOfOneRack) {
  TestCluster cluster({.donors = 3, .racks = 1});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(kAll));
  EXPECT_EQ(volume.stats().disk_bytes, 0);
  EXPECT_EQ(volume.stats().makeshift_bytes, volume.stored_bytes());
  cluster.crash(cluster.holders()[0]);
  EXPECT_TRUE(volume.read_all());
}

TEST(Volume, PrefersDiskToPuttingAllCopiesInOneRack) {
  TestCluster cluster({.donors = 4, .racks = 2});
  cluster.donor(1).set_offer(0);
  cluster.donor(3).set_offer(0);
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(kAll));
  cluster.crash(0);
  cluster.crash(2);
  EXPECT_TRUE(volume.read_all());
}

VolumeOptions without_racks(VolumeOptions options) {
  auto nameless = std::make_shared<std::vector<Candidate>>(*options.candidates);
  for (Candidate& candidate : *nameless) {
    candidate.rack.clear();
  }
  options.candidates = nameless;
  return options;
}

TEST(Volume, LearnsRacksThatTheListDoesNotGive) {
  TestCluster cluster({.donors = 12, .racks = 2});
  CheckedVolume volume(cluster, without_racks(cluster.volume_options()));
  ASSERT_TRUE(volume.write(kAll));
  EXPECT_EQ(volume.stats().makeshift_bytes, 0);
}

// Four racks, of which a new volume can at first reach only racks 0 and 1.
class HiddenRacks : public testing::Test {
 protected:
  static constexpr std::array<size_t, 6> kHidden{2, 3, 6, 7, 10, 11};

  void lose_rack_0() {
    for (const size_t i : {0, 4, 8}) {
      cluster_.crash(i);
    }
  }

  TestCluster cluster_{{.donors = 12, .racks = 4}};
  VolumeOptions options_ = without_racks(cluster_.volume_options("4+2"));
};

TEST_F(HiddenRacks, ThatAreSilentMakeNoPageDependOnOneRack) {
  for (const size_t i : kHidden) {
    cluster_.machine(i).set_isolated(true);
  }
  CheckedVolume volume(cluster_, options_);
  ASSERT_TRUE(volume.write(kAll));
  lose_rack_0();
  EXPECT_TRUE(volume.read_all());
}

TEST_F(HiddenRacks, ThatWereDownAreUsedOnceTheyAreBack) {
  for (const size_t i : kHidden) {
    cluster_.crash(i);
  }
  CheckedVolume volume(cluster_, options_);
  ASSERT_TRUE(volume.write(kAll));
  for (const size_t i : kHidden) {
    cluster_.start(i);
  }
  cluster_.world().run_for(20s);
  lose_rack_0();
  EXPECT_TRUE(volume.read_all());
}

TEST(Volume, KeepsToItsBorrowLimit) {
  TestCluster cluster;
  VolumeOptions options = cluster.volume_options();
  options.borrow_limit = 4 * kTestSlabSize;
  CheckedVolume volume(cluster, options);
  ASSERT_TRUE(volume.write(kAll));
  EXPECT_EQ(cluster.lent_bytes(), options.borrow_limit);
  EXPECT_TRUE(volume.read_all());
}

TEST(Volume, ReadsFromOneDonor) {
  TestCluster cluster({.donors = 8, .racks = 8});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(kAll));
  ASSERT_TRUE(volume.read_all());
  EXPECT_EQ(cluster.donor(cluster.holders()[0]).stats().read_bytes, volume.stored_bytes());
}

TEST(Volume, KeepsItsPrimaryThoughThatAnswersLate) {
  TestCluster cluster({.donors = 8, .racks = 8});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(kAll));
  const size_t primary = cluster.holders()[0];
  cluster.machine(primary).pause();
  ASSERT_TRUE(volume.write(CheckedVolume::range(kPages, 2 * kTestSlabPages)));
  cluster.machine(primary).resume();
  cluster.world().run_for(1ms);
  ASSERT_TRUE(volume.write(CheckedVolume::range(2 * kPages, kPages)));
  EXPECT_GE(cluster.donor(primary).stats().lent_bytes, 2 * kPages * kTestPageSize);
}

TEST(Volume, KeepsItsSecondCopiesOnFewDonors) {
  TestCluster cluster({.donors = 8, .racks = 8, .slabs_each = 32});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(kAll));
  EXPECT_EQ(cluster.holders().size(), 3);
}

TEST(Volume, AHerdSpreadsEvenly) {
  TestCluster cluster({.donors = 50, .racks = 10, .slabs_each = 256});
  std::deque<CheckedVolume> herd;
  for (int i = 0; i < 750; ++i) {
    ASSERT_TRUE(herd.emplace_back(cluster).start_write(CheckedVolume::range(0, 8)));
  }
  for (CheckedVolume& volume : herd) {
    ASSERT_TRUE(volume.settle());
    EXPECT_EQ(volume.stats().makeshift_bytes, 0);
  }
  EXPECT_LE(cluster.donor(cluster.holders()[0]).stats().lent_bytes,
            cluster.lent_bytes() / cluster.size() * 3 / 2);
}

TEST(Volume, WaitsForTheEmptiestDonorWhenAllAreSlowAndItIsTheSlowest) {
  TestCluster cluster;
  cluster.donor(0).set_offer(kGiB);
  cluster.world().hold_up = [&](const sim::Machine& from, const sim::Machine&, Bytes) {
    return &from == &cluster.machine(0) ? 700ms : 300ms;
  };
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.start_write(CheckedVolume::range(0, 8)));
  ASSERT_TRUE(cluster.world().run_until([&] { return !volume.volume().placement().empty(); }, 10s));
  EXPECT_EQ(volume.volume().placement().front().donors.front(), cluster.donor(0).address());
}

TEST(Volume, DoesNotHedgeARepairsReadsBecauseTheLinksAreFull) {
  TestCluster cluster({.donors = 8, .racks = 8});
  CheckedVolume volume(cluster, "4+2");
  ASSERT_TRUE(volume.write(kAll));
  cluster.world().conditions.latency = 40ms;
  cluster.crash(cluster.holders()[0]);
  ASSERT_TRUE(cluster.world().run_until([&] { return volume.stats().pages_repaired > 0; }, 10s));
  ASSERT_TRUE(volume.becomes_whole());
  EXPECT_EQ(volume.stats().hedged_reads, 0);
}

TEST(Volume, DoesNotSendARepairsWritesTwiceBecauseTheLinksAreFull) {
  TestCluster cluster({.donors = 8, .racks = 8});
  CheckedVolume volume(cluster, "3");
  ASSERT_TRUE(volume.write(kAll));
  const uint64_t before = volume.stats().rerouted_writes;
  cluster.world().conditions.latency = 40ms;
  cluster.crash(cluster.holders()[0]);
  ASSERT_TRUE(cluster.world().run_until([&] { return volume.stats().pages_repaired > 0; }, 10s));
  ASSERT_TRUE(volume.becomes_whole());
  EXPECT_EQ(volume.stats().rerouted_writes, before);
}

TEST(Volume, ReadsEachSurvivingCellOnlyOnceToRepairACodedStripe) {
  TestCluster cluster({.donors = 7, .racks = 7});
  CheckedVolume volume(cluster, "4+2");
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 4 * kTestSlabPages)));
  const Address holder = volume.volume().placement().front().donors.front();
  uint64_t read_bytes = 0;
  for (size_t i = 0; i < cluster.size(); ++i) {
    if (cluster.donor(i).address() == holder) {
      cluster.crash(i);
    }
  }
  cluster.world().run_for(10s);
  for (size_t i = 0; i < cluster.size(); ++i) {
    read_bytes += cluster.is_running(i) ? cluster.donor(i).stats().read_bytes : 0;
  }
  EXPECT_EQ(volume.stats().pages_repaired, 4 * kTestSlabPages);
  EXPECT_LE(read_bytes, 5 * kTestSlabSize);
}

TEST(Volume, ClosingFreesEverySlab) {
  TestCluster cluster;
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(kAll));
  ASSERT_TRUE(volume.start_write(CheckedVolume::range(0, 64)));
  bool closed = false;
  volume.volume().close(1s, [&] { closed = true; });
  ASSERT_TRUE(cluster.world().run_until([&] { return closed; }, 10ms));
  EXPECT_EQ(cluster.lent_bytes(), 0);
}

TEST(Volume, AReleaseMessageFreesItsSlabsAndNoOthers) {
  TestCluster cluster;
  CheckedVolume dead(cluster);
  CheckedVolume alive(cluster);
  ASSERT_TRUE(dead.write(kAll) && alive.write(kAll));
  const VolumeCredential credential = dead.volume().credential();
  const std::vector<Address> donors = dead.volume().donors();
  dead.crash();

  bool sent = false;
  const auto release_message =
      ReleaseMessage::send(dead.machine().environment(), {TestCluster::kSecret}, credential, donors,
                           1s, [&] { sent = true; });
  ASSERT_TRUE(cluster.world().run_until([&] { return sent; }, 10ms));
  EXPECT_EQ(cluster.lent_bytes(), alive.stats().leased_bytes);
  EXPECT_TRUE(alive.read_all());
}

}  // namespace volume_test
}  // namespace spillway
