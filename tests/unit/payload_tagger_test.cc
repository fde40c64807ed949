#include "protocol/payload_tagger.h"

#include <gcrypt.h>
#include <gtest/gtest.h>

#include <random>

#include "protocol/channel.h"

namespace spillway {
namespace {

// As released peers compute it.
PayloadTagger::Tag tag_by_libgcrypt(const Digest& key, uint64_t number, Bytes payload) {
  const Digest own_key = derive(key, "payload", {});
  const std::array<uint64_t, 2> nonce{number};
  PayloadTagger::Tag tag{};
  size_t size = tag.size();
  gcry_mac_hd_t mac = nullptr;
  CHECK(gcry_mac_open(&mac, GCRY_MAC_POLY1305_AES, 0, nullptr) == 0 &&
        gcry_mac_setkey(mac, own_key.data(), own_key.size()) == 0 &&
        gcry_mac_setiv(mac, &nonce, sizeof nonce) == 0 &&
        gcry_mac_write(mac, payload.data(), payload.size()) == 0 &&
        gcry_mac_read(mac, tag.data(), &size) == 0);
  gcry_mac_close(mac);
  return tag;
}

TEST(PayloadTagger, AgreesWithAnotherPoly1305AesHoweverThePayloadIsSplit) {
  std::mt19937 random(1);
  std::vector<std::byte> data(kMaxPayloadSize);
  std::ranges::generate(data, [&] { return static_cast<std::byte>(random()); });
  const Digest key = derive(data, "test", {});
  const auto tagger = PayloadTagger::create(key, Suite::kStandard);
  for (uint64_t number = 0; number < 300; ++number) {
    const Bytes payload = Bytes(data).first(1 + random() % (data.size() >> number % 16));
    const size_t split = random() % payload.size();
    const std::array parts{to_iovec(payload.first(split)), to_iovec(payload.subspan(split))};
    ASSERT_EQ(tagger->tag(number, parts), tag_by_libgcrypt(key, number, payload)) << number;
  }
}

}  // namespace
}  // namespace spillway
