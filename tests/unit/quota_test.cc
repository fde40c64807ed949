// One borrower may have all of an idle donor, but cannot keep others from its memory or its disk.

#include <gtest/gtest.h>

#include "support/checked_volume.h"
#include "support/puppet.h"

namespace spillway {
namespace {

constexpr uint64_t kOfferedSlabs = 32;
constexpr uint64_t kOffer = kOfferedSlabs * kTestSlabSize;

// Leases all that it can under ever new tokens, and gives nothing back.
class Hog {
 public:
  Hog(TestCluster& cluster, size_t donor)
      : machine_(cluster.add_machine()),
        donor_(cluster.machine(donor).address(TestCluster::kPort)),
        renewal_(machine_.new_timer([this] { renew(); })) {
    renew();
  }

  // Returns how many slabs it got, one for each token.
  uint64_t grab() {
    for (uint64_t got = 0; true; ++got) {
      Puppet& puppet =
          puppets_.emplace_back(machine_, donor_, Claim{machine_.world().random().draw<Token>()});
      const LeaseTerms terms{kTestSlabSize};
      if (!puppet.is_admitted() ||
          puppet.ask({.kind = Kind::kLease}, bytes_of(terms)) != Outcome::kOk) {
        puppets_.pop_back();
        return got;
      }
    }
  }

  void fall_silent() { puppets_.clear(); }

 private:
  void renew() {
    for (Puppet& puppet : puppets_) {
      puppet.tell({.kind = Kind::kPing, .flags = kFlagNeed});
    }
    renewal_->set(machine_.now() + 2s);
  }

  sim::Machine& machine_;
  Address donor_;
  std::list<Puppet> puppets_;
  std::unique_ptr<Timer> renewal_;
};

// With no reserve for repairs, so that all of the offer can be had.
ClusterShape two_donors(DonorOptions limits = {}) {
  limits.reserve_percent = 0;
  return {.donors = 2, .racks = 2, .slabs_each = kOfferedSlabs, .donor = std::move(limits)};
}

CheckedVolume::Pages slabs_of_pages(uint32_t slabs) {
  return CheckedVolume::range(0, slabs * kTestSlabPages);
}

TEST(FairShare, ALoneVolumeKeepsTheWholePool) {
  TestCluster cluster(two_donors());
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(slabs_of_pages(2 * kOfferedSlabs), 60s));
  cluster.world().run_for(60s);
  EXPECT_EQ(cluster.lent_bytes(), 2 * kOffer);
  EXPECT_EQ(cluster.donor(0).stats().slabs_ousted, 0);
}

TEST(FairShare, TwoGreedyVolumesEndWithHalfEachAndThenRest) {
  TestCluster cluster(two_donors());
  CheckedVolume first(cluster);
  CheckedVolume second(cluster);
  ASSERT_TRUE(first.write(slabs_of_pages(2 * kOfferedSlabs), 60s));
  ASSERT_TRUE(second.write(slabs_of_pages(2 * kOfferedSlabs), 60s));
  cluster.world().run_for(120s);
  EXPECT_EQ(first.stats().leased_bytes, kOffer);
  EXPECT_EQ(second.stats().leased_bytes, kOffer);
  const uint64_t moved = first.stats().pages_moved + second.stats().pages_moved;
  cluster.world().run_for(60s);
  EXPECT_EQ(first.stats().pages_moved + second.stats().pages_moved, moved);
  EXPECT_EQ(cluster.parked_bytes(), 0);
  EXPECT_TRUE(first.read_all());
  EXPECT_TRUE(second.read_all());
}

TEST(FairShare, DividesWhatIsNotReservedForRepairs) {
  TestCluster cluster({.donors = 2, .racks = 2, .slabs_each = kOfferedSlabs});
  const uint64_t unreserved = 2 * (kOffer - 3 * kTestSlabSize);
  CheckedVolume first(cluster);
  CheckedVolume second(cluster);
  ASSERT_TRUE(first.write(slabs_of_pages(2 * kOfferedSlabs), 60s));
  EXPECT_EQ(first.stats().leased_bytes, unreserved);
  ASSERT_TRUE(second.write(slabs_of_pages(2 * kOfferedSlabs), 60s));
  cluster.world().run_for(120s);
  EXPECT_EQ(cluster.lent_bytes(), unreserved);
  EXPECT_NEAR(second.stats().leased_bytes, unreserved / 2, kTestSlabSize);
  const uint64_t moved = first.stats().pages_moved + second.stats().pages_moved;
  cluster.world().run_for(60s);
  EXPECT_EQ(first.stats().pages_moved + second.stats().pages_moved, moved);
  EXPECT_EQ(cluster.parked_bytes(), 0);
}

TEST(FairShare, AHogWithManyNamesThatWillNotLeaveIsParked) {
  TestCluster cluster(two_donors());
  Hog hog(cluster, 0);
  ASSERT_EQ(hog.grab(), kOfferedSlabs);
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(slabs_of_pages(kOfferedSlabs / 4), 60s));
  ASSERT_GT(volume.stats().disk_bytes, 0);
  for (int second = 0; second < 120; ++second) {
    cluster.world().run_for(1s);
    hog.grab();
  }
  EXPECT_EQ(volume.stats().disk_bytes, 0);
  EXPECT_LE(cluster.parked_bytes(), kOffer / 2);
  EXPECT_TRUE(volume.read_all());
}

