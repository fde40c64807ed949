// Holders leave a stripe without its borrower. tests/leaving has the referee of its safety.

#include <gtest/gtest.h>

#include "support/fake_donor.h"
#include "support/puppet.h"
#include "support/stripe_owner.h"

namespace spillway {
namespace {

constexpr uint64_t kLeavingSlabSize = 2 * kPieceSize;

// Stripes 1 to `stripes` lie on donors 0 to 2, and the others are their heirs.
struct Leaving {
  explicit Leaving(uint32_t stripes = 1, const DonorOptions& options = {}, size_t donors = 9)
      : cluster(
            {.donors = donors, .racks = donors, .slab_size = kLeavingSlabSize, .donor = options}),
        owner(cluster, Custody::kHolders, kLeavingSlabSize) {
    for (uint32_t stripe = 1; stripe <= stripes; ++stripe) {
      owner.fill(stripe);
    }
  }

  void start_reclaim(size_t donor, uint64_t bytes = UINT64_MAX) {
    reports.erase(donor);
    cluster.donor(donor).reclaim(
        bytes, [this, donor](const ReclaimReport& report) { reports[donor] = report; });
  }
  ReclaimReport await_reclaim(size_t donor) {
    EXPECT_TRUE(world.run_until([&] { return reports.contains(donor); }, 2s));
    return reports[donor];
  }
  ReclaimReport reclaim(size_t donor, uint64_t bytes = UINT64_MAX) {
    start_reclaim(donor, bytes);
    return await_reclaim(donor);
  }
  // Those that have all of it, as its borrower finds them.
  std::vector<size_t> holders(uint32_t stripe = 1) {
    owner.machine().resume();
    owner.hang_up();
    std::vector<size_t> found;
    for (size_t donor = 0; donor < cluster.size(); ++donor) {
      if (cluster.is_running(donor) && owner.report(donor, stripe) &&
          owner.read(donor, stripe) == owner.contents(stripe)) {
        found.push_back(donor);
      }
    }
    return found;
  }
  uint64_t bytes_to_disks() {
    uint64_t bytes = 0;
    for (size_t donor = 0; donor < cluster.size(); ++donor) {
      bytes += cluster.machine(donor).disk().written_bytes();
    }
    return bytes;
  }
  DonorStats stats(size_t donor) { return cluster.donor(donor).stats(); }

