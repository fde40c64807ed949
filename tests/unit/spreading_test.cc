// Copies that have had to share a rack spread again, even at the borrow limit.

#include <gtest/gtest.h>

#include <random>

#include "support/checked_volume.h"

namespace spillway::spreading_test {

// The protection, the seed, and whether pages are rewritten meanwhile.
class Spreading : public testing::TestWithParam<std::tuple<const char*, uint64_t, bool>> {};
INSTANTIATE_TEST_SUITE_P(Racks, Spreading,
                         testing::Combine(testing::Values("3", "4+2"),
                                          testing::Range<uint64_t>(1, 5), testing::Bool()));

TEST_P(Spreading, PassesTheBorrowLimitOnlyForAWhile) {
  constexpr uint32_t kStripes = 16;
  const auto [protection, seed, is_busy] = GetParam();
  const Protection shape = *Protection::parse(protection);
  const size_t racks = shape.width();
  const uint32_t pages = (kStripes * kTestSlabPages - kMaxBatchPages) * shape.data;
  TestCluster cluster({.donors = 2 * racks, .racks = racks, .seed = seed});
  VolumeOptions options = cluster.volume_options(protection);
  const uint64_t limit = options.borrow_limit = kStripes * racks * kTestSlabSize;
  CheckedVolume volume(cluster, options);
  cluster.crash(0);
  cluster.crash(racks);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, pages)));
  cluster.start(0);
  cluster.start(racks);
  std::mt19937_64 random(seed);
  for (int step = 0; step < 3000; ++step) {
    if (is_busy) {
      volume.start_write(CheckedVolume::range(random() % (pages - 8), 8));
    }
    cluster.world().run_for(10ms);
    ASSERT_LE(volume.stats().leased_bytes, limit + limit / 4);
  }
  ASSERT_TRUE(volume.settle());
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
  EXPECT_LE(volume.stats().leased_bytes, limit);
  for (const size_t donor : {size_t{1}, racks + 1, size_t{2}}) {
    cluster.crash(donor);
  }
  EXPECT_TRUE(volume.read_all());
  EXPECT_EQ(volume.lost_pages(), 0);
}

// Sixteen full stripes, made while one rack was away. It is still away, and the others are full.
class Crowded : public Spreading {
 protected:
  static constexpr uint32_t kStripes = 16;

  void SetUp() override {
    VolumeOptions options = cluster.volume_options(std::get<0>(GetParam()));
    options.borrow_limit = kStripes * racks * kTestSlabSize;
    options.borrow_share = {budget, 0};
    options.borrow_limit += racks * kTestSlabSize;  // For the volume that it shares with.
    volume.emplace(cluster, options, &state);
    volume->machine().disk().limit = 0;
    cluster.crash(0);
    cluster.crash(racks);
    ASSERT_TRUE(volume->write(CheckedVolume::range(0, pages)));
    for (size_t i = 0; i < cluster.size(); ++i) {
      if (cluster.is_running(i)) {
        cluster.donor(i).set_offer(cluster.donor(i).stats().lent_bytes);
      }
    }
  }

  void bring_the_rack_back() {
    cluster.start(0);
    cluster.start(racks);
  }

  void expect_to_survive_a_rack_and_a_host() {
    EXPECT_EQ(volume->stats().degraded_bytes, 0);
    for (const size_t donor : {size_t{1}, racks + 1, size_t{2}}) {
      cluster.crash(donor);
    }
    EXPECT_TRUE(volume->read_all());
    EXPECT_EQ(volume->lost_pages(), 0);
  }

  const Protection shape = *Protection::parse(std::get<0>(GetParam()));
  const size_t racks = shape.width();
  const uint32_t pages = (kStripes * kTestSlabPages - kMaxBatchPages) * shape.data;
  TestCluster cluster{{.donors = 2 * racks, .racks = racks, .seed = std::get<1>(GetParam())}};
  Budget budget{2};
  HeapStateStore state;
  std::optional<CheckedVolume> volume;
};
INSTANTIATE_TEST_SUITE_P(Racks, Crowded,
                         testing::Combine(testing::Values("3"), testing::Range<uint64_t>(1, 5),
                                          testing::Bool()));

TEST_P(Crowded, SpreadsInPlaceAndIsDegradedUntilThen) {
  if (std::get<2>(GetParam())) {
    volume->start_write(CheckedVolume::range(0, kMaxBatchPages));
    for (uint32_t batch = 0; batch < 2 * shape.data; ++batch) {  // More than there is room for.
      volume->start_write(CheckedVolume::range(pages + batch * kMaxBatchPages, kMaxBatchPages));
    }
  }
  cluster.world().run_for(10s);
  ASSERT_EQ(volume->stats().waiting_for_room, std::get<2>(GetParam()));
  const uint64_t leased = volume->stats().leased_bytes;
  EXPECT_EQ(volume->stats().degraded_bytes, volume->stats().stored_bytes);
  bring_the_rack_back();
  ASSERT_TRUE(cluster.world().run_until([&] { return volume->stats().degraded_bytes == 0; }, 60s));
  EXPECT_LE(volume->stats().leased_bytes, leased);
  EXPECT_EQ(volume->stats().makeshift_bytes, 0);
  volume->discard(CheckedVolume::range(kTestSlabPages * shape.data, pages / 2));
  ASSERT_TRUE(volume->settle(30s));
  expect_to_survive_a_rack_and_a_host();
}

