// Slabs and their headers outlast the donor that lent them, though not its host.

#include <gtest/gtest.h>

#include "donor/ledger.h"
#include "support/checked_volume.h"

namespace spillway::lasting_slabs_test {

constexpr uint32_t kPages = 8 * kTestSlabPages;

class EveryDonorKilled : public testing::TestWithParam<std::tuple<bool, uint64_t>> {
 protected:
  static bool has_disk() { return std::get<0>(GetParam()); }

  void restart_all(Duration absence) {
    for (size_t i = 0; i < cluster_.size(); ++i) {
      cluster_.kill(i);
    }
    cluster_.world().run_for(absence);
    for (size_t i = 0; i < cluster_.size(); ++i) {
      cluster_.start(i);
    }
  }

  TestCluster cluster_{{.donors = 5,
                        .racks = 5,
                        .seed = std::get<1>(GetParam()),
                        .donor = {.has_disk = has_disk(), .unsaved_limit = kGiB}}};
  CheckedVolume volume_{cluster_, "3"};
};

TEST_P(EveryDonorKilled, LosesNothingAndLeavesNothingToRepair) {
  ASSERT_TRUE(volume_.write(CheckedVolume::range(0, kPages)));
  const uint64_t lent = cluster_.lent_bytes();
  restart_all(1500ms);
  EXPECT_EQ(cluster_.lent_bytes(), lent);
  EXPECT_TRUE(volume_.read_all());
  EXPECT_TRUE(volume_.becomes_whole());
  EXPECT_EQ(volume_.stats().pages_moved + volume_.stats().pages_repaired, 0);
  EXPECT_EQ(cluster_.machine(0).disk().written_bytes(), 0);
}

TEST_P(EveryDonorKilled, UnderLoadLosesNothing) {
  ASSERT_TRUE(volume_.write(CheckedVolume::range(0, kPages)));
  for (int round = 0; round < 5; ++round) {
    for (int i = 0; i < 100; ++i) {
      volume_.start_something(kPages);
      cluster_.world().run_for(20us);
    }
    restart_all(cluster_.world().random().below(2000) * 1ms);
    ASSERT_TRUE(volume_.settle(30s));
  }
  EXPECT_TRUE(volume_.read_all());
  EXPECT_TRUE(volume_.becomes_whole());
  EXPECT_EQ(volume_.lost_pages(), 0);
}

INSTANTIATE_TEST_SUITE_P(, EveryDonorKilled,
                         testing::Combine(testing::Bool(), testing::Range<uint64_t>(1, 6)));

// Two donors, which hold everything.
class TwoHolders : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(volume_.write(CheckedVolume::range(0, kPages))); }

  void kill_and_start(size_t donor) {
    cluster_.kill(donor);
    cluster_.start(donor);
  }

  // And then its disk is the only holder.
  void reclaim_the_first() {
    volume_.machine().pause();
    std::optional<ReclaimReport> report;
    cluster_.reclaim_all(0, report);
    ASSERT_TRUE(cluster_.world().run_until([&] { return report.has_value(); }, 2s));
    EXPECT_EQ(cluster_.machine(0).memory().used(), 0);
    cluster_.crash(1);
    volume_.machine().resume();
  }

  TestCluster cluster_{{.donors = 2, .racks = 2, .donor = {.unsaved_limit = GetParam()}}};
  CheckedVolume volume_{cluster_};
};

