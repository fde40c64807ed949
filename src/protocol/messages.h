#pragma once

// What borrowers and donors say to each other after the handshake; see docs/wire-format.md.

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "env/address.h"
#include "env/disk.h"
#include "protocol/host_key.h"

namespace spillway {

static_assert(std::endian::native == std::endian::little, "structures are sent as they lie");

// Chosen by the volume, which repeats none within 2^32. It means nothing to any other volume.
enum class SlabId : uint32_t {};

// Tells a volume from all others, and gives no right to anything. Zero if it is not known.
enum class VolumeId : uint64_t {};

enum class Kind : uint8_t {
  // Requests, each of which gets one kReply.
  kPing = 1,  // Renews the lease. The reply has a Load.
  kLease,     // Has LeaseTerms. The reply has a Load.
  kRelease,
  kKeep,      // Answers a recall: the slab holds pages, so park it.
  kWrite,     // Has Extents, and their bytes as payload.
  kRead,      // Has Extents. The reply's payload is their bytes.
  kFarewell,  // Releases every slab.
  kUnpark,    // Brings a parked slab back to memory. The reply has a Load.
  // From a witness, and not about its own token. Each reply has VolumeReports.
  kListVolumes,   // Has a Name::of_volume(). Lists the volumes of that host.
  kRelayRelease,  // Has a SignedRelease. Lists what it has released. kNoRoom means: ask again.
  // From version 7 on; see peer_messages.h. From an owner:
  kCharter,  // Has a Charter, which replaces the slab's last.
  kFetch,    // Or from a peer. Has a FetchOrder and a Charter. The reply comes late, with Doubts.
  kMark,     // Has a Mark.
  // From a peer:
  kBeginCopy,  // Has a PeerClaim. The reply has a CopyState, as have the next two's.
  kPull,       // Has a PieceRequest. The reply's payload is its bytes.
  kVouch,      // Has a PieceRequest.
  kAsk,        // Has a Question. The reply has HolderHints, and kOk means yes.
  kWhose,      // Has a WhoseQuestion. The reply has a WhoseAnswer.

  // From the donor.
  kWelcome = 64,  // The first frame. Has a Welcome, a HostProof and a SlabReport for each slab.
  kNotice,        // Has a SlabReport.
  kReply,
};

enum class Outcome : uint8_t {
  kOk,
  kNoRoom,
  kOutdated,  // The donor has lent more than LeaseTerms::max_lent.
  kNoSuchSlab,
  kReadOnly,
  kDiskError,
  kGarbled,     // The payload changed on its way. Whatever it was to overwrite is spoilt.
  kUnanswered,  // Never sent: the connection ended first, so the request may or may not be done.
};

// What has become of a slab on its donor.
enum class Standing : uint16_t {
  kLent,
  kLeaving,   // Move its pages away, in your own time.
  kRecalled,  // Release it or say that it holds pages. It may go at any moment.
  kParked,    // On the donor's disk, readable only.
  kTorn,      // The same, but it may lack some of its latest writes.
  kGone,
};

struct Header {
  Kind kind{};
  Outcome outcome = Outcome::kOk;
  uint16_t flags = 0;
  uint32_t request = 0;  // A reply repeats its request's.
  SlabId slab{};
  uint32_t body_size = 0;     // The body is signed along with the header.
  uint32_t payload_size = 0;  // On an owner's connection, the body ends with its tag.
};

inline Header reply_to(const Header& request, Outcome outcome) {
  return {
      .kind = Kind::kReply, .outcome = outcome, .request = request.request, .slab = request.slab};
}

constexpr uint16_t kFlagDemand = 1;      // A program is waiting for this read.
constexpr uint16_t kFlagNeed = 2;        // This ping is from a volume that finds too little room.
constexpr uint16_t kFlagRepair = 4;      // This write, ping or lease is for restoring protection.
constexpr uint16_t kFlagSlowDisk = 8;    // On a notice: page-outs would do better elsewhere.
constexpr uint16_t kFlagThreaded = 16;   // On a demand: the program has other threads at work.
constexpr uint16_t kFlagSpare = 32;      // On a keep: its pages have enough other copies.
constexpr uint16_t kFlagAskAgain = 64;   // On a farewell's reply: a restart could undo it.
constexpr uint16_t kFlagAttested = 128;  // On a witness's farewell: see Death::kAttested.
// 256, 512 and 1024 are taken: see version_5.h. So is 16384: see docs/wire-format.md.

// On a read: the volume checks the pages' seals, and asks again without this flag before it blames
// anybody. On the reply: the payload has no tag. A donor that does not know the flag sends one.
constexpr uint16_t kFlagUntagged = 2048;

// On a kListVolumes: list the Addresses of those volumes' agents instead. A donor that does so
// replies with the second flag. One that does not know the first repeats it, and lists the volumes.
constexpr uint16_t kFlagWantsAgents = 4096;
constexpr uint16_t kFlagListsAgents = 8192;

// On a ping: let the room be no more than the donor's disk could park. A volume has no need of it,
// since it asks for a lease, and a donor that has to refuse one says why in its log.
constexpr uint16_t kFlagCountsDisk = 32768;

constexpr size_t kMaxExtents = 64;
constexpr size_t kMaxPayloadSize = kMaxExtents * kPageSize;
constexpr size_t kMaxSlabsPerTenant = 65536;

// Text in a field of fixed size, cut short if need be.
struct Name {
  std::array<char, 128> text{};

