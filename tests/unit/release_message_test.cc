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

}  // namespace
}  // namespace spillway
