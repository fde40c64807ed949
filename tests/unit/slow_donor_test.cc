// A donor that works, but stalls, loses packets or is behind a slow link.

#include <gtest/gtest.h>

#include "support/checked_volume.h"

namespace spillway {
namespace {

// How much longer a message from the ailing donor takes.
struct Ailment {
  const char* name;
  Duration (*delay)(sim::World&);
};

// It runs for a tenth of the time.
template <int kPeriodMs>
Duration stall(sim::World& world) {
  constexpr Duration kPeriod = kPeriodMs * 1ms;
  return std::max(kPeriod * 9 / 10 - world.now().time_since_epoch() % kPeriod, Duration{});
}

constexpr std::array kAilments = {Ailment{"Stalls2ms", stall<2>}, Ailment{"Stalls5ms", stall<5>},
                                  Ailment{"Stalls20ms", stall<20>},
                                  Ailment{"Loss",
                                          [](sim::World& world) {
                                            return world.random().chance(0.02) ? Duration(200ms)
                                                                               : Duration{};
                                          }},
                                  Ailment{"SlowLink", [](sim::World&) { return Duration(2ms); }}};

// A program that waits for one page at a time.
class WaitingProgram {
 public:
  static constexpr uint32_t kPages = 16 * kTestSlabPages;

  explicit WaitingProgram(const char* protection = "2", size_t donors = 8)
      : cluster({.donors = donors, .racks = donors}), volume(cluster, protection) {
    cluster.world().conditions.latency = 50us;  // Fewer requests make a quicker test.
    EXPECT_TRUE(volume.write(CheckedVolume::range(0, kPages)));
    requests_in(400ms);
    for (size_t i = 0; i < cluster.size(); ++i) {
      most_read = read_from(i) > read_from(most_read) ? i : most_read;
    }
  }

  // One in eight is a write.
  double requests_in(Duration time, Duration pause = {}) {
    sim::World& world = cluster.world();
    int count = 0;
    for (const Instant end = world.now() + time; world.now() < end; ++count) {
      const CheckedVolume::Pages page = CheckedVolume::range(world.random().below(kPages), 1);
      count % 8 == 0 ? volume.start_write(page) : volume.start_read(page);
      EXPECT_TRUE(volume.settle());
      world.run_for(pause);
    }
    return count;
  }

  void afflict(const Ailment& ailment) {
    cluster.world().hold_up = [this, ailment](const sim::Machine& from, auto&, Bytes) {
      return &from == &cluster.machine(most_read) ? ailment.delay(cluster.world()) : Duration{};
    };
  }

  uint64_t read_from(size_t donor) { return cluster.donor(donor).stats().read_bytes; }

  TestCluster cluster;
  CheckedVolume volume;
  size_t most_read = 0;
};

class AilingDonor : public testing::TestWithParam<Ailment> {};
INSTANTIATE_TEST_SUITE_P(SlowDonor, AilingDonor, testing::ValuesIn(kAilments),
                         [](const auto& test) { return test.param.name; });

TEST_P(AilingDonor, CostsLittleAndIsReported) {
  for (const char* protection : {"2", "3", "4+2"}) {
    WaitingProgram program(protection);
    const double calm = program.requests_in(250ms) * 16;
    program.afflict(GetParam());
    const double slowdown = calm / program.requests_in(4s);
    RecordProperty(protection, std::to_string(slowdown));
    EXPECT_LT(slowdown, 1.5) << protection;
    // Single writes keep a code compacting, which may soon leave nothing there.
    const bool is_left = program.cluster.donor(program.most_read).stats().lent_bytes == 0;
    EXPECT_TRUE(program.volume.stats().slow_donors == 1 || is_left) << protection;
    EXPECT_TRUE(program.volume.read_all());
  }
}

TEST(SlowDonor, IsLeftIfItStaysSlow) {
  WaitingProgram program;
  ASSERT_TRUE(
      program.volume.write(CheckedVolume::range(WaitingProgram::kPages, 4 * kTestSlabPages)));
  program.afflict(kAilments.back());
  program.requests_in(25s, 5ms);
  EXPECT_EQ(program.cluster.donor(program.most_read).stats().lent_bytes, 0);
  EXPECT_EQ(program.volume.stats().makeshift_bytes, 0);
  EXPECT_TRUE(program.volume.read_all());
}

TEST(SlowDonor, KeepsItsPagesIfNoOtherCanTakeThem) {
  WaitingProgram program("2", 2);
  program.afflict(kAilments.back());
  program.requests_in(25s, 5ms);
  EXPECT_EQ(program.volume.stats().pages_moved, 0);
  EXPECT_EQ(program.volume.stats().disk_bytes, 0);
}

TEST(SlowDonor, IsReadAgainOnceItHasRecovered) {
  WaitingProgram program("2", 2);
  program.afflict(kAilments.back());
  program.requests_in(2s);
  program.cluster.world().hold_up = nullptr;
  program.requests_in(11s, 5ms);
  EXPECT_EQ(program.volume.stats().slow_donors, 0);
  const uint64_t before = program.read_from(1 - program.most_read);
  program.requests_in(1s);
  EXPECT_LT(program.read_from(1 - program.most_read) - before, 1000 * kTestPageSize);
}

TEST(SlowDonor, IsNotBlamedForTheBorrowersOwnLink) {
  for (const Ailment& ailment : kAilments) {
    WaitingProgram program;
    sim::World& world = program.cluster.world();
    world.hold_up = [&](auto&, const sim::Machine& to, Bytes) {
      return &to == &program.volume.machine() ? ailment.delay(world) : Duration{};
    };
    for (int second = 0; second < 15; ++second) {
      program.requests_in(1s);
      ASSERT_EQ(program.volume.stats().slow_donors, 0) << ailment.name;
    }
  }
}

TEST(Hedging, AsksNothingTwiceInCalm) {
  WaitingProgram program;
  program.requests_in(2s);
  EXPECT_EQ(program.volume.stats().hedged_reads, 0);
}

TEST(Hedging, FollowsTheTimeThatReadsTake) {
  WaitingProgram program;
  program.cluster.world().run_for(1s);
  program.cluster.machine(program.most_read).pause();
  EXPECT_TRUE(program.volume.read_all());
  EXPECT_LT(program.volume.longest_read() / 1us, 1500);
}

}  // namespace
}  // namespace spillway
