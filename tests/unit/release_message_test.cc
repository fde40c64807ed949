#include "volume/release_message.h"

#include <gtest/gtest.h>

#include "protocol/handshake.h"
#include "support/checked_volume.h"

namespace spillway {
namespace {

TEST(ReleaseMessage, ThatIsCutOffAfterEachHelloKeepsNoLeaseAlive) {
  TestCluster cluster;
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8)));
  const VolumeCredential credential = volume.volume().credential();
  const std::vector<Address> donors = volume.volume().donors();
  volume.crash();

  cluster.world().wiretap = [&](const sim::Machine& from, const sim::Machine&, MutableBytes bytes) {
    if (&from == &volume.machine() && bytes.size() != sizeof(Hello)) {
      bytes.back() ^= std::byte{1};
    }
  };
  const auto message = ReleaseMessage::send(volume.machine().environment(), {TestCluster::kSecret},
                                            credential, donors, 1h, [] {});
  cluster.world().run_for(30s);
  EXPECT_EQ(cluster.lent_bytes() + cluster.parked_bytes(), 0);
}

class PresumedDeath : public testing::Test {
 protected:
  explicit PresumedDeath(const DonorOptions& donor = {})
      : cluster_({.donors = 2, .racks = 2, .donor = donor}) {}

  void SetUp() override {
    ASSERT_TRUE(volume_.write(CheckedVolume::range(0, 8)));
    donors_ = volume_.volume().donors();
  }

  // Returns whether the donors want to hear it again.
  bool report() { return report(witness_, Death::kPresumed); }
  bool report(sim::Machine& from, Death death, uint32_t id = 0) {
    const auto message = ReleaseMessage::send(from.environment(), {TestCluster::kSecret},
                                              credential_, donors_, 5s, [] {}, {death, id});
    for (int step = 0; step < 10'000; ++step) {
      cluster_.world().run_for(1ms);
      was_retained_ |= retained_bytes() > 0;
    }
    EXPECT_TRUE(message->is_confirmed());
    return message->is_wanted_again();
  }

  uint64_t abandoned_bytes() {
    return cluster_.donor(0).stats().abandoned_bytes + cluster_.donor(1).stats().abandoned_bytes;
  }

  // A volume gets these back too, so its reads do not show that the report was refuted.
  uint64_t retained_bytes() {
    return cluster_.donor(0).stats().retained_bytes + cluster_.donor(1).stats().retained_bytes;
  }

  TestCluster cluster_;
  sim::Machine& witness_ = cluster_.add_machine();
  CheckedVolume volume_{cluster_};
  VolumeCredential credential_ = volume_.volume().credential();
  std::vector<Address> donors_;
  bool was_retained_ = false;
};

TEST_F(PresumedDeath, IsRefutedByAVolumeThatSpeaks) {
  EXPECT_TRUE(report());
  EXPECT_FALSE(report());
  EXPECT_EQ(cluster_.parked_bytes(), 0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(PresumedDeath, ThatIsAttestedIsRefutedByAVolumeThatSpeaks) {
  report(volume_.machine(), Death::kAttested);
  EXPECT_FALSE(report(volume_.machine(), Death::kAttested));
  EXPECT_FALSE(was_retained_);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(PresumedDeath, ThatWasRefutedDoesNotRefuteTheNext) {
  EXPECT_TRUE(report(witness_, Death::kPresumed, 1));
  volume_.crash();
  EXPECT_TRUE(report(volume_.machine(), Death::kAttested, 2));
  EXPECT_EQ(cluster_.lent_bytes() + cluster_.parked_bytes(), 0);
}

// As if the volume's machine had been suspended, and a double at its address had reported it.
class AttestedDeath : public PresumedDeath {
 protected:
  using PresumedDeath::PresumedDeath;

  void SetUp() override {
    PresumedDeath::SetUp();
    cluster_.world().run_for(500ms);
    const auto message =
        ReleaseMessage::send(volume_.machine().environment(), {TestCluster::kSecret}, credential_,
                             donors_, 5s, [] {}, {Death::kAttested});
    cluster_.world().run_for(10ms);
    volume_.machine().pause();
    cluster_.world().run_for(10s);
    ASSERT_EQ(cluster_.lent_bytes() + cluster_.parked_bytes(), 0);
  }
};

TEST_F(AttestedDeath, CostsASuspendedVolumeNoPageWhileTheDisksHaveRoom) {
  CheckedVolume other(cluster_);
  ASSERT_TRUE(other.write(CheckedVolume::range(0, 8)));
  cluster_.world().run_for(2h);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
  cluster_.world().run_for(30s);
  cluster_.crash(0);
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(AttestedDeath, MakesDonorsThatAreShortOfRoomRefuseNewSlabs) {
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.machine(i).disk().limit = cluster_.machine(i).disk().used();
  }
  CheckedVolume other(cluster_);
  ASSERT_TRUE(other.write(CheckedVolume::range(0, 8)));
  cluster_.world().run_for(1min);
  EXPECT_EQ(cluster_.lent_bytes(), 0);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
  EXPECT_TRUE(other.read_all());
}

TEST_F(AttestedDeath, CostsNoPageWhenTheDonorsRestart) {
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.stop(i);
    cluster_.start(i);
  }
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(AttestedDeath, CostsNoPageAfterAWeek) {
  cluster_.world().run_for(8 * 24h);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

class AttestedDeathWithUnsavedPages : public AttestedDeath,
                                      public testing::WithParamInterface<bool> {
 protected:
  AttestedDeathWithUnsavedPages()
      : AttestedDeath({.has_disk = GetParam(), .unsaved_limit = kGiB}) {}
};
INSTANTIATE_TEST_SUITE_P(HasDisk, AttestedDeathWithUnsavedPages, testing::Bool());

TEST_P(AttestedDeathWithUnsavedPages, FreesTheMemoryAndCostsNoPage) {
  EXPECT_EQ(cluster_.machine(0).memory().used() + cluster_.machine(1).memory().used(), 0);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
  EXPECT_TRUE(volume_.becomes_whole());
}

TEST_F(PresumedDeath, ThatIsAttestedFromAnotherAddressCostsAPausedVolumeNoPage) {
  volume_.machine().pause();
  EXPECT_TRUE(report(witness_, Death::kAttested));
  cluster_.world().run_for(1min);
  EXPECT_EQ(retained_bytes(), 0);
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
}

TEST_F(PresumedDeath, CostsAPausedVolumeNoPageEvenIfTheDisksAreFull) {
  volume_.machine().pause();
  EXPECT_TRUE(report());
  EXPECT_EQ(cluster_.lent_bytes(), 0);
  EXPECT_GT(abandoned_bytes(), 0);
  EXPECT_EQ(abandoned_bytes(), cluster_.parked_bytes());
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.machine(i).disk().limit = cluster_.machine(i).disk().used();
  }
  CheckedVolume other(cluster_);
  ASSERT_TRUE(other.write(CheckedVolume::range(0, 8)));
  volume_.machine().resume();
  EXPECT_TRUE(volume_.read_all());
  EXPECT_EQ(abandoned_bytes(), 0);
}

}  // namespace
}  // namespace spillway
