#include "volume/seal.h"

#include <gcrypt.h>
#include <gtest/gtest.h>

#include <set>

#include "protocol/crypto.h"

namespace spillway {
namespace {

class Sealing : public testing::Test {
 protected:
  Sealer new_sealer() { return {SealKey{std::byte{1}}, kPageSize, &blocks_taken_}; }

  using Page = std::array<std::byte, kPageSize>;
  static constexpr PageNumber kPage{7};

  const Page plain_{std::byte{1}};
  Page sealed_{};
  Page result_{};
  CheckedNumber blocks_taken_;
  Sealer sealer_ = new_sealer();
  const Seal seal_ = sealer_.seal(kPage, plain_.data(), sealed_.data());
};

TEST_F(Sealing, OpensInPlace) {
  EXPECT_TRUE(sealer_.unseal(kPage, seal_, sealed_.data(), sealed_.data()));
  EXPECT_EQ(sealed_, plain_);
}

TEST_F(Sealing, SealersThatCountTogetherNeverShareAWriteNumber) {
  Sealer other = new_sealer();
  std::set<uint64_t> used = {0, uint64_t{seal_.write_number}};
  for (int i = 0; i < 10'000; ++i) {
    const Seal seal = (i % 3 == 0 ? sealer_ : other).seal(kPage, plain_.data(), sealed_.data());
    ASSERT_TRUE(used.insert(uint64_t{seal.write_number}).second);
    ASSERT_TRUE(sealer_.unseal(kPage, seal, sealed_.data(), result_.data()));
  }
}

TEST_F(Sealing, EachGenerationHasItsOwnKeyAndOldOnesStayReadable) {
  for (uint64_t generation = 1; generation < 40; ++generation) {
    blocks_taken_.set(generation * Sealer::kWritesPerGeneration / Sealer::kWritesPerBlock);
    Page sealed{};
    const Seal seal = new_sealer().seal(kPage, plain_.data(), sealed.data());
    ASSERT_TRUE(sealer_.unseal(kPage, seal, sealed.data(), result_.data()));
    ASSERT_TRUE(sealer_.unseal(kPage, seal_, sealed_.data(), result_.data()));

    // As docs/state-format.md has it.
    const Digest key = derive(SealKey{std::byte{1}}, "seal", {bytes_of(generation)});
    const std::array<uint32_t, 3> nonce{7, 1, static_cast<uint32_t>(generation << 4)};
    gcry_cipher_hd_t cipher = nullptr;
    gcry_cipher_open(&cipher, GCRY_CIPHER_AES128, GCRY_CIPHER_MODE_OCB, 0);
    int tag_size = sizeof seal.tag;
    gcry_cipher_ctl(cipher, GCRYCTL_SET_TAGLEN, &tag_size, sizeof tag_size);
    gcry_cipher_setkey(cipher, key.data(), sizeof(SealKey));
    gcry_cipher_setiv(cipher, &nonce, sizeof nonce);
    gcry_cipher_final(cipher);
    gcry_cipher_decrypt(cipher, sealed.data(), sealed.size(), nullptr, 0);
    gcry_cipher_close(cipher);
    ASSERT_EQ(sealed, plain_);
  }
}

TEST_F(Sealing, RejectsAnyFlippedByte) {
  for (std::byte& byte : sealed_) {
    byte ^= std::byte{1};
    ASSERT_FALSE(sealer_.unseal(kPage, seal_, sealed_.data(), result_.data()));
    byte ^= std::byte{1};
  }
  EXPECT_TRUE(sealer_.unseal(kPage, seal_, sealed_.data(), result_.data()));
}

TEST_F(Sealing, RejectsAnEarlierWriteOfTheSameBytes) {
  const Seal later = sealer_.seal(kPage, plain_.data(), result_.data());
  EXPECT_NE(result_, sealed_);
  EXPECT_FALSE(sealer_.unseal(kPage, later, sealed_.data(), result_.data()));
}

TEST_F(Sealing, RejectsAnotherPageOrVolume) {
  EXPECT_FALSE(sealer_.unseal(PageNumber{8}, seal_, sealed_.data(), result_.data()));
  Sealer other(SealKey{std::byte{2}}, kPageSize);
  EXPECT_FALSE(other.unseal(kPage, seal_, sealed_.data(), result_.data()));
}

TEST(FrameSigner, DependsOnKeyPositionHeaderAndBody) {
  const auto first = [](std::byte key, char header, char body) {
    return FrameSigner(Digest{key}).sign_next(bytes_of(header), bytes_of(body));
  };
  FrameSigner signer(Digest{});
  const auto signature = signer.sign_next(bytes_of('h'), bytes_of('b'));
  EXPECT_EQ(signature, first({}, 'h', 'b'));
  EXPECT_NE(signature, signer.sign_next(bytes_of('h'), bytes_of('b')));
  EXPECT_NE(signature, first(std::byte{1}, 'h', 'b'));
  EXPECT_NE(signature, first({}, 'x', 'b'));
  EXPECT_NE(signature, first({}, 'h', 'x'));
}

}  // namespace
}  // namespace spillway
