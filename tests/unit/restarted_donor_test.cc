// A donor that starts beside kept memory believes of its disk only what the disk shows.

#include <gtest/gtest.h>

#include "donor/ledger.h"
#include "support/checked_volume.h"

namespace spillway::restarted_donor_test {

constexpr uint32_t kPages = 8 * kTestSlabPages;
constexpr Duration kTimeToStamp = 2s;

using Backup = std::vector<sim::SimulatedDisk::Left>;

// Two donors hold everything, and the first is restarted. The parameter is their `unsaved_limit`.
class RestartedDonor : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override { ASSERT_TRUE(volume_.write(CheckedVolume::range(0, kPages / 2))); }

  sim::SimulatedDisk& disk() { return cluster_.machine(0).disk(); }
  uint64_t memory_used() { return cluster_.machine(0).memory().used(); }
  DonorStats stats() { return cluster_.donor(0).stats(); }
  void wait(Duration time) { cluster_.world().run_for(time); }

  // Gives every slab pages in new places.
  void rewrite() {
    for (uint32_t first = 0; first < kPages; first += kTestSlabPages) {
      volume_.discard(CheckedVolume::range(first, kTestSlabPages / 2));
    }
    for (uint32_t first = 0; first < kPages; first += kTestSlabPages) {
      ASSERT_TRUE(volume_.write(CheckedVolume::range(first, kTestSlabPages / 2)));
    }
  }

  void restart_with(Backup contents) {
    cluster_.kill(0);
    disk().left = std::move(contents);
    cluster_.start(0);
  }

  // The volume stays paused, so that it moves no page.
  void park_all() {
    volume_.machine().pause();
    cluster_.donor(0).reclaim(UINT64_MAX, [](const ReclaimReport&) {});
    ASSERT_TRUE(cluster_.world().run_until([&] { return memory_used() == 0; }, 2s));
  }

  void lend_again() {
    wait(1s);
    cluster_.donor(0).set_offer(kGiB);
    volume_.machine().resume();
    ASSERT_TRUE(cluster_.world().run_until([&] { return stats().parked_bytes == 0; }, 30s));
    ASSERT_TRUE(volume_.becomes_whole());
  }

  bool has_every_page() {
    cluster_.crash(1);
    volume_.machine().resume();
    return volume_.read_all();
  }

  TestCluster cluster_{{.donors = 2, .racks = 2, .donor = {.unsaved_limit = GetParam()}}};
  CheckedVolume volume_{cluster_};
};

TEST_P(RestartedDonor, SavesAgainWhatAnOldCopyOfItsDiskLacks) {
  for (const Duration since_last_write : {0s + Duration(), kTimeToStamp}) {
    wait(kTimeToStamp);
    const Backup backup = disk().back_up();
    rewrite();
    wait(since_last_write);
    restart_with(backup);
    park_all();
    lend_again();
  }
  EXPECT_TRUE(has_every_page());
  EXPECT_EQ(volume_.stats().pages_damaged, 0);
}

TEST_P(RestartedDonor, HasItsVolumeCheckParkedSlabsOnAnOldCopy) {
  wait(kTimeToStamp);
  const Backup backup = disk().back_up();
  rewrite();
  park_all();
  wait(kTimeToStamp);
  restart_with(backup);
  lend_again();
  EXPECT_TRUE(has_every_page());
}

TEST_P(RestartedDonor, KeepsParkedSlabsThroughAStartWithoutItsDisk) {
  park_all();
  const Backup unmounted = disk().back_up();
  restart_with({});
  cluster_.crash(1);
  volume_.machine().resume();
  wait(10s);
  restart_with(unmounted);
  wait(10s);
  EXPECT_TRUE(volume_.read_all());
}

TEST_P(RestartedDonor, TakesTheLaterOfTwoPlacesWithOneLabel) {
  wait(kTimeToStamp);
  Backup both = disk().back_up();
  rewrite();
  park_all();
  wait(kTimeToStamp);
  const uint64_t used = disk().used();
  std::ranges::copy(disk().back_up(), std::back_inserter(both));
  restart_with(both);
  EXPECT_LE(disk().used(), used);
  cluster_.kill(0);
  cluster_.machine(0).memory().reboot();
  disk().left = both;
  cluster_.start(0);
  EXPECT_TRUE(has_every_page());
}

TEST_P(RestartedDonor, FindsTheGatheredPagesOfASlabThatHasJustLeftMemory) {
  park_all();
  lend_again();
  rewrite();
  disk().latency = 20ms;
  park_all();
  restart_with(disk().back_up());
  EXPECT_TRUE(has_every_page());
}

TEST_P(RestartedDonor, CountsAsUnsavedOnlyWhatWas) {
  park_all();
  lend_again();
  ASSERT_TRUE(volume_.write(CheckedVolume::range(kPages, 1)));
  const uint64_t unsaved = stats().unsaved_bytes;
  cluster_.donor(0).begin_handover();
  ASSERT_TRUE(
      cluster_.world().run_until([&] { return cluster_.donor(0).has_handed_over(); }, 50ms));
  restart_with(disk().back_up());
  EXPECT_EQ(stats().unsaved_bytes, unsaved);
}

TEST_P(RestartedDonor, SavesAtOnceWhatIsPastItsLimit) {
  restart_with({});
  wait(1s);
  EXPECT_LE(stats().unsaved_bytes, GetParam());
}

TEST_P(RestartedDonor, SavesOnceItsDiskHasRoomAgain) {
  disk().limit = 0;
  restart_with({});
  disk().limit = UINT64_MAX;
  wait(2s);
  park_all();
  EXPECT_TRUE(has_every_page());
}

