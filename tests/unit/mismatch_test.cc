// Hosts that differ in their secret, their version, or what they make of a request.

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>

#include "protocol/channel.h"
#include "protocol/peer_messages.h"
#include "protocol/volume_key.h"
#include "support/checked_volume.h"
#include "support/puppet.h"

namespace spillway {
namespace {

using testing::HasSubstr;

// Collects the warnings that are logged while it exists.
class Warnings {
 public:
  Warnings() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sink_));
    spdlog::set_level(spdlog::level::warn);
  }
  ~Warnings() { spdlog::set_default_logger(usual_); }

  std::vector<std::string> lines() const { return sink_->last_formatted(); }

 private:
  using Sink = spdlog::sinks::ringbuffer_sink_st;

  std::shared_ptr<spdlog::logger> usual_ = spdlog::default_logger();
  std::shared_ptr<Sink> sink_ = std::make_shared<Sink>(100);
};

TEST(Mismatch, ADonorThatHangsUpOnEveryLeaseIsLeftAloneAndNamed) {
  TestCluster cluster({.donors = 1, .racks = 1});
  CheckedVolume volume(cluster);
  cluster.world().wiretap = [&](const sim::Machine& from, const sim::Machine&, MutableBytes bytes) {
    const size_t lease_size = Channel::frame_size({.body_size = sizeof(LeaseTerms)});
    if (&from == &volume.machine() && bytes.size() >= lease_size) {
      const MutableBytes last_frame = bytes.last(lease_size);
      last_frame.back() ^=
          last_frame.front() == std::byte(Kind::kLease) ? std::byte{1} : std::byte{};
    }
  };
  const Warnings warnings;
  EXPECT_TRUE(volume.write(CheckedVolume::range(0, 16), 2s));
  cluster.world().run_for(20s);
  EXPECT_THAT(cluster.donor(0).stats().rejected_connections,
              testing::AllOf(testing::Gt(0), testing::Lt(10)));
  EXPECT_THAT(warnings.lines(), testing::Contains(HasSubstr("keeps hanging up")).Times(1));

  cluster.world().wiretap = nullptr;
  cluster.world().run_for(20s);
  EXPECT_EQ(volume.stats().remote_bytes, volume.stored_bytes());
}

TEST(Mismatch, AVolumeStoresNothingOnADonorWithAnotherSecret) {
  TestCluster cluster({.donors = 3, .racks = 3});
  cluster.donor(0).set_secrets({"an impostor's"});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 4 * kTestSlabPages)));
  EXPECT_EQ(cluster.donor(0).stats().leases_granted, 0);
  EXPECT_EQ(volume.stats().disk_bytes, 0);
}

TEST(Mismatch, AVolumeLeavesADonorThatHasOnlyAWithdrawnSecret) {
  TestCluster cluster({.donors = 3, .racks = 3});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, kTestSlabPages)));
  const size_t shut_out = cluster.holders().front();
  for (size_t i = 0; i < cluster.size(); ++i) {
    if (i != shut_out) {
      cluster.donor(i).set_secrets({"the new one"});
    }
  }
  volume.volume().set_secrets({"the new one"});
  cluster.world().run_for(10s);
  EXPECT_GT(cluster.donor(shut_out).stats().rejected_connections, 0);
  cluster.crash(shut_out);
  EXPECT_EQ(volume.stats().degraded_bytes, 0);
  EXPECT_TRUE(volume.read_all());
}

TEST(Mismatch, AStrangerWhoAsksForTheApprovedSuiteCostsNoPage) {
  TestCluster cluster({.donors = 2, .racks = 2});
  CheckedVolume volume(cluster);
  std::map<const sim::Machine*, bool> has_been_asked;
  cluster.world().wiretap = [&](const sim::Machine& from, const sim::Machine& to,
                                MutableBytes bytes) {
    if (std::ranges::equal(bytes, bytes_of(request_for_approved_suite()))) {
      has_been_asked[&to] = true;
    } else if (&to == &volume.machine() && bytes.size() == sizeof(Challenge) &&
               !std::exchange(has_been_asked[&from], false)) {
      std::ranges::fill(bytes.last(sizeof(Digest)), std::byte{});
    }
  };
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8)));
  cluster.world().wiretap = nullptr;
  volume.machine().reset_connections();
  EXPECT_TRUE(volume.read_all(30s));
}

