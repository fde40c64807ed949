#include "protocol/handshake.h"

#include <functional>

namespace spillway {
namespace {

constexpr std::array<char, 8> kMagic = {'s', 'p', 'i', 'l', 'l', 'w', 'a', 'y'};

// The root of all that is derived for one connection. Each side's nonce makes it fresh for them.
Digest connection_secret(const std::string& secret, const auto& challenge, const Nonce& nonce) {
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
  return {{kMagic, kProtocolVersion}, random.draw<Nonce>(), donor.public_key};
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
  if (preamble.version != kProtocolVersion) {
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
                {borrower_key(session), donor_key(session), claim.role == Role::kOwner, suite}};
}

bool is_release_to_version_4(const Preamble& preamble, const Claim& claim) {
  return preamble.magic == kMagic && preamble.version == 4 && claim.role == Role::kOwner &&
         claim.epoch == kLastEpoch;
}

Answer answer_version_4(const Version4Challenge& challenge, const std::string& secret,
                        const Claim& claim, Random& random) {
  const auto nonce = random.draw<Nonce>();
  const Digest root = connection_secret(secret, challenge, nonce);
  Claim masked = claim;
  std::ranges::transform(claim.token, derive(root, "mask", {}), masked.token.begin(),
                         std::bit_xor());
  // Its one proof took the room of these two.
  const auto proof = std::bit_cast<std::array<Proof, 2>>(derive(root, "proof", {bytes_of(masked)}));
  return {{nonce, masked, proof[0], proof[1]}, {borrower_key(root), donor_key(root), false}};
}

Result<Admission> check_hello(const KeyPair& donor, const Challenge& challenge, const Hello& hello,
                              const ClusterSecrets& secrets) {
  const Claim& claim = hello.claim;
  for (const std::string& secret : secrets) {
    const Digest root = connection_secret(secret, challenge, hello.nonce);
    if (!same_secret(hello.proof_of_secret, prove(root, claim))) {
      continue;
    }
    const std::optional<Digest> exchanged = donor.agree(claim.token);
    const Digest session = session_secret(root, exchanged.value_or(Digest{}));
    if (!exchanged || !same_secret(hello.proof_of_token, prove(session, claim))) {
      return failure("it does not have the token that it claims");
    }
    return Admission{
        claim,
        {donor_key(session), borrower_key(session), claim.role == Role::kOwner, donor.suite},
        secret};
  }
  return failure("it does not know the cluster secret");
}

std::string fingerprint_of(const std::string& secret) {
  const Digest digest = derive(std::as_bytes(std::span(secret)), "fingerprint", {});
  return fmt::format("{:02x}{:02x}", static_cast<int>(digest[0]), static_cast<int>(digest[1]));
}

}  // namespace spillway
