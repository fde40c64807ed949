#pragma once

// The bodies of the frames by which donors copy slabs to each other; see docs/wire-format.md.

#include <array>
#include <vector>

#include "protocol/charter.h"
#include "protocol/payload_tagger.h"
#include "protocol/volume_key.h"

namespace spillway {

// Donors serve these in this order. Only the last is held to their `repair_rate`.
enum class Need : uint8_t {
  kLastCopy,   // One copy is left.
  kSecondYes,  // A holder that must leave is waiting for it.
  kSpareCopy,  // Two are left.
};

// The body of a kFetch, followed by the charter.
struct FetchOrder {
  HostIndex source;
  HostIndex witness = kNoHost;  // Without one, all of the copy is in doubt.
  Need need = Need::kSpareCopy;
  // From a peer:
  HostIndex sender = kNoHost;
  HostIndex heir = kNoHost;
  uint8_t silent_seconds = 0;  // How much of the volume's lease is used up.
};

// The parts of a copy for which no second holder has vouched. A slab has 256 equal parts.
struct Doubts {
  std::array<uint64_t, 4> parts{};

  static Doubts everything() { return {{UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX}}; }
  bool any() const { return parts != Doubts().parts; }
  // Adds every part that the extent touches.
  void add(Extent extent, uint64_t slab_size);
  bool touch(Extent extent, uint64_t slab_size) const;
};

// The body of a kMark.
enum class Mark : uint8_t {
  kChecked,  // The volume has found every live page in the doubtful parts right.
  kBad,      // It has spoilt a page, so no other holder may count on it or copy it.
  kLeave,    // It is not needed. It goes if two racks promise to stay within 10 s.
};

// How a peer names a slab, whose id is in the header, and itself. The body of each request of a
// peer about a slab begins with this.
struct PeerClaim {
  Token token;  // The volume's, at the host that is asked.
  PublicKey volume;
  StripeId stripe;
  CharterHost sender;  // It must be in that host's charter too.
};

// The body of the reply to a kBeginCopy, a kPull or a kVouch.
struct CopyState {
  uint32_t end;         // All beyond this is zero.
  uint32_t is_trusted;  // 1 if the volume wrote or checked it, or two such holders agreed on it.
  PayloadTagger::Tag checksum{};  // For a kVouch.
};

// The body of a kPull or a kVouch.
struct PieceRequest {
  PeerClaim claim;
  Extent extent;
  uint64_t need;  // A Need.
  Digest key{};   // For a kVouch. The source never learns it.
};
// No piece is larger, and each but a slab's last begins and ends at a multiple of this.
constexpr uint32_t kPieceSize = 64 * kKiB;

// The body of a kAsk.
struct Question {
  PeerClaim claim;
  uint64_t ticket;
};

// How good a source a holder would make, from worst to best.
enum class Fitness : uint32_t { kNone, kDoubtful, kParked, kLeaving, kStaying };

// The body of its reply. It is a hint: only the outcome is a promise.
struct HolderHints {
  HostMask holders = 0;  // The others that it knows of.
  Fitness fitness = Fitness::kNone;
};

// The body of a kWhose.
struct WhoseQuestion {
  PublicKey volume;
  VolumeId id;
  Address holder;            // As the volume dials it.
  uint8_t lacks_report = 0;  // 1 if no witness has told the asker of the volume's death.
  std::array<std::byte, 5> unused{};
};

// The body of its reply.
struct WhoseAnswer {
  enum class Verdict : uint32_t { kUnknown, kWillCall, kReleased };

  Verdict verdict = Verdict::kUnknown;
  SignedRelease release{};  // With kReleased.
};

static_assert(sizeof(FetchOrder) + kLargestCharter <= kMaxRequestBodySize);

}  // namespace spillway