TEST(Quotas, AHostLimitHoldsAcrossVolumesAndForThatHostOnly) {
  TestCluster cluster(two_donors({.host_limit = 5 * kTestSlabSize}));
  Hog hog(cluster, 0);
  EXPECT_EQ(hog.grab(), 5);
  cluster.world().run_for(5s);
  EXPECT_EQ(hog.grab(), 0);
  EXPECT_EQ(Hog(cluster, 0).grab(), 5);
}

TEST(Quotas, AHostCannotFillTheDiskByLettingItsLeasesExpire) {
  TestCluster cluster(two_donors({.host_park_limit = kOffer}));
  Hog hog(cluster, 0);
  for (int round = 0; round < 5; ++round) {
    hog.grab();
    hog.fall_silent();
    cluster.world().run_for(20s);
  }
  EXPECT_EQ(cluster.parked_bytes(), 2 * kOffer);
  EXPECT_EQ(Hog(cluster, 0).grab(), kOfferedSlabs);
}

TEST(Quotas, ParkedCopiesLeaveRoomForTheirOwnRepair) {
  TestCluster cluster(two_donors({.host_park_limit = kTestSlabSize}));
  CheckedVolume volume(cluster);
  volume.machine().disk().limit = 0;
  ASSERT_TRUE(volume.write(slabs_of_pages(kOfferedSlabs / 4)));
  cluster.donor(0).reclaim(kOffer, [](const ReclaimReport&) {});
  cluster.world().run_for(5s);
  cluster.donor(0).set_offer(kOffer);
  EXPECT_TRUE(volume.becomes_whole());
  EXPECT_TRUE(volume.write(slabs_of_pages(1)));
  EXPECT_TRUE(volume.read_all());
}

TEST(Quotas, TheDiskReadsOfASupersededConnectionEndWithIt) {
  TestCluster cluster(two_donors());
  sim::Machine& machine = cluster.add_machine();
  const Address donor = cluster.donor(0).address();
  const Extent page{0, kTestPageSize};
  Puppet owner(machine, donor, Claim());
  owner.ask({.kind = Kind::kLease}, bytes_of(LeaseTerms{kTestSlabSize}));
  owner.ask({.kind = Kind::kWrite}, bytes_of(page), page.size);
  cluster.donor(0).reclaim(kOffer, [](const ReclaimReport&) {});
  cluster.world().run_for(2s);
  ASSERT_EQ(cluster.parked_bytes(), kTestSlabSize);

  cluster.machine(0).disk().rate = kGiB;
  cluster.machine(0).disk().latency = 10ms;
  for (int call = 0; call < 200; ++call) {
    Puppet successor(machine, donor, Claim());
    for (int read = 0; read < 8; ++read) {
      successor.tell({.kind = Kind::kRead}, bytes_of(page));
    }
    cluster.world().run_for(1ms);
  }
  cluster.world().run_for(1s);
  cluster.machine(0).disk().latency = {};
  EXPECT_EQ(Puppet(machine, donor, Claim()).ask({.kind = Kind::kRead}, bytes_of(page)),
            Outcome::kOk);
}

TEST(Quotas, AHostCannotTakeEveryConnection) {
  TestCluster cluster(two_donors({.host_connections = 3}));
  Hog hog(cluster, 0);
  EXPECT_EQ(hog.grab(), 3);
  EXPECT_EQ(Hog(cluster, 0).grab(), 3);
  hog.fall_silent();
  EXPECT_EQ(hog.grab(), 3);
}

}  // namespace
}  // namespace spillway
