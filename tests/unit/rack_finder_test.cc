#include "membership/rack_finder.h"

#include <gtest/gtest.h>

#include "support/test_cluster.h"

namespace spillway::rack_finder_test {

// Twelve donors in three racks, on a list of 10,000 whose others are far away and silent.
class RacksOfPeers : public testing::Test {
 protected:
  static constexpr uint32_t kFarAway = 0xc0000000;

  void SetUp() override {
    for (uint32_t i = 0; listed_.size() + cluster_.size() < 10'000; ++i) {
      listed_.push_back({Address::ipv4(kFarAway + i, TestCluster::kPort)});
    }
    for (size_t i = 0; i < cluster_.size(); ++i) {
      listed_.push_back({cluster_.donor(i).address()});
    }
  }

  void publish() {
    published_ = listed_;
    finder_.add_racks(published_);
    ++publications_;
  }

  std::string rack_of(size_t donor) {
    return std::ranges::find(published_, cluster_.donor(donor).address(), &Candidate::address)
        ->rack;
  }

  TestCluster cluster_{{.donors = 12, .racks = 3}};
  ClusterSecrets secrets_{TestCluster::kSecret};
  std::vector<Candidate> listed_;
  std::vector<Candidate> published_;
  size_t publications_ = 0;
  RackFinder finder_{cluster_.add_machine().environment(),
                     {cluster_.donor(0).address(), "rack0"},
                     secrets_,
                     [this] { publish(); }};
};

TEST_F(RacksOfPeers, TheNearestAreKnownWithinSecondsAndToldTogether) {
  publish();
  cluster_.world().run_for(2s);
  for (size_t i = 0; i < cluster_.size(); ++i) {
    EXPECT_EQ(rack_of(i), fmt::format("rack{}", i % 3));
  }
  EXPECT_EQ(publications_, 2);
}

TEST_F(RacksOfPeers, OneThatWasDownIsAskedAgain) {
  listed_ = {{cluster_.donor(1).address()}};
  cluster_.stop(1);
  publish();
  cluster_.world().run_for(1min);
  cluster_.start(1);
  EXPECT_EQ(rack_of(1), "");
  cluster_.world().run_for(11min);
  EXPECT_EQ(rack_of(1), "rack1");
}

TEST_F(RacksOfPeers, AnAddressThatReturnsToTheListIsAskedAnew) {
  publish();
  cluster_.world().run_for(2s);
  const std::vector<Candidate> all = std::exchange(listed_, {});
  publish();
  cluster_.move_to_rack(1, 0);
  cluster_.start(1);
  listed_ = all;
  publish();
  cluster_.world().run_for(2s);
  EXPECT_EQ(rack_of(1), "rack0");
}

}  // namespace spillway::rack_finder_test
