// Other hosts take donors' addresses, for a while or for good.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace {

// Two addresses for two copies, and no local disk: there is nowhere else to go.
class DisplacedDonors : public testing::Test {
 protected:
  struct Identity {
    std::string name;
    uint8_t secret;

    auto operator<=>(const Identity&) const = default;
  };
  struct Occupant {
    Identity identity;
    std::unique_ptr<Donor> donor;
  };

  static inline const Identity kOriginal{"original", 1};
  static inline const Identity kStranger{"stranger", 2};
  static inline const Identity kNamesake{"original", 3};

  void SetUp() override {
    cluster_.stop(0);
    cluster_.stop(1);
    volume_.machine().disk().limit = 0;
    seat_at_both(kOriginal);
    ASSERT_TRUE(volume_.write(CheckedVolume::range(0, kTestSlabPages)));
  }

  // Whoever was there leaves, and takes its disk along.
  void seat(size_t address, const Identity& identity) {
    sim::Machine& machine = cluster_.machine(address);
    Occupant& occupant = occupants_[address];
    occupant.donor.reset();
    machine.memory().reboot();
    cluster_.world().run_for(10ms);
    disks_[{address, occupant.identity}] = std::exchange(machine.disk().left, {});
    machine.disk().left = disks_[{address, identity}];
    occupant = {identity, *Donor::start(machine.environment(),
                                        {.site = {fmt::format("{}{}", identity.name, address),
                                                  fmt::format("rack{}", address)},
                                         .listen = machine.address(TestCluster::kPort),
                                         .secrets = {TestCluster::kSecret},
                                         .host_secret = Digest{std::byte{identity.secret}},
                                         .slab_size = kTestSlabSize,
                                         .offer = 64 * kTestSlabSize})};
  }

  // At one moment, so that no page can move from one to the other.
  void seat_at_both(const Identity& identity) {
    volume_.machine().set_isolated(true);
    seat(0, identity);
    seat(1, identity);
    volume_.machine().set_isolated(false);
    cluster_.world().run_for(10s);
  }

  uint64_t held_at(size_t address) {
    const DonorStats stats = occupants_[address].donor->stats();
    return stats.lent_bytes + stats.parked_bytes;
  }

  TestCluster cluster_{{.donors = 2, .racks = 2}};
  std::array<Occupant, 2> occupants_;
  std::map<std::pair<size_t, Identity>, std::vector<sim::SimulatedDisk::Left>> disks_;
  HeapStateStore store_;
  CheckedVolume volume_{cluster_, cluster_.volume_options(), &store_};
};

TEST_F(DisplacedDonors, AReplacementOfAnyNameTakesTheRepair) {
  for (const Identity& replacement : {kNamesake, kStranger}) {
    seat(0, replacement);
    cluster_.world().run_for(5s);
    ASSERT_TRUE(volume_.becomes_whole());
    EXPECT_GE(held_at(0), volume_.stored_bytes());
  }
  occupants_[1].donor.reset();
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(DisplacedDonors, ADonorThatReturnsAfterTheRepairIsRidOfItsSlabs) {
  seat(0, kStranger);
  cluster_.world().run_for(5s);
  ASSERT_TRUE(volume_.becomes_whole());
  volume_.discard(CheckedVolume::range(0, kTestSlabPages));
  seat(0, kOriginal);
  cluster_.world().run_for(30s);
  EXPECT_EQ(occupants_[0].donor->stats().parked_bytes, 0);
}

TEST_F(DisplacedDonors, ReadsWaitWhileStrangersAnswer) {
  seat_at_both(kStranger);
  ASSERT_TRUE(volume_.start_read(CheckedVolume::range(0, 8)));
  EXPECT_FALSE(volume_.settle(30s));
  EXPECT_EQ(volume_.stats().lost_bytes, 0);
  seat_at_both(kOriginal);
  EXPECT_TRUE(volume_.settle());
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(DisplacedDonors, ReadsFailWhileNamesakesAnswerButThePagesComeBackWithTheKey) {
  seat_at_both(kNamesake);
  EXPECT_EQ(volume_.stats().lost_bytes, volume_.stored_bytes());
  ASSERT_TRUE(volume_.start_read(CheckedVolume::range(0, 8)));
  EXPECT_TRUE(volume_.settle());
  EXPECT_EQ(volume_.lost_pages(), 8);
  seat_at_both(kOriginal);
  EXPECT_EQ(volume_.stats().lost_bytes, 0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(DisplacedDonors, TheLendersOwnWordEndsTheWait) {
  seat_at_both(kStranger);
  disks_.erase({0, kOriginal});
  disks_.erase({1, kOriginal});
  seat_at_both(kOriginal);
  EXPECT_EQ(volume_.stats().lost_bytes, volume_.stored_bytes());
}

TEST_F(DisplacedDonors, ADonorWithAnotherNameAndKeyIsKnownByTheSlabsThatItHas) {
  seat_at_both(kNamesake);
  disks_[{0, kStranger}] = disks_[{0, kOriginal}];
  disks_[{1, kStranger}] = disks_[{1, kOriginal}];
  seat_at_both(kStranger);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(DisplacedDonors, ARevivalRemembersWhoLentWhat) {
  for (const Identity& other : {kStranger, kNamesake}) {
    volume_.revive();  // So that it has only its state to know the originals by.
    seat_at_both(other);
    const CheckedVolume::Pages later = CheckedVolume::range(1000, 8);
    ASSERT_TRUE(volume_.write(later));
    volume_.revive();
    cluster_.world().run_for(10s);
    ASSERT_TRUE(volume_.start_read(later) && volume_.settle());
    volume_.discard(later);
    volume_.revive();
    seat_at_both(kOriginal);
    ASSERT_TRUE(volume_.read_all());
    EXPECT_EQ(volume_.lost_pages(), 0);
    EXPECT_TRUE(volume_.becomes_whole());
  }
}

TEST_F(DisplacedDonors, HostsThatTakeTurnsUnderLoadCostNoPage) {
  const std::array identities = {kOriginal, kStranger, kNamesake};
  Random& random = cluster_.world().random();
  for (int round = 0; round < 12; ++round) {
    seat(random.below(2), identities[random.below(identities.size())]);
    for (int i = 0; i < 50; ++i) {
      volume_.start_something(4 * kTestSlabPages);
      cluster_.world().run_for(40ms);
    }
    ASSERT_TRUE(volume_.settle(30s)) << round;
    if (random.below(2) == 0) {
      volume_.revive();
    }
    cluster_.world().run_for(3s);
    ASSERT_TRUE(volume_.becomes_whole()) << round;
  }
  EXPECT_TRUE(volume_.read_all());
  EXPECT_EQ(volume_.lost_pages(), 0);
}

}  // namespace
}  // namespace spillway