TEST_P(RestartedDonor, CarriesOutAReclaimThatCameWhileItReadItsDisk) {
  volume_.machine().pause();
  disk().is_loading = true;
  restart_with(disk().back_up());
  const uint64_t lent = memory_used();
  EXPECT_EQ(stats().lent_bytes, lent);
  std::optional<ReclaimReport> report;
  cluster_.reclaim_all(0, report);
  wait(2s);
  EXPECT_EQ(report.value_or(ReclaimReport()).overdue_bytes, lent);
  EXPECT_FALSE(cluster_.donor(0).is_all_on_disk());
  disk().is_loading = false;
  wait(1s);
  EXPECT_EQ(memory_used(), 0);
  EXPECT_TRUE(has_every_page());
}

INSTANTIATE_TEST_SUITE_P(, RestartedDonor, testing::Values(0, kGiB));

TEST(RestartedDonorWithRoomElsewhere, CarriesOutADrainThatCameWhileItReadItsDisk) {
  TestCluster cluster({.donors = 4, .racks = 4});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  const size_t donor = cluster.holders().front();
  cluster.kill(donor);
  cluster.machine(donor).disk().is_loading = true;
  cluster.start(donor);
  cluster.donor(donor).drain();
  cluster.machine(donor).disk().is_loading = false;
  EXPECT_TRUE(
      cluster.world().run_until([&] { return cluster.machine(donor).memory().used() == 0; }, 10s));
}

TEST(Stamps, KeepUpWithManySlabsOnADiskThatIsAlwaysBusy) {
  sim::World world(1);
  sim::Machine machine(world, 1);
  machine.memory().outlasts_process = true;
  machine.disk().rate = 50 * kTestSlabSize;
  Ledger ledger(machine.environment(), {.slab_size = kTestSlabSize, .offer = kGiB}, [] {});
  Tenant& tenant = ledger.tenant({});
  const auto other = *machine.disk().allocate(kTestSlabSize);
  const Buffer memory(kTestSlabSize);
  const std::array whole{Extent{0, kTestSlabSize}};
  const std::function<void(Status)> save_again = [&](const Status&) {
    other->save(whole, memory.bytes(), save_again);
  };
  for (int saves = 0; saves < 16; ++saves) {
    save_again({});
  }
  for (uint32_t id = 1; id <= 200; ++id) {
    ASSERT_EQ(ledger.lease(tenant, SlabId{id}, {kTestSlabSize}, /*for_repair=*/false),
              Outcome::kOk);
    ledger.stamper().note_change(*tenant.find(SlabId{id}), 1);
    ledger.stamper().note_save(*tenant.find(SlabId{id}));
  }
  world.run_for(4s);
  EXPECT_TRUE(ledger.stamper().is_idle());
}

// One slab, whose first page has been written and saved.
class KeptSlabRecord : public testing::Test {
 protected:
  static constexpr Token kToken{std::byte{1}};
  static constexpr SlabId kId{7};

  void SetUp() override {
    machine_.memory().outlasts_process = true;
    restart();
    ASSERT_EQ(ledger_->lease(ledger_->tenant(kToken), kId, {kTestSlabSize}, /*for_repair=*/false),
              Outcome::kOk);
    slab().memory->bytes()[0] = std::byte{7};
    ledger_->saver().note_write(slab(), std::array{Extent{0, kTestPageSize}});
    ledger_->saver().save(slab(), kTestSlabSize);
    world_.run_for(kTimeToStamp);
  }

  void restart() {
    ledger_.emplace(machine_.environment(), DonorOptions{.slab_size = kTestSlabSize, .offer = kMiB},
                    [] {});
    ASSERT_TRUE(ledger_->claim_kept_memory());
    ledger_->restore();
  }

  void restart_as_after_an_earlier_release() {
    const SlabRecord record{
        .label = SlabLabel::of(slab().tenant, kId), .size = kTestSlabSize, .disk_is_current = true};
    slab().record->write(record.encode(), slab().memory.get());
    ledger_.reset();
    machine_.disk().left.front().stamp = {};
    restart();
  }

  Slab& slab() { return ledger_->tenant(kToken).slabs.at(kId); }

  sim::World world_{1};
  sim::Machine machine_{world_, 1};
  std::optional<Ledger> ledger_;
};

TEST_F(KeptSlabRecord, OfAnEarlierReleaseIsLentOnAndSavedAgain) {
  restart_as_after_an_earlier_release();
  EXPECT_EQ(slab().standing, Standing::kLent);
  EXPECT_EQ(slab().memory->bytes()[0], std::byte{7});
  EXPECT_EQ(slab().unsaved_bytes, kTestSlabSize);
}

TEST_F(KeptSlabRecord, OfAnEarlierReleaseIsTornIfItIsParked) {
  ledger_->park(slab());
  restart_as_after_an_earlier_release();
  EXPECT_EQ(slab().standing, Standing::kTorn);
  EXPECT_EQ(machine_.disk().back_up().at(0).contents.at(0), std::byte{7});
}

TEST_F(KeptSlabRecord, IsOutOfDateOnceADonorWithoutItHasLentTheSlab) {
  ledger_.reset();
  sim::SimulatedMemory other_memory(machine_);
  {
    Ledger other({machine_, machine_, machine_.disk(), other_memory, world_.random()},
                 {.slab_size = kTestSlabSize, .offer = kMiB}, [] {});
    other.restore();
    Slab& torn = other.tenant(kToken).slabs.at(kId);
    ASSERT_EQ(other.unparker().start(torn), Outcome::kOk);
    world_.run_for(1s);
    ASSERT_EQ(torn.standing, Standing::kLent);
  }
  restart();
  EXPECT_EQ(slab().standing, Standing::kTorn);
  EXPECT_EQ(machine_.memory().used(), 0);
}

}  // namespace spillway::restarted_donor_test