TEST(Mismatch, OtherDonorsThatAnswerInTheHoldersPlacesCostNoPage) {
  TestCluster cluster({.donors = 2, .racks = 2});
  CheckedVolume volume(cluster);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8)));
  for (size_t i = 0; i < cluster.size(); ++i) {
    cluster.stop(i);
  }
  for (size_t i = 0; i < cluster.size(); ++i) {
    sim::Machine& machine = cluster.machine(i);
    const auto kept = std::exchange(machine.disk().left, {});
    {
      const auto other =
          Donor::start(machine.environment(), {.site = {"another", "rack"},
                                               .listen = machine.address(TestCluster::kPort),
                                               .secrets = {TestCluster::kSecret}});
      ASSERT_TRUE(other);
      cluster.world().run_for(4s);
    }
    machine.disk().left = kept;
  }
  for (size_t i = 0; i < cluster.size(); ++i) {
    cluster.start(i);
  }
  EXPECT_TRUE(volume.read_all(30s));
}

TEST(Mismatch, TheHandshakeNamesBothVersions) {
  sim::SeededRandom random(1);
  Challenge challenge = new_challenge(KeyPair({}), random);
  challenge.preamble.version = 99;
  const auto answer = answer_challenge(challenge, "secret", {}, random);
  ASSERT_FALSE(answer);
  EXPECT_THAT(answer.error().message, HasSubstr("version 99"));
}

TEST(Mismatch, AnOlderDonorIsNamedThoughItsChallengeIsShorter) {
  TestCluster cluster({.donors = 1, .racks = 1});
  cluster.crash(0);
  std::vector<std::unique_ptr<Stream>> streams;
  const auto listener = cluster.machine(0).listen(
      cluster.machine(0).address(TestCluster::kPort), [&](std::unique_ptr<Stream> stream) {
        const std::array<char, 28> challenge{'s', 'p', 'i', 'l', 'l', 'w', 'a', 'y', 4};
        const iovec part = to_iovec(bytes_of(challenge));
        streams.emplace_back(std::move(stream))->send({&part, 1});
      });
  CheckedVolume volume(cluster);
  const Warnings warnings;
  EXPECT_TRUE(volume.write(CheckedVolume::range(0, 1)));
  EXPECT_THAT(warnings.lines(), testing::Contains(HasSubstr("version 4")));
}

// The challenge of a donor that speaks these versions.
Challenge challenge_offering(uint32_t oldest, uint8_t newest) {
  sim::SeededRandom random(1);
  Challenge challenge = new_challenge(KeyPair({}), random);
  challenge.preamble.version = oldest;
  challenge.nonce[sizeof(Nonce) - 2] = std::byte{newest};
  return challenge;
}

TEST(Mismatch, TheNewestVersionThatBothSpeakIsChosen) {
  EXPECT_EQ(choose_version(challenge_offering(5, 5)), 5);
  EXPECT_EQ(choose_version(challenge_offering(5, kProtocolVersion)), kProtocolVersion);
  EXPECT_EQ(choose_version(challenge_offering(kProtocolVersion, kProtocolVersion + 1)),
            kProtocolVersion);
  Challenge unmarked = challenge_offering(5, kProtocolVersion);
  unmarked.nonce[sizeof(Nonce) - 3] ^= std::byte{1};
  EXPECT_EQ(choose_version(unmarked), 5);
}

