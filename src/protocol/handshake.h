#pragma once

// The two greetings that open a connection. The donor sends a Challenge; the borrower's Hello
// proves that it knows the cluster secret and its token; and the donor's first signed frame proves
// that it knows the secret too. The keys of a connection come from an exchange, so that the secret
// and a view of the traffic do not give them away.

#include <array>
#include <string>

#include "env/address.h"
#include "env/random.h"
#include "protocol/cluster.h"
#include "protocol/crypto.h"
#include "protocol/messages.h"

namespace spillway {

// Raise it with any change to what is sent, here or in messages.h, and go on speaking the one
// before: hosts are upgraded one at a time. A connection has the newest that both ends speak.
constexpr uint32_t kProtocolVersion = 7;
constexpr uint32_t kOldestProtocolVersion = 5;

using Nonce = std::array<std::byte, 16>;

// The right to one volume's slabs at one donor. It is a private key, and is never sent: the donor
// knows the volume by its public half.
using Token = Digest;
Token token_for(Bytes credential, const Address& donor);

// What a welcome says, in its header, of the address at which the donor took the call.
uint64_t mark_of(const Address& address);

VolumeId volume_id_for(Bytes credential);

enum class Role : uint16_t {
  kOwner = 1,  // Holds the lease. A volume has at most one such session with a donor.
  kReader,     // May only read.
  kWitness,    // Its farewell reports that the owner has died, which the owner may refute.
  kPeer,       // Another donor. Its token is the key in its own challenges.
};

// That of a release message. It fences whatever the dead volume still had on the wire.
constexpr uint32_t kLastEpoch = UINT32_MAX;

// Who the borrower says it is.
struct Claim {
  Token token;  // In a Hello or an Admission, only its public half.
  // An owner's session ends any whose epoch is no higher, and so fences that one's late writes.
  uint32_t epoch = 0;
  Role role = Role::kOwner;
  // The version that it has chosen, which Call fills in. Version 5 leaves it zero.
  uint16_t version_field = 0;
  Name name;  // See Name::of_volume().

  uint32_t version() const { return version_field == 0 ? 5 : version_field; }
  void set_version(uint32_t chosen) { version_field = chosen == 5 ? 0 : chosen; }
};

// The same in every version, so that a mismatch can be told from noise.
struct Preamble {
  std::array<char, 8> magic;
  uint32_t version;  // The oldest that the donor speaks.
};
Status check_preamble(const Preamble& preamble);

struct Challenge {
  Preamble preamble;
  Nonce nonce;  // Its end names the newest version that the donor speaks, if that is above 5.
  Digest donor_key;
};
// For a challenge whose preamble has passed. The proofs cover the challenge and the claim, so the
// handshake fails if anybody on the way alters what is offered or what is chosen.
uint32_t choose_version(const Challenge& first);

using Proof = std::array<std::byte, 16>;

struct Hello {
  Nonce nonce;
  Claim claim;
  Proof proof_of_secret;  // Apart, so that a stranger costs the donor no key exchange.
  Proof proof_of_token;
};

struct SessionKeys {
  Digest sending;
  Digest receiving;
  // A reader's payloads have no tags: it only takes pages that pass their seals, and blames nobody.
  bool tag_payloads;
  Suite suite = Suite::kStandard;
};

Challenge new_challenge(const KeyPair& donor, Random& random);

// If either host is in FIPS mode, the borrower sends this in place of its Hello. The donor then
// sends a second Challenge, and the handshake starts again in the approved suite.
Hello request_for_approved_suite();
bool needs_approved_suite(const Challenge& first);
// What both then take for the challenge, so that nobody can bring this about by altering the first.
Challenge bind_challenges(const Challenge& first, Challenge second);

struct Answer {
  Hello hello;
  SessionKeys keys;
};
Result<Answer> answer_challenge(const Challenge& challenge, const std::string& secret,
                                const Claim& claim, Random& random, Suite suite = Suite::kStandard);

struct Admission {
  Claim claim;
  SessionKeys keys;
  std::string secret;  // The one that the borrower proved.
};
Result<Admission> check_hello(const KeyPair& donor, const Challenge& challenge, const Hello& hello,
                              const ClusterSecrets& secrets);

// Lets people compare hosts' secrets. It has only 16 bits, so it can't confirm a guess.
std::string fingerprint_of(const std::string& secret);

}  // namespace spillway
