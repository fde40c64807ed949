// Random operations against a model, under random faults that stay within the promises: at any
// time, no more than one donor has lost what it held.

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "support/checked_volume.h"

namespace spillway {
namespace volume_model_test {

constexpr uint32_t kPages = 6 * kTestSlabPages;
constexpr int kFaultsPerRun = 6;

class ModelRun {
 public:
  explicit ModelRun(uint64_t seed) : cluster_(shape_for(seed)) {
    world_.conditions.short_transfers = random_.chance(0.5) ? 0.3 : 0;
    world_.conditions.window = random_.chance(0.3) ? 2 * kKiB : 1 * kMiB;
    world_.conditions.jitter = random_.chance(0.2) ? 3ms : 20us;
    constexpr std::array kProtections = {"2", "2", "3", "4+2", "2+1"};
    for (uint64_t count = 1 + random_.below(3); count > 0; --count) {
      volumes_.emplace_back(cluster_, kProtections[random_.below(kProtections.size())]);
    }
  }

  void run() {
    for (int i = 0; i < kFaultsPerRun && !testing::Test::HasFailure(); ++i) {
      work_for(random_.between(0s, 1s));
      strike();
      recover();
    }
    world_.run_for(20s);
    uint64_t leased = 0;
    for (CheckedVolume& volume : volumes_) {
      EXPECT_EQ(volume.stats().stored_bytes, volume.stored_bytes());
      leased += volume.stats().leased_bytes;
    }
    EXPECT_EQ(cluster_.lent_bytes() + cluster_.parked_bytes(), leased);
  }

 private:
  static ClusterShape shape_for(uint64_t seed) {
    sim::SeededRandom random(~seed);
    const size_t donors = 1 + random.below(10);
    return {donors, 1 + random.below(donors), uint64_t{2} << random.below(6), seed};
  }

  // In bursts, so that long faults stay cheap to simulate.
  void work_for(Duration duration) {
    for (const Instant end = world_.now() + duration; world_.now() < end;) {
      for (CheckedVolume& volume : volumes_) {
        if (&volume != paused_) {
          volume.start_something(kPages);
        }
      }
      world_.run_for(random_.between(0s, random_.chance(0.9) ? Duration(100us) : duration / 8));
    }
  }

  void strike() {
    if (random_.chance(0.5)) {
      lose_a_donor();
    }
    for (uint64_t count = random_.below(4); count > 0; --count) {
      work_for(random_.between(0s, random_.chance(0.5) ? Duration(200us) : Duration(200ms)));
      disturb();
    }
    work_for(random_.between(0s, random_.chance(0.3) ? 40s : 4s));
  }

  void lose_a_donor() {
    const size_t victim = random_.below(cluster_.size());
    cluster_.machine(victim).set_isolated(random_.chance(0.5));
    cluster_.crash(victim);
    if (random_.chance(0.3)) {
      cluster_.start(victim);
    }
  }

  // Any number of these may cost time, but never a page.
  void disturb() {
    const size_t donor = random_.below(cluster_.size());
    sim::Machine& machine = cluster_.machine(donor);
    CheckedVolume& volume = volumes_[random_.below(volumes_.size())];
    switch (random_.below(8)) {
      case 0:
        return freeze(donor);
      case 1:
        return world_.cut(machine, volume.machine());
      case 2:
        return world_.cut(volume.machine(), machine);
      case 3:
        return volume.machine().reset_connections();
      case 4:
        paused_ = paused_ != nullptr ? paused_ : &volume;
        return paused_->machine().pause();
      case 5:
        return volume.machine().set_isolated(true);
      default:
        return reclaim();
    }
  }

  void freeze(size_t donor) {
    cluster_.machine(donor).pause();
    thawed_at_[donor] = Instant::max();
  }

  void reclaim() {
    for (size_t i = 0; i < cluster_.size(); ++i) {
      if (cluster_.is_running(i) && thawed_at_[i] != Instant::max() && random_.chance(0.5)) {
        cluster_.donor(i).reclaim(
            random_.below(32 * kTestSlabSize), [this, i](const ReclaimReport& report) {
              EXPECT_LT(std::min(report.took, world_.now() - thawed_at_[i]), 2s);
              EXPECT_EQ(report.overdue_bytes, 0);
            });
      }
    }
  }

  void recover() {
    world_.heal_cuts();
    paused_ = nullptr;
    std::ranges::replace(thawed_at_, Instant::max(), world_.now());
    for (const auto& [ip, machine] : world_.machines) {
      machine->set_isolated(false);
      machine->resume();
    }
    for (size_t i = 0; i < cluster_.size(); ++i) {
      if (!cluster_.is_running(i)) {
        cluster_.start(i);
      }
      cluster_.donor(i).set_offer((1 + random_.below(64)) * kTestSlabSize);
    }
    work_for(1s);
    for (CheckedVolume& volume : volumes_) {
      EXPECT_TRUE(volume.becomes_whole() || lacks_only_room_to_spread(volume));
      EXPECT_TRUE(volume.read_all());
      EXPECT_EQ(volume.lost_pages(), 0);
    }
  }

  bool lacks_only_room_to_spread(CheckedVolume& volume) {
    const Candidates donors = cluster_.volume_options().candidates;
    const auto rack_of = [&](const Address& donor) {
      return std::ranges::find(*donors, donor, &Candidate::address)->rack;
    };
    uint64_t stuck_bytes = 0;
    for (const StripePlacement& stripe : volume.volume().placement()) {
      // Copies that stand in for a code leave each donor its last slab.
      const uint64_t slabs = stripe.shape == volume.volume().protection() ? 1 : 2;
      bool is_crowded = false;
      bool has_room = false;
      for (size_t i = 0; i < cluster_.size(); ++i) {
        const auto members = std::ranges::count(stripe.donors, (*donors)[i].rack, rack_of);
        const DonorStats donor = cluster_.donor(i).stats();
        is_crowded |= members > 1;
        const uint64_t reserve =
            DonorOptions{.slab_size = kTestSlabSize}.reserve_of(donor.offer_bytes);
        has_room |=
            members == 0 && donor.lent_bytes + slabs * kTestSlabSize + reserve <= donor.offer_bytes;
      }
      stuck_bytes += is_crowded && !has_room ? stripe.stored_bytes : 0;
    }
    const VolumeStats stats = volume.stats();
    return stats.degraded_bytes == stats.crowded_bytes && stats.crowded_bytes == stuck_bytes;
  }

  TestCluster cluster_;
  sim::World& world_ = cluster_.world();
  sim::SeededRandom& random_ = world_.random();
  std::deque<CheckedVolume> volumes_;
  CheckedVolume* paused_ = nullptr;
  std::vector<Instant> thawed_at_ = std::vector<Instant>(cluster_.size());  // Or max, if frozen.
};

uint64_t from_environment(const char* name, uint64_t fallback) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::strtoull(text, nullptr, 10) : fallback;
}

TEST(VolumeModel, RandomOperationsUnderRandomFaults) {
  const uint64_t first = from_environment("FIRST_SEED", 0);
  const uint64_t end = first + from_environment("SEEDS", 50);
  for (uint64_t seed = first; seed < end && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("to replay: FIRST_SEED={} SEEDS=1", seed));
    ModelRun(seed).run();
  }
}

}  // namespace volume_model_test
}  // namespace spillway