  TestCluster cluster;
  sim::World& world = cluster.world();
  StripeOwner owner;
  std::map<size_t, ReclaimReport> reports;
};

using Hosts = std::vector<size_t>;

TEST(Leaving, NothingReachesADiskInCalmOrWhenOneDonorReclaims) {
  Leaving scene(20);
  scene.world.run_for(5min);
  scene.owner.machine().pause();
  const ReclaimReport report = scene.reclaim(0);
  EXPECT_EQ(report.freed_bytes, 20 * kLeavingSlabSize);
  EXPECT_LT(report.took, 10ms);
  scene.world.run_for(100ms);
  EXPECT_EQ(scene.stats(0).copied_out_bytes, 0) << "those that stay send";
  EXPECT_EQ(scene.bytes_to_disks(), 0);
  for (uint32_t stripe = 1; stripe <= 20; ++stripe) {
    EXPECT_EQ(scene.holders(stripe), (Hosts{1, 2, 3}));
  }
  EXPECT_EQ(scene.owner.report(3, 1).value().traits, kTraitChartered | kTraitSealed);
}

TEST(Leaving, AReclaimTakesAndSealsNoMoreThanItNeeds) {
  Leaving scene(10);
  EXPECT_EQ(scene.reclaim(0, 3 * kLeavingSlabSize).freed_bytes, 3 * kLeavingSlabSize);
  scene.world.run_for(1s);
  EXPECT_EQ(scene.stats(0).lent_bytes, 7 * kLeavingSlabSize);
  scene.owner.hang_up();
  int sealed = 0;
  for (uint32_t stripe = 1; stripe <= 10; ++stripe) {
    sealed += (scene.owner.report(1, stripe).value().traits & kTraitSealed) != 0 ? 1 : 0;
  }
  EXPECT_EQ(sealed, 3);
}

TEST(Leaving, HoldersKeepTheirLinksSoThatAReclaimWaitsForNoHandshake) {
  Leaving scene;
  scene.world.run_for(10min);
  scene.world.conditions.latency = 20ms;
  EXPECT_LT(scene.reclaim(0).took, 50ms);
}

TEST(Leaving, AllThreeHoldersWithNoDisksLeaveAtOnce) {
  Leaving scene(12, {.has_disk = false});
  scene.owner.machine().pause();
  for (const size_t donor : {0, 1, 2}) {
    scene.start_reclaim(donor);
  }
  for (const size_t donor : {0, 1, 2}) {
    EXPECT_LT(scene.await_reclaim(donor).took, 500ms);
    EXPECT_EQ(scene.stats(donor).slabs_left, 12);
    EXPECT_EQ(scene.stats(donor).slabs_left_to_one, 0);
  }
  scene.world.run_for(1s);
  for (uint32_t stripe = 1; stripe <= 12; ++stripe) {
    EXPECT_EQ(scene.holders(stripe), (Hosts{3, 4, 5}));
  }
}

TEST(Leaving, AStripeOutlivesAllItsHoldersInTurn) {
  Leaving scene(1, {.has_disk = false});
  scene.owner.machine().pause();
  for (size_t donor = 0; donor < 6; ++donor) {
    EXPECT_LT(scene.reclaim(donor).took, 20ms);
    scene.world.run_for(50ms);
  }
  EXPECT_EQ(scene.holders(), (Hosts{6, 7, 8}));
}

TEST(Leaving, HeirsThatAreFullOrDeadArePassedOver) {
  Leaving scene(1, {}, 12);
  scene.cluster.donor(3).set_offer(0);
  scene.cluster.crash(6);
  scene.reclaim(0);
  scene.world.run_for(100ms);
  EXPECT_EQ(scene.holders(), (Hosts{1, 2, 9}));
}

TEST(Leaving, HoldersThatAreStillAnsweringAreNotRaced) {
  Leaving scene(50);
  scene.world.run_for(2s);
  scene.world.conditions = {.latency = 8ms, .window = 256};
  EXPECT_GT(scene.reclaim(0).took, 200ms);
  EXPECT_EQ(scene.bytes_to_disks(), 0);
  EXPECT_EQ(scene.stats(0).slabs_left, 50);
}

TEST(Leaving, WithOneHolderSilentAnHeirGivesTheSecondYes) {
  Leaving scene(1, {.has_disk = false});
  scene.cluster.machine(1).pause();
  EXPECT_LT(scene.reclaim(0).took, 200ms);
  EXPECT_EQ(scene.stats(0).slabs_left_to_one, 0);
  scene.cluster.machine(1).resume();
  EXPECT_EQ(scene.holders(), (Hosts{1, 2, 3}));
}

TEST(Leaving, WithNoHeirTheDiskDoesAndWithNeitherOneYesDoesAtTheDeadline) {
  for (const bool has_disk : {true, false}) {
    Leaving scene(1, {.has_disk = has_disk}, 3);
    scene.cluster.crash(1);
    const ReclaimReport report = scene.reclaim(0);
    EXPECT_FALSE(report.is_late);
    EXPECT_EQ(report.took > 1500ms, !has_disk);
    EXPECT_EQ(scene.stats(0).slabs_left_to_one, has_disk ? 0 : 1);
    EXPECT_EQ(scene.holders(), has_disk ? (Hosts{0, 2}) : (Hosts{2}));
  }
}

TEST(Leaving, AnHeirThatIsLeftWithTheOnlyCopyGetsASecond) {
  Leaving scene(1, {.has_disk = false});
  scene.cluster.crash(1);
  scene.cluster.crash(2);
  scene.owner.machine().pause();
  EXPECT_FALSE(scene.reclaim(0).is_late);
  scene.world.run_for(100ms);
  EXPECT_EQ(scene.holders(), (Hosts{3, 6}));
}

TEST(Leaving, TwoHoldersInOneRackAreOneYes) {
  Leaving scene(0, {}, 3);
  Charter charter = scene.owner.charter(1);
  charter.hosts[2].rack = charter.hosts[1].rack;
  charter.sign(scene.owner.key());
  for (const size_t donor : {0, 1, 2}) {
    scene.owner.ask(donor, Kind::kLease, 1, bytes_of(LeaseTerms{kLeavingSlabSize}));
    scene.owner.ask(donor, Kind::kCharter, 1, charter.to_bytes());
    scene.owner.ask(donor, Kind::kPing, 0);
  }
  for (const size_t donor : {0, 1}) {
    ASSERT_EQ(scene.owner.ask(donor, Kind::kMark, 1, bytes_of(Mark::kLeave)), Outcome::kOk);
    scene.world.run_for(11s);
  }
  EXPECT_EQ(scene.stats(0).slabs_left, 0);
  EXPECT_EQ(scene.stats(1).slabs_left, 1);
}

TEST(Leaving, WithNoYesAndNoDiskTheReclaimIsLateAndSaysSo) {
  Leaving scene(4, {.has_disk = false});
  scene.cluster.machine(0).set_isolated(true);
  const ReclaimReport report = scene.reclaim(0);
  EXPECT_TRUE(report.is_late);
  EXPECT_EQ(report.overdue_bytes, 4 * kLeavingSlabSize);
  scene.world.run_for(8s);
  EXPECT_EQ(scene.stats(0).overdue_bytes, 4 * kLeavingSlabSize);
  scene.cluster.machine(0).set_isolated(false);
  scene.world.run_for(4s);
  EXPECT_EQ(scene.stats(0).lent_bytes, 0);
  EXPECT_GE(scene.holders().size(), 2);
}

TEST(Leaving, ADonorThatIsCutOffSavesItsSlabsBeforeItIsAsked) {
  Leaving scene(20);
  scene.cluster.machine(0).disk().rate = 5 * kLeavingSlabSize;
  scene.cluster.machine(0).set_isolated(true);
  scene.world.run_for(9s);
  EXPECT_EQ(scene.stats(0).lent_bytes, 20 * kLeavingSlabSize);
  EXPECT_EQ(scene.stats(1).saved_bytes, 0);
  EXPECT_FALSE(scene.reclaim(0).is_late);
}

TEST(Leaving, WhenTheLeaseRunsOutTheFirstSeatLeavesAndTheOthersPark) {
  Leaving scene(5);
  StripeOwner bystander(scene.cluster, Custody::kBorrower, kLeavingSlabSize, 2);
  bystander.ask(0, Kind::kPing, 0);
  scene.owner.machine().pause();
  scene.world.run_for(20s);
  EXPECT_EQ(scene.cluster.lent_bytes(), 0);
  EXPECT_EQ(scene.cluster.machine(0).disk().written_bytes(), 0);
  EXPECT_EQ(scene.holders(), (Hosts{1, 2}));
}

TEST(Leaving, AnHeirInheritsWhatIsLeftOfTheLease) {
  Leaving scene;
  StripeOwner bystander(scene.cluster, Custody::kBorrower, kLeavingSlabSize, 2);
  bystander.ask(1, Kind::kPing, 0);
  scene.owner.machine().pause();
  scene.world.run_for(10s);
  scene.reclaim(1);
  scene.world.run_for(1s);
  ASSERT_EQ(scene.stats(4).lent_bytes, kLeavingSlabSize);
  EXPECT_EQ(scene.cluster.donor(4).tenants().at(0).host, "borrower");
  scene.world.run_for(8s);
  EXPECT_EQ(scene.stats(4).parked_bytes, kLeavingSlabSize);
}

TEST(Leaving, ASurplusCopyGoesOnlyIfTwoRacksStay) {
  Leaving scene;
  for (const size_t donor : {0, 1, 2}) {
    scene.owner.send(donor, Kind::kMark, 1, bytes_of(Mark::kLeave));
  }
  scene.world.run_for(1min);
  EXPECT_EQ(scene.holders().size(), 2);
}

TEST(Leaving, SealsAndChartersOutlastEveryAgent) {
  Leaving scene;
  scene.reclaim(0);
  scene.world.run_for(100ms);
  for (size_t donor = 0; donor < scene.cluster.size(); ++donor) {
    scene.cluster.kill(donor);
    scene.cluster.start(donor);
  }
  EXPECT_EQ(scene.owner.report(1, 1).value().traits, kTraitChartered | kTraitSealed);
  EXPECT_EQ(scene.reclaim(3).parked_bytes, 0);
  scene.world.run_for(100ms);
  EXPECT_EQ(scene.holders(), (Hosts{1, 2, 6}));
}

TEST(Leaving, ASlabFoundOnDiskSaysNoUntilCheckedAndNeverLeaves) {
  Leaving scene(1, {}, 3);
  scene.owner.hang_up();
  scene.cluster.donor(1).prepare_to_stop();
  scene.world.run_for(1s);
  scene.cluster.stop(1);
  scene.cluster.start(1);
  ASSERT_EQ(scene.owner.ask(1, Kind::kCharter, 1, scene.owner.charter(1).to_bytes()), Outcome::kOk);
  scene.owner.ask(1, Kind::kUnpark, 1);
  scene.owner.ask(0, Kind::kMark, 1, bytes_of(Mark::kLeave));
  scene.world.run_for(1s);
  EXPECT_EQ(scene.stats(0).slabs_left, 0);
  scene.owner.ask(1, Kind::kMark, 1, bytes_of(Mark::kChecked));
  scene.world.run_for(1s);
  EXPECT_EQ(scene.stats(0).slabs_left, 1);
  EXPECT_EQ(scene.owner.report(1, 1).value().traits, kTraitChartered | kTraitSealed);
  EXPECT_EQ(scene.owner.ask(1, Kind::kMark, 1, bytes_of(Mark::kLeave)), Outcome::kReadOnly);
}

// Donor 2 is hostile. It is named in the charter, and has the key that answers at its address.
struct HostileHolder : Leaving {
  HostileHolder() {
    cluster.crash(2);
    fake.emplace(cluster.machine(2), [](const Header& request, Bytes) {
      std::vector<std::byte> junk(request.kind == Kind::kPull ? kPieceSize : 0);
      return FakeDonor::Reply{.body = concatenate({bytes_of(CopyState{kLeavingSlabSize, 1})}),
                              .payload = junk};
    });
  }
  std::optional<Outcome> order(const Charter& charter, HostIndex heir = 5) {
    Puppet puppet(cluster.machine(2), cluster.donor(heir).address(), fake->claim());
    const FetchOrder order{.source = 2, .sender = 2, .heir = heir};
    return puppet.ask({.kind = Kind::kFetch, .slab = charter.hosts[heir].slab},
                      concatenate({bytes_of(order), charter.to_bytes()}));
  }

