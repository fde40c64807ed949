#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "donor/slab.h"
#include "env/address.h"
#include "protocol/handshake.h"

namespace spillway {

// The IP address that a borrower calls from. Anyone who knows the cluster secret can invent volumes
// and names without end, so this is what a limit has to be tied to.
using Origin = decltype(Address::ip);

// How the ledger reaches a volume.
class Owner {
 public:
  virtual void notify(SlabReport report) = 0;

 protected:
  ~Owner() = default;
};

// A volume, as a donor knows it.
struct Tenant {
  // A volume that has been silent for longer has most likely died with its host.
  static constexpr Duration kLongestLikelyPause = 1h;

  // What a witness has said of its death. Any word from the owner refutes that.
  enum class Rumour : uint8_t { kNone, kDead, kRefuted };

  Token token{};
  std::string name;
  std::string host;  // Escaped.
  VolumeId volume_id{};
  std::map<SlabId, Slab> slabs;
  Owner* owner = nullptr;  // None while the volume is not connected.
  uint32_t epoch = 0;
  size_t sessions = 0;
  Duration silence{};  // How long since the owner last spoke, not counting the donor's own pauses.
  bool expired = false;
  bool is_losing_slabs = false;
  Rumour rumour = Rumour::kNone;
  uint32_t report_id = 0;  // Of the last witness.
  // How long ago its own host attested its death. Counted like silence.
  std::optional<Duration> attested_for;
  // See Ledger::free_all().
  bool is_freed = false;

  Origin origin{};
  Duration need_left{};  // For this long it counts as in need of room.
  bool at_share = false;

  void hear_owner() {
    silence = {};
    attested_for.reset();
    is_freed = false;
    rumour = rumour == Rumour::kNone ? rumour : Rumour::kRefuted;
  }
  bool holds_slabs() const { return !slabs.empty() && !is_freed; }
  // No drain waits for it. Its slabs are kept as any silent volume's are: the witness may be wrong.
  bool is_abandoned() const { return expired && rumour == Rumour::kDead && !is_freed; }
  bool is_presumed_dead() const { return silence > kLongestLikelyPause; }
  Slab* find(SlabId id) {
    const auto found = slabs.find(id);
    return found == slabs.end() ? nullptr : &found->second;
  }
  uint64_t parked_bytes() const {
    uint64_t bytes = 0;
    for (const auto& [id, slab] : slabs) {
      bytes += slab.memory ? 0 : slab.size;
    }
    return bytes;
  }
  size_t slabs_in_memory() const {
    return std::ranges::count_if(slabs, [](const auto& entry) { return !!entry.second.memory; });
  }
};

}  // namespace spillway
