#include "volume/volume_state.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr const char* kRootFile = "volume";
constexpr const char* kZonesFile = "zones";
// It means nothing until it has been renamed.
constexpr const char* kNextStripeFile = "next-stripe";
constexpr std::string_view kStripeFilePrefix = "stripe-";
constexpr std::string_view kDonorFilePrefix = "donor-";

// A donor's fixed part is one of these, then its host's name, and then its rack's.
struct StoredDonor {
  Address address;
  Suite suite;
  uint8_t is_former;
  uint32_t host_size;
};

// A zero byte may follow, then the host's key, and for each displaced slab this and a host's name.
struct StoredDisplacement {
  SlabId slab;
  uint32_t host_size;
  PublicKey host_key;
};

// For each host, that file has one of these and then its zone's name.
struct StoredZone {
  Address address;
  uint16_t name_size;
};

std::string_view text_of(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// False if it is malformed.
bool read_lenders(Bytes rest, DonorRecord& donor) {
  const auto key = decode_front<PublicKey>(rest);
  if (!key) {
    return false;
  }
  donor.host_key = *key;
  for (rest = rest.subspan(sizeof *key); !rest.empty();) {
    const auto stored = decode_front<StoredDisplacement>(rest);
    if (!stored || sizeof *stored + stored->host_size > rest.size()) {
      return false;
    }
    const Bytes host = rest.subspan(sizeof *stored, stored->host_size);
    donor.displaced[stored->slab] = {std::string(text_of(host)), stored->host_key};
    rest = rest.subspan(sizeof *stored + host.size());
  }
  return true;
}

std::string stripe_file(uint32_t index) {
  return fmt::format("{}{}", kStripeFilePrefix, index);
}

std::string donor_file(const Address& address) {
  return fmt::format("{}{}", kDonorFilePrefix, address.to_string());
}

// A stripe's part in the witness's `donors_slabs`.
uint64_t hash_of_donors_slabs(const StripeDescription& stripe) {
  uint64_t sum = 0;
  for (const StripeDescription::Slab& slab : stripe.members) {
    sum += slab.donor ? scramble(static_cast<uint32_t>(slab.id)) : 0;
  }
  return sum;
}

// Whoever owns the volume may keep files of its own in the store.
bool is_volumes_file(const std::string& name) {
  return name == kRootFile || name == kZonesFile || name.starts_with(kStripeFilePrefix) ||
         name.starts_with(kDonorFilePrefix);
}

}  // namespace

Result<VolumeState> VolumeState::open(const Environment& env, const VolumeOptions& options) {
  VolumeState state;
  state.own_store_ = env.state == nullptr ? std::make_unique<HeapStateStore>() : nullptr;
  state.store_ = env.state == nullptr ? state.own_store_.get() : env.state;
  TRY_ASSIGN(const std::vector<std::string> names, state.store_->list());
  const bool is_new = std::ranges::none_of(names, is_volumes_file);
  if (is_new) {
    const Constants constants{env.random.draw<VolumeCredential>(), env.random.draw<SealKey>(),
                              options.slab_size, options.page_size, options.protection};
    TRY(StateFile::write(*state.store_, kRootFile, bytes_of(constants), bytes_of(Changing())));
  }
  TRY(state.open_root());
  TRY(is_new ? state.agree_with_witness({}) : state.read_remains(names));
  return state;
}

Sealer VolumeState::new_sealer() const {
  return {constants_.seal_key,
          constants_.page_size,
          write_blocks_taken_.get(),
          {&witness_->write_blocks_taken, &counters().write_blocks_taken}};
}

void VolumeState::raise_epoch() {
  const uint64_t next = counters().epoch.value() + 1;
  witness_->epoch.raise_to(next);
  witness_->epoch_of_donors_slabs.set(witness_->epoch.value());
  counters().epoch.set(next);
}

// Files that are ahead of the witness have since been used by a process that did not have it.
bool VolumeState::Witness::has_seen_all(const Counters& filed) const {
  return is_set != 0 && write_blocks_taken.value() >= filed.write_blocks_taken.value() &&
         epoch.value() >= filed.epoch.value();
}

// A process raises the epoch before it calls any donor, and so before it changes its slabs there.
bool VolumeState::Witness::vouches_for(const Sums& sums) const {
  const bool knows_donors_slabs =
      epoch_of_donors_slabs.is_sound() && epoch_of_donors_slabs.value() == epoch.value();
  return cells.vouches_for(sums.cells) &&
         (!knows_donors_slabs || donors_slabs.vouches_for(sums.donors_slabs));
}

