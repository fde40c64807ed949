#include "protocol/handshake.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr std::array<char, 8> kMagic = {'s', 'p', 'i', 'l', 'l', 'w', 'a', 'y'};

// A donor's nonce. Version 5 takes a challenge of no other size, so the range has to fit in there.
// A donor of that version draws the mark in one call of 2^32, which then fails and is made again.
struct MarkedNonce {
  static constexpr std::array<char, 4> kMark = {'u', 'p', 't', 'o'};

  std::array<std::byte, 10> random;
  std::array<char, 4> mark;
  uint16_t newest_version;
};

// The root of all that is derived for one connection. Each side's nonce makes it fresh for them.
Digest connection_secret(const std::string& secret, const Challenge& challenge,
                         const Nonce& nonce) {
  return derive(std::as_bytes(std::span(secret)), "connection",
                {bytes_of(challenge), bytes_of(nonce)});
}

Proof prove(const Digest& key, const Claim& claim) {
  return decode<Proof>(Bytes(derive(key, "proof", {bytes_of(claim)})).first(sizeof(Proof))).value();
}

Digest session_secret(const Digest& root, const Digest& exchanged) {
  return derive(root, "session", {exchanged});
}

Digest borrower_key(const Digest& session) {
  return derive(session, "borrower", {});
}

Digest donor_key(const Digest& session) {
  return derive(session, "donor", {});
}

bool has_tags(Role role) {
  return role == Role::kOwner || role == Role::kPeer;
}

bool is_spoken(uint32_t version) {
  return version >= kOldestProtocolVersion && version <= kProtocolVersion;
}

}  // namespace

Token token_for(Bytes credential, const Address& donor) {
  return derive(credential, "token", {bytes_of(donor)});
}

uint64_t mark_of(const Address& address) {
  uint64_t hash = 0xcbf29ce484222325;  // FNV-1a.
  for (const std::byte byte : bytes_of(address)) {
    hash = (hash ^ std::to_integer<uint64_t>(byte)) * 0x100000001b3;
  }
  return hash;
}

VolumeId volume_id_for(Bytes credential) {
  return decode<VolumeId>(Bytes(derive(credential, "id", {})).first(sizeof(VolumeId))).value();
}

Challenge new_challenge(const KeyPair& donor, Random& random) {
  auto nonce = random.draw<MarkedNonce>();
  nonce.mark = MarkedNonce::kMark;
  nonce.newest_version = kProtocolVersion;
  return {{kMagic, kOldestProtocolVersion}, std::bit_cast<Nonce>(nonce), donor.public_key};
}

uint32_t choose_version(const Challenge& first) {
  const auto nonce = std::bit_cast<MarkedNonce>(first.nonce);
  const uint32_t newest = nonce.mark == MarkedNonce::kMark ? nonce.newest_version : 0;
  return std::clamp(newest, first.preamble.version, kProtocolVersion);
}

Hello request_for_approved_suite() {
  return {.claim = {.role = {}, .name = Name::from("approved suite")}};
}

bool needs_approved_suite(const Challenge& first) {
  return is_in_fips_mode() || first.donor_key == Digest{};
}

Challenge bind_challenges(const Challenge& first, Challenge second) {
  const Digest both = derive(bytes_of(first), "second challenge", {second.nonce});
  second.nonce = decode<Nonce>(Bytes(both).first(sizeof(Nonce))).value();
  return second;
}

Status check_preamble(const Preamble& preamble) {
  if (preamble.magic != kMagic) {
    return failure("it is not a Spillway donor");
  }
  if (!is_spoken(preamble.version)) {
    return failure(
        "it speaks version {} of the protocol and this host version {}: upgrade the older",
        preamble.version, kProtocolVersion);
  }
  return {};
}

Result<Answer> answer_challenge(const Challenge& challenge, const std::string& secret,
                                const Claim& claim, Random& random, Suite suite) {
  TRY(check_preamble(challenge.preamble));
  const KeyPair token(claim.token, suite);
  const std::optional<Digest> exchanged = token.agree(challenge.donor_key);
  if (!exchanged) {
    return failure("it sent a key that is not one");
  }
  Claim sent = claim;
  sent.token = token.public_key;
  const auto nonce = random.draw<Nonce>();
  const Digest root = connection_secret(secret, challenge, nonce);
  const Digest session = session_secret(root, *exchanged);
  return Answer{{nonce, sent, prove(root, sent), prove(session, sent)},
                {borrower_key(session), donor_key(session), has_tags(claim.role), suite}};
}

Result<Admission> check_hello(const KeyPair& donor, const Challenge& challenge, const Hello& hello,
                              const ClusterSecrets& secrets) {
  const Claim& claim = hello.claim;
  for (const std::string& secret : secrets) {
    const Digest root = connection_secret(secret, challenge, hello.nonce);
    if (!same_secret(hello.proof_of_secret, prove(root, claim))) {
      continue;
    }
    if (!is_spoken(claim.version())) {
      return failure("it chose version {} of the protocol, which was not offered", claim.version());
    }
    const std::optional<Digest> exchanged = donor.agree(claim.token);
    const Digest session = session_secret(root, exchanged.value_or(Digest{}));
    if (!exchanged || !same_secret(hello.proof_of_token, prove(session, claim))) {
      return failure("it does not have the token that it claims");
    }
    return Admission{claim,
                     {donor_key(session), borrower_key(session), has_tags(claim.role), donor.suite},
                     secret};
  }
  return failure("it does not know the cluster secret");
}

std::string fingerprint_of(const std::string& secret) {
  const Digest digest = derive(std::as_bytes(std::span(secret)), "fingerprint", {});
  return fmt::format("{:02x}{:02x}", static_cast<int>(digest[0]), static_cast<int>(digest[1]));
}

}  // namespace spillway
