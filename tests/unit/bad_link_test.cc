// A volume whose links alter what they carry, or keep breaking.

#include <gtest/gtest.h>

#include "protocol/channel.h"
#include "support/checked_volume.h"

namespace spillway {
namespace bad_link_test {

const CheckedVolume::Pages kAll = CheckedVolume::range(0, 4 * kTestSlabPages);

// Calls `visit` with each whole frame of one send.
template <typename Visit>
void for_each_frame(MutableBytes bytes, Visit visit) {
  while (bytes.size() >= sizeof(Header)) {
    const Header header = decode<Header>(bytes.first(sizeof(Header))).value();
    const size_t size = Channel::frame_size(header);
    if (size > bytes.size()) {
      return;
    }
    visit(header, bytes.first(size));
    bytes = bytes.subspan(size);
  }
}

class BadLink : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(volume_.write(kAll));
    ASSERT_EQ(cluster_.holders().size(), 2);
    bad_ = cluster_.holders()[0];
    good_ = cluster_.holders()[1];
    ASSERT_TRUE(volume_.read_all());
    if (cluster_.donor(bad_).stats().read_bytes == 0) {
      std::swap(bad_, good_);
    }
  }

  // Alters every payload for this long, to and from one donor or all.
  void garble(Duration duration, const sim::Machine* donor = nullptr) {
    world_.wiretap = [this, donor, end = world_.now() + duration](
                         const sim::Machine& from, const sim::Machine& to, MutableBytes bytes) {
      if (world_.now() < end && (donor == nullptr || donor == &from || donor == &to)) {
        for_each_frame(bytes, [](const Header& header, MutableBytes frame) {
          frame.back() ^= header.payload_size > 0 ? std::byte{1} : std::byte{};
        });
      }
    };
  }

  // The bad donor hangs up on every request of this kind.
  void hang_up_on(Kind kind) {
    world_.wiretap = [this, kind](const sim::Machine&, const sim::Machine& to, MutableBytes bytes) {
      if (&to == &cluster_.machine(bad_)) {
        for_each_frame(bytes, [kind](const Header& header, MutableBytes frame) {
          frame[sizeof(Header)] ^= header.kind == kind ? std::byte{1} : std::byte{};
        });
      }
    };
  }

  void expect_repair_around_the_bad_donor() {
    for (int i = 0; i < 100; ++i) {
      ASSERT_TRUE(volume_.start_read(CheckedVolume::range(0, 1)));
      world_.run_for(200ms);
    }
    EXPECT_EQ(volume_.stats().degraded_bytes, 0);
    EXPECT_GE(volume_.stats().pages_repaired, kAll.size());
    cluster_.crash(good_);
    EXPECT_TRUE(volume_.read_all());
  }

  TestCluster cluster_;
  sim::World& world_ = cluster_.world();
  CheckedVolume volume_{cluster_};
  size_t bad_ = 0;
  size_t good_ = 0;
};

TEST_F(BadLink, AWriteThatWasAlteredIsNotAcknowledged) {
  garble(100ms);
  ASSERT_TRUE(volume_.write(kAll));
  world_.run_for(1s);
  EXPECT_TRUE(volume_.read_all());
  EXPECT_EQ(volume_.stats().pages_damaged, 0);
}

TEST_F(BadLink, AReadThatWasAlteredIsAskedAgain) {
  garble(100ms);
  EXPECT_TRUE(volume_.read_all());
  EXPECT_EQ(volume_.stats().pages_damaged + volume_.stats().pages_repaired, 0);
}

TEST_F(BadLink, ReadsHaveTagsOnlyAfterASealHasFailed) {
  size_t tagged = 0;
  size_t untagged = 0;
  world_.wiretap = [&](const sim::Machine&, const sim::Machine&, MutableBytes bytes) {
    for_each_frame(bytes, [&](const Header& header, MutableBytes frame) {
      if (header.kind == Kind::kReply && header.payload_size > 0) {
        frame.back() ^= tagged + untagged == 2 ? std::byte{1} : std::byte{};
        ++(header.body_size > 0 ? tagged : untagged);
      }
    });
  };
  for (int i = 0; i < 3; ++i) {
    ASSERT_TRUE(volume_.start_read(CheckedVolume::range(0, 1)));
    world_.run_for(1ms);
  }
  world_.wiretap = nullptr;
  EXPECT_EQ(untagged, 3);
  EXPECT_EQ(tagged, 1);
  EXPECT_EQ(volume_.stats().pages_damaged, 0);
}

TEST_F(BadLink, ThatAltersEveryPageIsRepairedAround) {
  garble(1h, &cluster_.machine(bad_));
  EXPECT_TRUE(volume_.write(CheckedVolume::range(kAll.size(), 8)));
  expect_repair_around_the_bad_donor();
}

TEST_F(BadLink, ThatIsMendedIsWholeAgainWithNoRoomForARepair) {
  for (size_t i = 0; i < cluster_.size(); ++i) {
    cluster_.donor(i).set_offer(0);
  }
  volume_.machine().disk().limit = 0;
  world_.run_for(3s);  // The reserve goes back.
  garble(10s, &cluster_.machine(bad_));
  EXPECT_TRUE(volume_.read_all());
  world_.run_for(8s);
  EXPECT_EQ(volume_.stats().degraded_bytes, volume_.stored_bytes());
  EXPECT_TRUE(volume_.becomes_whole(10s));
}

TEST_F(BadLink, ThatWelcomesAndHangsUpIsRepairedAround) {
  world_.wiretap = [this](const sim::Machine&, const sim::Machine& to, MutableBytes bytes) {
    if (&to == &cluster_.machine(bad_) && bytes.size() != sizeof(Hello)) {
      bytes[sizeof(Header)] ^= std::byte{1};
    }
  };
  expect_repair_around_the_bad_donor();
}

TEST_F(BadLink, ThatAnswersPingsButHangsUpOnReadsIsRepairedAround) {
  hang_up_on(Kind::kRead);
  expect_repair_around_the_bad_donor();
}

TEST_F(BadLink, ThatAnswersAndIsThenResetIsRepairedAround) {
  for (int i = 0; i < 2000; ++i) {
    cluster_.machine(bad_).reset_connections();
    world_.run_for(10ms);
  }
  EXPECT_GE(volume_.stats().pages_repaired, kAll.size());
}

TEST_F(BadLink, ToEveryDonorHoldsUpNoWriteFor10SecondsOnceItHasHealed) {
  volume_.machine().disk().limit = 0;
  world_.wiretap = [this](const sim::Machine&, const sim::Machine& to, MutableBytes bytes) {
    if (&to == &volume_.machine() && !bytes.empty()) {
      bytes.front() ^= std::byte{1};
    }
  };
  ASSERT_TRUE(volume_.start_write(CheckedVolume::range(0, 1)));
  world_.run_for(4s);
  world_.wiretap = {};
  EXPECT_TRUE(volume_.write(CheckedVolume::range(1, 4 * kAll.size()), 10s));
}

}  // namespace bad_link_test
}  // namespace spillway