Status VolumeState::agree_with_witness(const Sums& sums) {
  witness_memory_ = store_->witness();
  witness_ = reinterpret_cast<Witness*>(witness_memory_.bytes.data());
  Counters& filed = counters();
  if (witness_->has_seen_all(filed) ? !witness_->vouches_for(sums) : store_->needs_witness()) {
    return failure(
        "nothing shows that its files are the latest. They may have been put back from a copy, and "
        "give stale pages. Delete the folder to begin an empty volume");
  }
  witness_->cells.settle_on(sums.cells);
  witness_->donors_slabs.settle_on(sums.donors_slabs);
  filed.write_blocks_taken.raise_to(witness_->write_blocks_taken.value());
  filed.epoch.raise_to(witness_->epoch.value());
  witness_->write_blocks_taken.raise_to(filed.write_blocks_taken.value());
  witness_->epoch.raise_to(filed.epoch.value());
  witness_->epoch_of_donors_slabs.set(witness_->epoch.value());
  store_in_order(witness_->is_set, 1);
  write_blocks_taken_ = std::make_unique<CheckedNumber>(filed.write_blocks_taken.value());
  return {};
}

Status VolumeState::open_root() {
  TRY_ASSIGN(root_, StateFile::open(*store_, kRootFile));
  const auto constants = decode<Constants>(root_.fixed());
  if (!constants || root_.changing().size() != sizeof(Changing)) {
    return damaged_state(kRootFile);
  }
  constants_ = *constants;
  changing_ = reinterpret_cast<Changing*>(root_.changing().data());
  const auto& [write_blocks_taken, epoch, last_slab_id] = counters();
  if (!write_blocks_taken.is_sound() || !epoch.is_sound() || !last_slab_id.is_sound()) {
    return damaged_state(kRootFile);
  }
  return {};
}

Status VolumeState::read_remains(const std::vector<std::string>& names) {
  remains_.emplace();
  uint64_t sum = 0;
  Sums sums;
  for (const std::string& name : names) {  // The donors come first.
    if (name.starts_with(kDonorFilePrefix)) {
      TRY(read_donor(name));
    } else if (name == kZonesFile) {
      TRY(read_zones());
    } else if (name.starts_with(kStripeFilePrefix)) {
      TRY_ASSIGN(StripeRecord stripe, StripeRecord::open(*store_, name));
      if (name != stripe_file(stripe.description().index) || !fits(stripe.description())) {
        return failure("its state file `{}` does not fit the others", name);
      }
      sum += scramble(stripe.description().index);
      sums.cells += stripe.part_in_all_cells();
      sums.donors_slabs += hash_of_donors_slabs(stripe.description());
      remains_->stripes.push_back(std::move(stripe));
    }
  }
  if (!changing_->stripes.vouches_for(sum)) {
    return failure("its state lacks a stripe's file, or has one too many");
  }
  TRY(agree_with_witness(sums));
  changing_->stripes.settle_on(sum);
  for (StripeRecord& stripe : remains_->stripes) {
    stripe.settle(witness_->cells);
  }
  std::ranges::sort(remains_->stripes, {}, [](const auto& one) { return one.description().index; });
  return {};
}

Status VolumeState::read_donor(const std::string& name) {
  TRY_ASSIGN(const StateFile file, StateFile::open(*store_, name));
  const auto stored = decode_front<StoredDonor>(file.fixed());
  if (!stored || sizeof *stored + stored->host_size > file.fixed().size()) {
    return damaged_state(name);
  }
  const Bytes rest = file.fixed().subspan(sizeof *stored);
  const std::string text(text_of(rest));
  const size_t names_end = std::min(text.find('\0', stored->host_size), text.size());
  const Site site{text.substr(0, stored->host_size),
                  text.substr(stored->host_size, names_end - stored->host_size)};
  DonorRecord& donor = remains_->donors[stored->address];
  donor = {site, stored->suite, stored->is_former != 0};
  if (names_end < text.size() && !read_lenders(rest.subspan(names_end + 1), donor)) {
    return damaged_state(name);
  }
  return {};
}

