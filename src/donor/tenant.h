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
  // What a witness has said of its death. Any word from the owner refutes that.
  enum class Rumour : uint8_t { kNone, kDead, kRefuted };

  Token token{};
  std::string name;
  std::string host;  // Escaped.
  VolumeId volume_id{};
  PublicKey key{};  // As named by whoever had the token. A borrower of version 5 names none.
  std::map<SlabId, Slab> slabs;
  Owner* owner = nullptr;  // None while the volume is not connected.
  uint32_t epoch = 0;
  size_t sessions = 0;  // And fetches. It is not forgotten while there are any.
  Duration silence{};   // How long since the owner last spoke, not counting the donor's own pauses.
  bool expired = false;
  Duration next_whose_at{};  // Of that silence.
  Rumour rumour = Rumour::kNone;
  uint32_t report_id = 0;          // Of the last witness.
  bool is_death_attested = false;  // That witness was its own host, after a reboot.

  Origin origin{};
  Address agent;         // Of its host, as a charter has named it. Its port is zero if none has.
  Duration need_left{};  // For this long it counts as in need of room.
  bool at_share = false;

  void learn_key(const Name& names) {
    key = names.key_part() != PublicKey{} ? names.key_part() : key;
  }
  // Where to call its agent, which may listen on all its host's addresses.
  Address agent_to_call() const { return {agent.is_wildcard() ? origin : agent.ip, agent.port}; }
  void hear_owner() {
    silence = next_whose_at = {};
    is_death_attested = false;
    rumour = rumour == Rumour::kNone ? rumour : Rumour::kRefuted;
  }
  // Its host has come back without it, and its slabs are all on disk. It is no longer listed as a
  // borrower, but they stay until an operator forgets it: that host may be a copy of a paused one.
  bool is_retained() const { return is_death_attested && expired && slabs_in_memory() == 0; }
  bool holds_slabs() const { return !slabs.empty() && !is_retained(); }
  // No drain waits for it. Its slabs are kept as any silent volume's are: the witness may be wrong.
  bool is_abandoned() const { return expired && rumour == Rumour::kDead && !is_retained(); }
  Slab* find(SlabId id) {
    const auto found = slabs.find(id);
    return found == slabs.end() ? nullptr : &found->second;
  }
  uint64_t held_bytes() const {
    uint64_t bytes = 0;
    for (const auto& [id, slab] : slabs) {
      bytes += slab.size;
    }
    return bytes;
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
