#include "membership/serf_roll.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/control_channel.h"

namespace spillway {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

SerfMember donor(std::string name, std::string address, std::string rack = "r1") {
  return {.name = std::move(name), .tags = {{kDonorAddressTag, address}, {kDonorRackTag, rack}}};
}

Candidate candidate(std::string_view address, std::string rack = "r1") {
  return {*Address::parse(address), std::move(rack)};
}

class Roll : public testing::Test {
 protected:
  Roll() { hear({self_, donor("a", "10.0.0.1:7460")}); }

  void hear(const std::vector<SerfMember>& members, Duration later = 1s) {
    roll_.update(self_, members, now_ += later);
  }

  const SerfMember self_{.name = "self", .tags = {{kRackTag, "r9"}}};
  const SerfMember stranger_{.name = "stranger", .tags = {{kDonorAddressTag, "no address"}}};
  Instant now_{};
  SerfRoll roll_;
};

TEST_F(Roll, StrikesOffAMemberThatHasLeft) {
  SerfMember leaver = donor("a", "10.0.0.1:7460");
  leaver.has_left = true;
  hear({self_, leaver});
  EXPECT_THAT(roll_.candidates(), IsEmpty());
}

TEST_F(Roll, StaysSmallWhateverIsNamed) {
  for (int round = 0; round < 3; ++round) {
    std::vector<SerfMember> members = {self_, donor(std::string(1 << 20, 'x'), "10.0.0.2:1")};
    for (int each = 0; each < 15'000; ++each) {
      members.push_back(donor(fmt::format("{}-{}", round, each), "10.0.0.3:1"));
    }
    members.push_back(donor("a", "10.0.0.1:7460"));
    hear(members);
  }
  EXPECT_LT(roll_.to_text().size(), 2'000'000);
  EXPECT_THAT(roll_.candidates(), ElementsAre(candidate("10.0.0.1:7460"), candidate("10.0.0.3:1")));
}

TEST_F(Roll, FitsInTheMessageToABorrowerWhateverIsNamed) {
  for (const std::string& rack : {std::string(512, 'x'), std::string(85, '\1')}) {
    std::vector<SerfMember> members = {self_};
    for (size_t port = 1; port <= SerfRoll::kMostDonors; ++port) {
      const std::string address = fmt::format("[fd00:1111:2222:3333:4444:5555:6666:7777]:{}", port);
      members.push_back(donor(std::to_string(port), address, rack));
    }
    hear(members);
    const Terms terms{.candidates = roll_.candidates()};
    EXPECT_EQ(terms.candidates.size(), SerfRoll::kMostDonors);
    EXPECT_LT(encode_message(terms).size(), ControlChannel::kMaxBuffered / 2);
  }
}

TEST_F(Roll, KeepsAMemberThatHasLostItsTagsForAWhile) {
  hear({self_, {.name = "a"}}, SerfRoll::kMemory - 1s);
  EXPECT_THAT(roll_.candidates(), ElementsAre(candidate("10.0.0.1:7460")));
  hear({self_, {.name = "a"}}, 2s);
  EXPECT_THAT(roll_.candidates(), IsEmpty());
}

TEST_F(Roll, ForgetsNobodyWhileSerfIsAlone) {
  hear({self_}, 10 * SerfRoll::kMemory);
  EXPECT_THAT(roll_.candidates(), ElementsAre(candidate("10.0.0.1:7460")));
  hear({self_, stranger_});
  EXPECT_THAT(roll_.candidates(), ElementsAre(candidate("10.0.0.1:7460")));
  hear({self_, stranger_}, SerfRoll::kMemory);
  EXPECT_THAT(roll_.candidates(), IsEmpty());
}

TEST_F(Roll, FollowsAHostThatMovesOrIsRenamed) {
  hear({self_, donor("a", "10.0.0.2:7460")});
  hear({self_, donor("b", "10.0.0.2:7460", "r2")});
  EXPECT_THAT(roll_.candidates(), ElementsAre(candidate("10.0.0.2:7460", "r2")));
}

TEST_F(Roll, SurvivesItsFileAndShrugsOffADamagedOne) {
  const std::string text = roll_.to_text();
  EXPECT_EQ(SerfRoll::from_text(text, now_).candidates(), roll_.candidates());
  EXPECT_EQ(SerfRoll::from_text(text, now_).own_rack(), "r9");
  EXPECT_THAT(SerfRoll::from_text(text.substr(0, text.size() / 2), now_).candidates(), IsEmpty());
}

}  // namespace
}  // namespace spillway