Status VolumeState::read_zones() {
  TRY_ASSIGN(const StateFile file, StateFile::open(*store_, kZonesFile));
  for (Bytes rest = file.fixed(); !rest.empty();) {
    const auto stored = decode_front<StoredZone>(rest);
    if (!stored || sizeof *stored + stored->name_size > rest.size()) {
      return damaged_state(kZonesFile);
    }
    const Bytes name = rest.subspan(sizeof *stored, stored->name_size);
    remains_->zones[stored->address].assign(reinterpret_cast<const char*>(name.data()),
                                            name.size());
    rest = rest.subspan(sizeof *stored + name.size());
  }
  return {};
}

bool VolumeState::fits(const StripeDescription& stripe) const {
  const auto has_known_holder = [this](const StripeDescription::Slab& slab) {
    return !slab.donor || remains_->donors.contains(*slab.donor);
  };
  return stripe.rows * constants_.page_size <= constants_.slab_size &&
         (!stripe.shape.is_coded() || stripe.shape == constants_.protection) &&
         std::ranges::all_of(stripe.members, has_known_holder);
}

Result<StripeRecord> VolumeState::add_stripe(const StripeDescription& stripe) {
  const std::string name = stripe_file(stripe.index);
  changing_->stripes.will_add(scramble(stripe.index));
  witness_->donors_slabs.will_add(hash_of_donors_slabs(stripe));
  TRY(StripeRecord::write(*store_, name, stripe));
  witness_->donors_slabs.settle();
  changing_->stripes.settle();
  Result<StripeRecord> record = StripeRecord::open(*store_, name);
  if (record) {
    record->settle(witness_->cells);
  } else {
    remove_stripe(stripe);
  }
  return record;
}

Result<StripeRecord> VolumeState::rewrite_stripe(const StripeRecord& old,
                                                 const StripeDescription& stripe) {
  TRY(StripeRecord::write(*store_, kNextStripeFile, stripe, &old));
  TRY_ASSIGN(StripeRecord record, StripeRecord::open(*store_, kNextStripeFile));
  MemberMask staying = 0;
  for (unsigned i = 0; i < stripe.members.size(); ++i) {
    staying |= stripe.members[i].id == old.description().members[i].id ? bit(i) : 0;
  }
  record.set_bad_members(old.damaged_members() & staying, old.missing_members() & staying);
  witness_->donors_slabs.will_add(hash_of_donors_slabs(stripe) -
                                  hash_of_donors_slabs(old.description()));
  TRY(store_->rename(kNextStripeFile, stripe_file(stripe.index)));
  witness_->donors_slabs.settle();
  record.settle(witness_->cells);
  return record;
}

void VolumeState::remove_stripe(const StripeDescription& stripe) {
  changing_->stripes.will_remove(scramble(stripe.index));
  witness_->donors_slabs.will_remove(hash_of_donors_slabs(stripe));
  store_->remove(stripe_file(stripe.index));
  witness_->donors_slabs.settle();
  changing_->stripes.settle();
}

Status VolumeState::save_donor(const Address& address, const DonorRecord& donor) {
  const StoredDonor stored{address, donor.suite, donor.is_former,
                           static_cast<uint32_t>(donor.site.host.size())};
  std::string fixed = std::string(text_of(bytes_of(stored))) + donor.site.host + donor.site.rack;
  if (donor.host_key != PublicKey{} || !donor.displaced.empty()) {
    fixed.append(1, '\0').append(text_of(donor.host_key));
  }
  for (const auto& [slab, lender] : donor.displaced) {
    const StoredDisplacement entry{slab, static_cast<uint32_t>(lender.host.size()), lender.key};
    fixed.append(text_of(bytes_of(entry))).append(lender.host);
  }
  return StateFile::write(*store_, donor_file(address), std::as_bytes(std::span(fixed)));
}

Status VolumeState::save_zones(const HostZones& zones) {
  std::string fixed;
  for (const auto& [address, zone] : zones) {
    const StoredZone stored{address, static_cast<uint16_t>(zone.size())};
    fixed.append(reinterpret_cast<const char*>(&stored), sizeof stored).append(zone);
  }
  return StateFile::write(*store_, kZonesFile, std::as_bytes(std::span(fixed)));
}

void VolumeState::remove_donor(const Address& address) {
  store_->remove(donor_file(address));
}

// The root goes first, so that no part of the volume can pass for the whole.
void VolumeState::erase() {
  store_->remove(kRootFile);
  for (const std::string& name : store_->list().value_or({})) {
    if (is_volumes_file(name)) {
      store_->remove(name);
    }
  }
}

}  // namespace spillway
