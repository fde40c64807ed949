// What strangers, eavesdroppers and other volumes can do to a donor: get hung up on.

#include <gtest/gtest.h>

#include "support/checked_volume.h"
#include "support/puppet.h"

namespace spillway {
namespace {

constexpr SlabId kFirstSlab{2};  // On the donor. The victim has numbered its local disk's before.
constexpr Extent kFirstPage{0, kTestPageSize};

// The victim has one copy on the only donor and one on disk. No attack may harm the first.
class Attack : public testing::Test {
 protected:
  void SetUp() override {
    world_.wiretap = [this](const sim::Machine& from, const sim::Machine&, Bytes bytes) {
      if (&from == &victim_.machine()) {
        recording_.insert(recording_.end(), bytes.begin(), bytes.end());
      }
    };
    ASSERT_TRUE(victim_.write(CheckedVolume::range(0, 16)));
    world_.wiretap = nullptr;
    ASSERT_TRUE(victim_.write(CheckedVolume::range(0, 16)));
    ASSERT_TRUE(victim_.write(CheckedVolume::range(0, 16)));
  }

  void TearDown() override {
    const uint64_t before = cluster_.donor(0).stats().read_bytes;
    EXPECT_TRUE(victim_.read_all());
    EXPECT_EQ(cluster_.donor(0).stats().read_bytes - before, victim_.stored_bytes());
    EXPECT_EQ(victim_.stats().pages_damaged, 0);
  }

  Claim own_claim(uint32_t epoch = 1) const { return {Token{std::byte{1}}, epoch}; }
  Token victims_token(const Address& donor) {
    return token_for(victim_.volume().credential(), donor);
  }
  uint64_t rejections() { return cluster_.donor(0).stats().rejected_connections; }

  void send_raw(Bytes bytes) {
    const std::unique_ptr<Stream> stream = attacker_.connect(donor_);
    const iovec part = to_iovec(bytes);
    world_.run_for(1ms);
    stream->send({&part, 1});
    world_.run_for(1ms);
  }