  static Name from(std::string_view source);
  // A volume's name, its host's and its id, by which whoever watches the donors finds it. The host
  // gets up to half of the room; a longer one ends in a hash of the whole. The volume's key, if
  // given, takes its room from the volume's name, where version 5 does not look for anything.
  static Name of_volume(std::string_view volume, std::string_view host, VolumeId id = {},
                        const PublicKey& key = {});
  Name host_part() const;
  VolumeId id_part() const;
  PublicKey key_part() const;
  // Anything that could upset a terminal or a log becomes '?'.
  std::string printable() const;
  // As harmless, but different names stay different. Hosts and racks are told apart by this.
  std::string escaped() const;
};

struct Welcome {
  Name host;
  Name rack;  // The zone follows its zero byte, where those who know of no zones do not look.

  static Welcome from(const Site& site);
  // With escaped names.
  Site site() const;
};

struct SlabReport {
  SlabId slab;
  Standing standing;
  uint16_t traits = 0;  // From version 7 on.
};

constexpr uint16_t kTraitSealed = 1;     // It takes no write ever again.
constexpr uint16_t kTraitFilling = 2;    // It is being fetched, and is no copy yet.
constexpr uint16_t kTraitDoubtful = 4;   // It was fetched, and has Doubts.
constexpr uint16_t kTraitChartered = 8;  // It has a charter.

struct VolumeReport {
  VolumeId volume;
  uint64_t bytes;      // Of its slabs, in memory or on disk.
  uint64_t is_silent;  // 1 if its lease has run out.
};

constexpr uint64_t kFullStrain = 100;

struct Load {
  uint64_t slab_size;
  uint64_t offer;
  uint64_t lent;
  uint64_t room;    // What the donor would grant this volume now.
  uint64_t strain;  // From 0 to kFullStrain: how near its disk is to holding up writes.
};

struct LeaseTerms {
  uint64_t slab_size;
  uint64_t max_lent = UINT64_MAX;  // So that a choice made on a stale Load can be made again.
};

constexpr size_t kMaxRequestBodySize = 2048;
constexpr size_t kMaxWelcomeSize =
    sizeof(Welcome) + sizeof(HostProof) + kMaxSlabsPerTenant * sizeof(SlabReport);

template <Plain T>
std::optional<T> decode(Bytes bytes) {
  if (bytes.size() != sizeof(T)) {
    return std::nullopt;
  }
  T value;
  std::memcpy(&value, bytes.data(), sizeof(T));
  return value;
}

// False unless `bytes` is a whole number of T.
template <Plain T>
bool decode_list(Bytes bytes, std::vector<T>& list) {
  if (bytes.size() % sizeof(T) != 0) {
    return false;
  }
  list.resize(bytes.size() / sizeof(T));
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(list)).begin());
  return true;
}

inline std::vector<std::byte> concatenate(std::initializer_list<Bytes> parts) {
  size_t size = 0;
  for (const Bytes part : parts) {
    size += part.size();
  }
  std::vector<std::byte> whole(size);
  auto next = whole.begin();
  for (const Bytes part : parts) {
    next = std::ranges::copy(part, next).out;
  }
  return whole;
}

// Adds a run to the list, as part of the last extent if it follows on from it.
inline void append_extent(std::vector<Extent>& extents, Extent next) {
  if (!extents.empty() && extents.back().end() == next.offset) {
    extents.back().size += next.size;
  } else {
    extents.push_back(next);
  }
}

}  // namespace spillway
