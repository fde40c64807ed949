#include "protocol/signing.h"

#include <gtest/gtest.h>

#include "protocol/messages.h"
#include "sim/world/world.h"

namespace spillway {
namespace {

// libgcrypt keeps these as numbers, which lose their leading zeros and may count as negative.
TEST(Signing, KeysAndSignaturesMayBeginAndEndWithAnyByte) {
  sim::SeededRandom random(1);
  for (int i = 0; i < 256; ++i) {
    auto secret = random.draw<Digest>();
    secret.front() = secret.back() = static_cast<std::byte>(i);
    const SigningKey key(secret);
    ASSERT_TRUE(is_signed_by(key.public_key(), "label", secret, key.sign("label", secret))) << i;
  }
}

TEST(Signing, ASignatureHoldsForOneKeyLabelAndStatement) {
  const SigningKey key(Digest{std::byte{1}});
  const Signature signature = key.sign("label", bytes_of(1));
  EXPECT_TRUE(is_signed_by(key.public_key(), "label", bytes_of(1), signature));
  EXPECT_FALSE(is_signed_by(key.public_key(), "label", bytes_of(2), signature));
  EXPECT_FALSE(is_signed_by(key.public_key(), "other", bytes_of(1), signature));
  EXPECT_FALSE(is_signed_by(SigningKey({}).public_key(), "label", bytes_of(1), signature));
}

TEST(Signing, NoiseIsRefusedAsAKeyOrASignature) {
  sim::SeededRandom random(1);
  for (int i = 0; i < 256; ++i) {
    auto key = random.draw<PublicKey>();
    key.front() = static_cast<std::byte>(i);
    ASSERT_FALSE(is_signed_by(key, "label", {}, random.draw<Signature>())) << i;
  }
}

TEST(Signing, KeysWithAShortCoordinateAreRefusedWithoutAnAbort) {
  const Signature signature = SigningKey({}).sign("label", {});
  for (size_t at = 0; at < sizeof(PublicKey); ++at) {
    for (const int value : {1, 2, 3, 5, 128}) {
      PublicKey key{};
      key[at] = static_cast<std::byte>(value);
      EXPECT_FALSE(is_signed_by(key, "label", {}, signature));
    }
  }
  PublicKey minus_one;  // Its other coordinate is zero.
  minus_one.fill(std::byte{0xff});
  minus_one.front() = std::byte{0xec};
  minus_one.back() = std::byte{0x7f};
  EXPECT_FALSE(is_signed_by(minus_one, "label", {}, signature));
}

TEST(Signing, NamesOfAnyLengthKeepTheirKeyAndNeverMakeOneUp) {
  const PublicKey key = SigningKey({}).public_key();
  for (size_t length = 0; length <= sizeof(Name); ++length) {
    for (const std::string& host : {std::string(), std::string("host"), std::string(200, 'h')}) {
      const Name without = Name::of_volume(std::string(length, 'v'), host, VolumeId{7});
      const Name with = Name::of_volume(std::string(length, 'v'), host, VolumeId{7}, key);
      EXPECT_EQ(without.key_part(), PublicKey{});
      EXPECT_EQ(with.key_part(), key);
      EXPECT_EQ(with.host_part().escaped(), without.host_part().escaped());
      EXPECT_EQ(with.id_part(), VolumeId{7});
    }
  }
}

}  // namespace
}  // namespace spillway