TEST_P(TwoHolders, TheNextDonorSavesWhatTheLastHadNot) {
  cluster_.world().run_for(2s);  // For the stamps.
  kill_and_start(0);
  EXPECT_EQ(cluster_.donor(0).stats().unsaved_bytes == 0, GetParam() == 0);
  reclaim_the_first();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(TwoHolders, TheNextDonorReclaimsInTimeAfterAKillStraightAfterAWrite) {
  kill_and_start(0);
  reclaim_the_first();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(TwoHolders, TheNextDonorSavesAllIfTheDiskHasLostIt) {
  cluster_.kill(0);
  cluster_.machine(0).disk().left.clear();
  cluster_.start(0);
  reclaim_the_first();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(TwoHolders, TheNextDonorKeepsInMemoryWhatItsDiskHasNoRoomFor) {
  cluster_.kill(0);
  cluster_.machine(0).disk().left.clear();
  cluster_.machine(0).disk().limit = 0;
  cluster_.start(0);
  EXPECT_TRUE(volume_.write(CheckedVolume::range(0, 1)));
  volume_.machine().pause();
  cluster_.world().run_for(1min);
  cluster_.crash(1);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(TwoHolders, ParkedSlabsTakeNoMemoryAfterARestart) {
  reclaim_the_first();
  kill_and_start(0);
  EXPECT_EQ(cluster_.machine(0).memory().used(), 0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(TwoHolders, AnotherSlabSizeIsRefusedOnlyIfItWouldCostPages) {
  cluster_.kill(0);
  sim::Machine& machine = cluster_.machine(0);
  const uint64_t used = machine.memory().used();
  const auto donor = Donor::start(machine.environment(), {.listen = machine.address(7000),
                                                          .secrets = {TestCluster::kSecret},
                                                          .slab_size = 2 * kTestSlabSize});
  EXPECT_EQ(static_cast<bool>(donor), GetParam() == 0);
  EXPECT_EQ(machine.memory().used(), donor ? 0 : used);
  EXPECT_EQ(machine.disk().used(), used);
}

INSTANTIATE_TEST_SUITE_P(, TwoHolders, testing::Values(0, kGiB));

class LastingHeader : public testing::Test {
 protected:
  static constexpr Token kToken{std::byte{1}};
  static constexpr SlabId kId{7};

  void SetUp() override {
    machine_.memory().outlasts_process = true;
    restart();
  }

  void restart() {
    ledger_.emplace(machine_.environment(), DonorOptions{.slab_size = kTestSlabSize, .offer = kMiB},
                    [] {});
    ASSERT_TRUE(ledger_->claim_kept_memory());
    ledger_->restore();
  }

  void lease(SlabHeader header) {
    ASSERT_EQ(ledger_->lease(ledger_->tenant(kToken), kId, {kTestSlabSize}, /*for_repair=*/false,
                             std::move(header)),
              Outcome::kOk);
  }

  Slab* slab() { return ledger_->tenant(kToken).find(kId); }

  sim::World world_{1};
  sim::Machine machine_{world_, 1};
  std::optional<Ledger> ledger_;
};

TEST_F(LastingHeader, ComesBackWholeWhetherTheSlabIsInMemoryOrParked) {
  const std::vector<std::byte> charter(kMaxCharterSize, std::byte{3});
  const std::vector<std::byte> notes(kMaxNotesSize, std::byte{4});
  const PublicKey voucher{std::byte{5}};
  lease({.voucher = voucher, .charter = charter, .notes = notes});
  ledger_->change_header(*slab(), [](SlabHeader& header) {
    header.state = SlabState::kSealed;
    header.clock = 9;
  });
  for (const Standing standing : {Standing::kLent, Standing::kParked}) {
    restart();
    const SlabHeader& header = slab()->header;
    EXPECT_EQ(slab()->standing, standing);
    EXPECT_EQ(std::tie(header.state, header.clock, header.voucher, header.charter, header.notes),
              std::tuple(SlabState::kSealed, uint64_t{9}, voucher, charter, notes));
    if (slab()->memory) {
      ledger_->park(*slab());
    }
  }
}

TEST_F(LastingHeader, IsKnownToBeLostAfterARebootAndLaterRestarts) {
  lease({.clock = 9});
  ledger_.reset();
  machine_.memory().reboot();
  for (int starts = 0; starts < 2; ++starts) {
    restart();
    EXPECT_EQ(slab()->standing, Standing::kTorn);
    EXPECT_EQ(slab()->header.clock, kLostClock);
  }
}

TEST_F(LastingHeader, ACopyThatWasNotWholeDoesNotComeBack) {
  lease({.state = SlabState::kFilling});
  restart();
  EXPECT_EQ(slab(), nullptr);
  EXPECT_EQ(machine_.memory().used() + machine_.disk().used(), 0);
}

TEST_F(LastingHeader, AReleasedSlabDoesNotComeBack) {
  lease({});
  ledger_->release(*slab());
  restart();
  EXPECT_EQ(slab(), nullptr);
  EXPECT_EQ(machine_.memory().used(), 0);
}

}  // namespace spillway::lasting_slabs_test