TEST_P(Crowded, OutlivesAKillAndALossAtAnyMoment) {
  bring_the_rack_back();
  std::mt19937_64 random(std::get<1>(GetParam()));
  for (int kill = 0; kill < 8; ++kill) {
    const uint64_t lent = cluster.lent_bytes();
    cluster.world().run_until([&] { return cluster.lent_bytes() > lent; }, 5s);
    cluster.world().run_for(1us * (random() % 3000));
    if (kill == 4 && std::get<2>(GetParam())) {
      cluster.start(random() % cluster.size());
    }
    volume->revive();
    ASSERT_TRUE(volume->read_all());
  }
  ASSERT_TRUE(volume->becomes_whole());
  expect_to_survive_a_rack_and_a_host();
}

class ShortOfARack : public testing::TestWithParam<const char*> {
 protected:
  static constexpr uint32_t kPages = 16 * kTestSlabPages;

  void expect_degraded_from_the_first_page(VolumeOptions options) {
    CheckedVolume volume(cluster, std::move(options));
    ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
    for (int second = 0; second < 30; ++second) {
      ASSERT_EQ(volume.stats().degraded_bytes, volume.stored_bytes());
      cluster.world().run_for(1s);
    }
  }

  VolumeOptions options_without_racks() const {
    VolumeOptions options = cluster.volume_options(GetParam());
    auto candidates = std::make_shared<std::vector<Candidate>>(*options.candidates);
    for (Candidate& candidate : *candidates) {
      candidate.rack.clear();
    }
    options.candidates = candidates;
    return options;
  }

  const size_t racks = Protection::parse(GetParam())->width();
  TestCluster cluster{{.donors = 2 * racks, .racks = racks}};
};
INSTANTIATE_TEST_SUITE_P(Racks, ShortOfARack, testing::Values("3", "4+2"));

TEST_P(ShortOfARack, ThatIsFullIsDegraded) {
  cluster.donor(0).set_offer(0);
  cluster.donor(racks).set_offer(0);
  expect_degraded_from_the_first_page(cluster.volume_options(GetParam()));
}

TEST_P(ShortOfARack, ThatHasNeverAnsweredIsDegraded) {
  cluster.crash(0);
  cluster.crash(racks);
  expect_degraded_from_the_first_page(options_without_racks());
}

TEST_P(ShortOfARack, ThatTheClusterDoesNotHaveIsNotDegraded) {
  VolumeOptions options = options_without_racks();
  auto candidates = std::make_shared<std::vector<Candidate>>(*options.candidates);
  candidates->erase(candidates->begin() + static_cast<ptrdiff_t>(racks));
  candidates->erase(candidates->begin());
  options.candidates = candidates;
  CheckedVolume volume(cluster, options);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  EXPECT_TRUE(volume.becomes_whole(5s));
}

TEST_P(ShortOfARack, ThatHasReturnedIsLeftThoughPagesKeepBeingRewritten) {
  VolumeOptions options = cluster.volume_options(GetParam());
  CheckedVolume volume(cluster, options);
  const uint32_t pages = 4 * kTestSlabPages * options.protection.data;
  sim::World& world = cluster.world();
  world.conditions.latency = 3ms;  // So that some writes are always in flight.
  const auto rewrite_for = [&](Duration duration) {
    for (const Instant end = world.now() + duration; world.now() < end; world.run_for(2ms)) {
      volume.start_write(CheckedVolume::range(world.random().below(pages / 4) * 4, 4));
    }
  };
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, pages)));
  cluster.machine(0).pause();
  cluster.machine(racks).pause();
  rewrite_for(8s);
  ASSERT_GT(volume.stats().crowded_bytes, 0);
  cluster.machine(0).resume();
  cluster.machine(racks).resume();
  rewrite_for(15s);
  for (int sample = 0; sample < 10; ++sample) {
    rewrite_for(100ms);
    ASSERT_EQ(volume.stats().degraded_bytes, 0);
  }
}

TEST_P(ShortOfARack, BecauseAHolderHasMovedIsDegradedUntilThePagesHaveSpread) {
  for (size_t i = racks; i < cluster.size(); ++i) {
    cluster.donor(i).set_offer(0);
  }
  CheckedVolume volume(cluster, GetParam());
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
  volume.machine().disk().limit = 0;
  cluster.stop(0);
  cluster.move_to_rack(0, 1);
  for (size_t i = 1; i < racks; ++i) {  // With no room for a repair, its slabs return as they are.
    cluster.donor(i).set_offer(cluster.donor(i).stats().lent_bytes);
  }
  cluster.start(0);
  cluster.world().run_for(30s);
  EXPECT_EQ(volume.stats().degraded_bytes, volume.stored_bytes());
  cluster.donor(racks).set_offer(kGiB);
  ASSERT_TRUE(volume.becomes_whole());
  for (const size_t donor : {size_t{0}, size_t{1}, size_t{2}}) {
    cluster.crash(donor);
  }
  EXPECT_TRUE(volume.read_all());
}

}  // namespace spillway::spreading_test
