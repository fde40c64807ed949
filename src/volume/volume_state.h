#pragma once

#include <map>
#include <memory>
#include <vector>

#include "env/environment.h"
#include "protocol/messages.h"
#include "volume/options.h"
#include "volume/stripe_record.h"

namespace spillway {

// Who has lent a slab. An address does not say, since another host may come to have it.
struct Lender {
  std::string host;
  PublicKey key{};  // Zero if it has proved none.

  bool may_be(const Lender& other) const {
    return host == other.host &&
           (key == other.key || key == PublicKey{} || other.key == PublicKey{});
  }
  auto operator<=>(const Lender&) const = default;
};

// What a volume remembers of a donor that it has asked for a lease.
struct DonorRecord {
  Site site;
  Suite suite = Suite::kStandard;
  bool is_former = false;  // It has confirmed every release.
  PublicKey host_key{};
  // The slabs that other hosts have lent at the same address. All the rest are this donor's.
  std::map<SlabId, Lender> displaced;
};

// All of a volume that outlasts its process, if the environment has a StateStore. The volume works
// on these very bytes, so nothing is ever flushed: see docs/state-format.md. Destroying this keeps
// the files.
class VolumeState {
 public:
  // What is settled when a volume is made.
  struct Constants {
    VolumeCredential credential;
    SealKey seal_key;
    uint64_t slab_size;
    uint64_t page_size;
    Protection protection;
  };
  // Each is raised before the new value is used.
  struct Counters {
    CheckedNumber write_blocks_taken{0};
    CheckedNumber epoch{0};
    CheckedNumber last_slab_id{0};
  };
  // What an earlier process has left. Each member's donor is among the donors.
  struct Remains {
    std::map<Address, DonorRecord> donors;
    HostZones zones;
    std::vector<StripeRecord> stripes;  // In the order of their indexes.
  };

  // Opens the volume that the store holds, or makes one as `options` say if the store is empty.
  // Fails, and changes nothing, if what it holds is damaged, old or of an unknown version.
  static Result<VolumeState> open(const Environment& env, const VolumeOptions& options);

  const Constants& constants() const { return constants_; }
  Counters& counters() const { return changing_->counters; }
  // One that counts in the witness too.
  Sealer new_sealer() const;
  // In the witness first, or a kill could leave files that pass for newer than it.
  void raise_epoch();
  // None for a new volume, and after the first call.
  std::optional<Remains> take_remains() { return std::exchange(remains_, std::nullopt); }

  // These fail only for want of memory or descriptors, or if the store has been deleted.
  Result<StripeRecord> add_stripe(const StripeDescription& stripe);
  // With other members, and the same cells. The old record must not be changed afterwards.
  Result<StripeRecord> rewrite_stripe(const StripeRecord& old, const StripeDescription& stripe);
  Status save_donor(const Address& address, const DonorRecord& donor);
  Status save_zones(const HostZones& zones);

  void remove_stripe(const StripeDescription& stripe);
  void remove_donor(const Address& address);
  // Removes every file. The counters can still be used.
  void erase();

 private:
  struct Changing {
    Counters counters;
    SetChecksum stripes;  // Of their indexes, so that a missing file is noticed.
  };

  // Over all stripes' files.
  struct Sums {
    uint64_t cells = 0;
    uint64_t donors_slabs = 0;
  };

  // What the files must agree with.
  struct Witness {
    uint64_t is_set;
    CheckedNumber write_blocks_taken;
    CheckedNumber epoch;
    SetChecksum cells;
    SetChecksum donors_slabs;  // A copy between donors changes these, and no cell.
    // Follows `epoch`, but not under earlier releases, which keep no `donors_slabs`.
    CheckedNumber epoch_of_donors_slabs;

    bool has_seen_all(const Counters& filed) const;
    bool vouches_for(const Sums& sums) const;
  };
  static_assert(sizeof(Witness) <= StateStore::kWitnessSize);

  Status open_root();
  Status agree_with_witness(const Sums& sums);
  Status read_remains(const std::vector<std::string>& names);
  Status read_donor(const std::string& name);
  Status read_zones();
  bool fits(const StripeDescription& stripe) const;

  std::unique_ptr<HeapStateStore> own_store_;  // If the environment has none.
  StateStore* store_ = nullptr;
  StateFile root_;
  Constants constants_{};
  Changing* changing_ = nullptr;  // In the root file.
  MappedFile witness_memory_;
  Witness* witness_ = nullptr;
  // The count that this process goes by, which no write to its files can turn back.
  std::unique_ptr<CheckedNumber> write_blocks_taken_;
  std::optional<Remains> remains_;
};

}  // namespace spillway