  std::optional<FakeDonor> fake;
};

TEST(Leaving, AHolderCannotAlterTheCharterThatItPassesOn) {
  HostileHolder scene;
  Charter altered = scene.owner.charter(1);
  altered.hosts[5].rack = 77;
  EXPECT_EQ(scene.order(altered), Outcome::kReadOnly);
  EXPECT_EQ(scene.stats(5).lent_bytes, 0);
  EXPECT_EQ(scene.order(scene.owner.charter(1)), Outcome::kOk);
  EXPECT_EQ(scene.owner.report(5, 1).value().traits,
            kTraitChartered | kTraitSealed | kTraitDoubtful);
}

TEST(Leaving, WhatIsBroughtUnderAVolumesTokenAndAnotherKeyIsNeverTheVolumes) {
  HostileHolder scene;
  const SigningKey key(Digest{std::byte{9}});
  Charter forged = scene.owner.charter(2);
  forged.terms.names = Name::of_volume("forged", "borrower", {}, key.public_key());
  forged.sign(key);
  EXPECT_EQ(scene.order(forged, 0), Outcome::kReadOnly) << "that donor knows the token's key";
  ASSERT_EQ(scene.order(forged), Outcome::kOk);
  EXPECT_EQ(scene.owner.report(5, 2), std::nullopt);

  ASSERT_EQ(scene.owner.await(scene.owner.order(5, 1, {.source = 0, .witness = 1})), Outcome::kOk);
  Puppet witness(scene.cluster.machine(2), scene.cluster.donor(5).address(),
                 {.role = Role::kWitness});
  witness.ask({.kind = Kind::kRelayRelease}, bytes_of(SignedRelease::by(key)));
  EXPECT_EQ(scene.holders(), (Hosts{0, 1, 5}));
}

}  // namespace
}  // namespace spillway