  TestCluster cluster_{{.donors = 1, .racks = 1}};
  sim::World& world_ = cluster_.world();
  const Address donor_ = cluster_.machine(0).address(TestCluster::kPort);
  CheckedVolume victim_{cluster_};
  sim::Machine& attacker_ = cluster_.add_machine();
  std::vector<std::byte> recording_;
};

TEST_F(Attack, AWrongSecret) {
  EXPECT_FALSE(Puppet(attacker_, donor_, {victims_token(donor_), 100}, "a guess").is_admitted());
  EXPECT_EQ(rejections(), 1);
}

TEST_F(Attack, Noise) {
  std::vector<std::byte> noise(4096);
  world_.random().fill(noise);
  send_raw(noise);
  EXPECT_EQ(rejections(), 1);
}

TEST_F(Attack, AReplayedConnection) {
  send_raw(recording_);
  EXPECT_EQ(rejections(), 1);
}

TEST_F(Attack, AReplayedFrame) {
  Puppet puppet(attacker_, donor_, own_claim());
  std::vector<std::byte> first;
  world_.wiretap = [&](const sim::Machine& from, const sim::Machine&, MutableBytes bytes) {
    if (&from == &attacker_ && first.empty()) {
      first.assign(bytes.begin(), bytes.end());
    } else if (&from == &attacker_) {
      std::ranges::copy(first, bytes.begin());
    }
  };
  EXPECT_EQ(puppet.ask({.kind = Kind::kPing, .request = 1}), Outcome::kOk);
  EXPECT_EQ(puppet.ask({.kind = Kind::kPing, .request = 2}), std::nullopt);
  world_.wiretap = nullptr;
}

TEST_F(Attack, AnAlteredFrame) {
  Puppet puppet(attacker_, donor_, own_claim());
  world_.wiretap = [](auto&, auto&, MutableBytes bytes) { bytes[0] = std::byte(Kind::kFarewell); };
  EXPECT_EQ(puppet.ask({.kind = Kind::kPing}), std::nullopt);
  world_.wiretap = nullptr;
}

TEST_F(Attack, AnotherVolumeOrAnotherDonor) {
  // A hostile donor knows the secret, and the token that the victim showed to it.
  for (const Token& token :
       {own_claim().token, victims_token(attacker_.address(TestCluster::kPort))}) {
    Puppet puppet(attacker_, donor_, {token, 100});
    EXPECT_EQ(puppet.ask({.kind = Kind::kRead, .slab = kFirstSlab}, bytes_of(kFirstPage)),
              Outcome::kNoSuchSlab);
    EXPECT_EQ(
        puppet.ask({.kind = Kind::kWrite, .slab = kFirstSlab}, bytes_of(kFirstPage), kTestPageSize),
        Outcome::kNoSuchSlab);
    EXPECT_EQ(puppet.ask({.kind = Kind::kRelease, .slab = kFirstSlab}), Outcome::kNoSuchSlab);
    EXPECT_EQ(puppet.ask({.kind = Kind::kFarewell}), Outcome::kOk);
  }
}

TEST_F(Attack, AReaderMayOnlyRead) {
  const Claim reader{.token = victims_token(donor_), .role = Role::kReader};
  const auto ask = [&](Kind kind, size_t payload_size) {
    return Puppet(attacker_, donor_, reader)
        .ask({.kind = kind, .slab = kFirstSlab}, bytes_of(kFirstPage), payload_size);
  };
  EXPECT_EQ(ask(Kind::kRead, 0), Outcome::kOk);
  EXPECT_EQ(ask(Kind::kWrite, kTestPageSize), std::nullopt);
  EXPECT_EQ(ask(Kind::kRelease, 0), std::nullopt);
  EXPECT_EQ(ask(Kind::kFarewell, 0), std::nullopt);
}

TEST_F(Attack, MalformedRequests) {
  const auto ask = [&](Kind kind, Extent extent, size_t payload_size) {
    Puppet puppet(attacker_, donor_, own_claim());
    puppet.ask({.kind = Kind::kFarewell});
    const LeaseTerms terms{kTestSlabSize};
    EXPECT_EQ(puppet.ask({.kind = Kind::kLease, .slab = kFirstSlab}, bytes_of(terms)),
              Outcome::kOk);
    return puppet.ask({.kind = kind, .slab = kFirstSlab}, bytes_of(extent), payload_size);
  };
  EXPECT_EQ(ask(Kind::kWrite, {kTestSlabSize - 8, 8}, 8), Outcome::kOk);
  EXPECT_EQ(ask(Kind::kWrite, {kTestSlabSize - 8, 9}, 9), std::nullopt);
  EXPECT_EQ(ask(Kind::kRead, {UINT32_MAX, 2}, 0), std::nullopt);
  EXPECT_EQ(ask(Kind::kWrite, {0, 8}, 16), std::nullopt);
  EXPECT_EQ(ask(Kind::kWrite, {0, 8}, kMaxPayloadSize + 1), std::nullopt);
  EXPECT_EQ(ask(Kind::kLease, {}, 0), std::nullopt);
  EXPECT_EQ(ask(Kind::kWelcome, {}, 0), std::nullopt);
}

TEST_F(Attack, ANewSessionFencesTheLateWritesOfTheOld) {
  Puppet old(attacker_, donor_, own_claim(1));
  const LeaseTerms terms{kTestSlabSize};
  ASSERT_EQ(old.ask({.kind = Kind::kLease, .slab = kFirstSlab}, bytes_of(terms)), Outcome::kOk);
  const uint64_t written = cluster_.donor(0).stats().written_bytes;
  world_.cut(attacker_, cluster_.machine(0));
  old.ask({.kind = Kind::kWrite, .slab = kFirstSlab}, bytes_of(kFirstPage), kTestPageSize);

  sim::Machine& elsewhere = cluster_.add_machine();
  const Puppet current(elsewhere, donor_, own_claim(2));
  world_.heal_cuts();
  world_.run_for(1s);
  EXPECT_EQ(cluster_.donor(0).stats().written_bytes, written);
  EXPECT_FALSE(Puppet(elsewhere, donor_, own_claim(1)).is_admitted());
  EXPECT_TRUE(current.is_admitted());
}

TEST_F(Attack, ANewSessionFencesAWriteThatIsHalfWayIn) {
  Puppet old(attacker_, donor_, own_claim(1));
  const LeaseTerms terms{kTestSlabSize, UINT64_MAX};
  ASSERT_EQ(old.ask({.kind = Kind::kLease, .slab = kFirstSlab}, bytes_of(terms)), Outcome::kOk);
  const std::vector<std::byte>& slab = cluster_.machine(0).memory().slabs().back();
  world_.conditions.window = 64;  // So slow that the write is still arriving afterwards.
  old.ask({.kind = Kind::kWrite, .slab = kFirstSlab}, bytes_of(Extent{0, kTestSlabSize}),
          kTestSlabSize);
  world_.cut(attacker_, cluster_.machine(0));
  world_.conditions = {};
  ASSERT_NE(slab.front(), slab.back());

  const Puppet current(cluster_.add_machine(), donor_, own_claim(2));
  const std::vector<std::byte> before = slab;
  world_.heal_cuts();
  world_.run_for(1s);
  EXPECT_EQ(slab, before);
}

TEST_F(Attack, IdleStrangersAreBoundedAndExpire) {
  std::vector<std::unique_ptr<Stream>> idlers(2 * DonorOptions().max_strangers);
  std::ranges::generate(idlers, [this] { return attacker_.connect(donor_); });
  world_.run_for(1ms);
  EXPECT_LE(cluster_.donor(0).stats().connections, DonorOptions().max_strangers + 1);
  EXPECT_TRUE(Puppet(attacker_, donor_, own_claim()).is_admitted());
  world_.run_for(15s);
  EXPECT_EQ(cluster_.donor(0).stats().connections, 1);
}

TEST_F(Attack, ARotatedSecretShutsOutTheOld) {
  cluster_.donor(0).set_secrets({TestCluster::kSecret, "new"});
  victim_.volume().set_secrets({"new", TestCluster::kSecret});
  cluster_.donor(0).set_secrets({"new"});
  victim_.machine().reset_connections();
  EXPECT_FALSE(Puppet(attacker_, donor_, own_claim()).is_admitted());
}

}  // namespace
}  // namespace spillway
