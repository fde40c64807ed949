#pragma once

// What a volume tells donors about one stripe: which hosts hold it or may come to, and under which
// token and slab id. Donors copy a slab to no other host. See docs/wire-format.md.

#include <optional>
#include <vector>

#include "protocol/handshake.h"

namespace spillway {

// Chosen by the volume, which never uses one twice.
enum class StripeId : uint64_t {};

// A place in a charter's list of hosts.
using HostIndex = uint8_t;
constexpr HostIndex kNoHost = UINT8_MAX;
// Bit i stands for the i-th of them.
using HostMask = uint32_t;
constexpr size_t kMaxCharterHosts = 8 * sizeof(HostMask);

struct CharterHost {
  Token token;      // Its public half: see public_token_for().
  SlabId slab;      // What the stripe's slab is, or will be, called there.
  Address address;  // As the volume dials it.
  uint8_t seat;     // Which of the stripe's copies. The first host of a seat is its first holder.
  uint8_t rack;     // Equal for hosts that fail together.

  bool operator==(const CharterHost&) const = default;
};

enum class Custody : uint16_t {
  // Only the volume orders copies, and writes nothing to the stripe meanwhile. Nothing is sealed.
  kBorrower,
  // Holders may order copies too, and drop theirs by agreement. Whichever slab takes part in either
  // is sealed for good.
  kHolders,
};

struct Charter {
  struct Terms {
    Name names;  // As in the volume's Hello, with its key.
    StripeId stripe;
    uint32_t slab_size;
    Address agent;  // Of the volume's host, for kWhose. Its port is zero if there is none.
    Custody custody;
  };

  Terms terms{};
  std::vector<CharterHost> hosts;
  // Needed only with Custody::kHolders. The owner's own connection vouches for any other charter.
  Signature signature{};

  // None unless it is well formed. The signature is not checked.
  static std::optional<Charter> from(Bytes bytes);
  std::vector<std::byte> to_bytes() const;

  void sign(const SigningKey& key);
  bool is_genuine() const;

  PublicKey volume() const { return terms.names.key_part(); }
  bool is_for_same_stripe(const Charter& other) const;
  // kNoHost if it names none such.
  HostIndex find(const Token& token, SlabId slab) const;
  bool names(const CharterHost& host) const;
};

constexpr size_t kLargestCharter =
    sizeof(Charter::Terms) + kMaxCharterHosts * sizeof(CharterHost) + sizeof(Signature);

// What the donor at that address knows the volume by. It takes a third of a millisecond.
Token public_token_for(Bytes credential, const Address& donor);

}  // namespace spillway