TEST(Mismatch, NobodyOnTheWayCanForceTheOlderVersion) {
  TestCluster cluster({.donors = 1, .racks = 1});
  const Address donor = cluster.machine(0).address(TestCluster::kPort);
  sim::Machine& borrower = cluster.add_machine();
  const auto is_admitted_with = [&](size_t greeting_size, size_t offset, uint8_t replacement) {
    cluster.world().wiretap = [=](const sim::Machine&, const sim::Machine&, MutableBytes bytes) {
      if (bytes.size() == greeting_size) {
        bytes[offset] = std::byte{replacement};
      }
    };
    return Puppet(borrower, donor, {}).is_admitted();
  };
  const size_t offered = offsetof(Challenge, donor_key) - 2;
  const size_t chosen = offsetof(Hello, claim) + offsetof(Claim, version_field);
  EXPECT_TRUE(is_admitted_with(sizeof(Challenge), offered, kProtocolVersion));
  EXPECT_TRUE(is_admitted_with(sizeof(Hello), chosen, kProtocolVersion));
  EXPECT_FALSE(is_admitted_with(sizeof(Challenge), offered, 5));
  EXPECT_FALSE(is_admitted_with(sizeof(Challenge), offered - 1, 0));  // The mark.
  EXPECT_FALSE(is_admitted_with(sizeof(Hello), chosen, 0));
}

// Of the layouts, the numbering, the handshake, the signatures and the tags.
uint64_t fingerprint_of_the_format(uint32_t version) {
  const auto number = [](auto enumerator) { return static_cast<size_t>(enumerator); };
  std::vector shapes = {sizeof(Challenge),
                        sizeof(Hello),
                        sizeof(Header),
                        sizeof(Welcome),
                        sizeof(SlabReport),
                        sizeof(Load),
                        sizeof(LeaseTerms),
                        sizeof(Extent),
                        kMaxExtents,
                        kMaxPayloadSize,
                        number(Kind::kFarewell),
                        number(Kind::kReply),
                        number(Outcome::kUnanswered),
                        number(Standing::kGone)};
  sim::SeededRandom random(1);
  Challenge challenge = new_challenge(KeyPair({}), random);
  if (version == 5) {
    challenge.nonce = sim::SeededRandom(1).draw<Nonce>();
  } else {
    shapes.insert(shapes.end(), {number(Kind::kUnpark), number(Kind::kRelayRelease),
                                 sizeof(SignedRelease), sizeof(HostProof)});
  }
  if (version == 6) {
    challenge.nonce[sizeof(Nonce) - 2] = std::byte{6};
  } else if (version > 6) {
    shapes.insert(shapes.end(),
                  {number(Kind::kWhose), sizeof(Charter::Terms), sizeof(CharterHost),
                   sizeof(FetchOrder), sizeof(Doubts), sizeof(PieceRequest), sizeof(CopyState),
                   sizeof(Question), sizeof(WhoseQuestion), sizeof(WhoseAnswer)});
  }
  Claim claim{};
  claim.set_version(choose_version(challenge));
  const Answer answer = *answer_challenge(challenge, "secret", claim, random);
  const auto signature = FrameSigner(answer.keys.sending)
                             .sign_next(std::as_bytes(std::span(shapes)), bytes_of(answer.hello));
  const iovec payload = to_iovec(signature);
  const auto tag =
      PayloadTagger::create(answer.keys.sending, Suite::kStandard)->tag(1, {&payload, 1});
  return *decode<uint64_t>(Bytes(tag).first(sizeof(uint64_t)));
}

TEST(Mismatch, TheFormatChangesOnlyWithTheVersion) {
  EXPECT_EQ(fingerprint_of_the_format(5), 9473532612425049358UL);
  EXPECT_EQ(fingerprint_of_the_format(6), 8541176652680359281UL);
  EXPECT_EQ(std::pair(kProtocolVersion, fingerprint_of_the_format(kProtocolVersion)),
            std::pair(7U, 14916563275726383398UL))
      << "raise kProtocolVersion, bring docs/wire-format.md up to date, and then change this line";
}

}  // namespace
}  // namespace spillway
