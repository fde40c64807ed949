#pragma once

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "volume/options.h"

namespace spillway {

// What a volume knows of the racks of the other hosts. A host whose rack nobody has named may be in
// one of its own, whether it is silent, refuses or has not been asked. That is assumed as far as it
// keeps a stripe from depending on one rack.
class Racks {
 public:
  // Which hosts count as outside the borrower's zone.
  enum class Outside : uint8_t { kKnown, kPossible };

  // `options` must outlive it.
  explicit Racks(const VolumeOptions& options) : options_(options) { refresh(); }

  // A host has said where it is. Returns whether that asks more or less of any stripe.
  bool note(const Address& address, const Site& site);
  // The same without its zone, which a donor's record does not have.
  void note_rack(const Address& address, const Site& site);
  void restore_zones(const HostZones& outsiders);
  // What the next process must know: the hosts that have counted as outside the borrower's zone.
  // None if that is the same as at the last call.
  std::optional<HostZones> take_new_outsiders();
  // Call it when the candidates have changed, or the borrower's site.
  void refresh();

  Protection protection() const { return options_.protection; }
  // How many racks to spread a stripe over: from one to its width.
  size_t count() const { return count_; }
  // Whether those are enough for every stripe to survive the loss of one.
  bool suffice() const { return count_ >= needed(); }
  // These two take every host that has not been heard to be in a rack of its own.
  size_t least_per_rack(Protection shape) const {
    return (shape.width() - 1) / std::max<size_t>(most_possible_, 1) + 1;
  }
  bool may_be_one_for_each() const { return most_possible_ >= options_.protection.width(); }
  bool are_all_listed() const { return all_listed_; }
  // Whether this candidate has turned out to be the borrower's own host.
  bool is_own(const Address& address) const { return own_addresses_.contains(address); }
  // Such a one is still worth a call now and then: it may be another host, and get another name.
  bool take_turn_to_be_probed(const Address& address, Instant now);
  bool is_own_rack(const Site& donor) const { return donor.rack == own_.rack; }
  // Whether these donors are in one zone, whose loss a stripe of this shape must survive. The
  // borrower's own counts only if enough hosts are `outside` it. A borrower or a donor that names
  // no zone is protected only by racks.
  bool share_a_zone(const Site& one, const Site& other, Protection shape, Outside outside) const;
  // The borrower names its zone, and too few hosts are known outside it to survive its loss.
  bool lacks_other_zones() const {
    return !own_.zone.empty() && known_outside_ < options_.protection.data;
  }
  bool knows_zone_of(const Address& address) const { return zones_.contains(address); }
  // The candidates that are known to be in the borrower's rack. One may be its own host.
  const std::vector<Address>& neighbours() const { return neighbours_; }

 private:
  void remember(const HostZones& outsiders);
  void recount();
  void recount_zones();
  size_t needed() const;

  const VolumeOptions& options_;
  Site own_;  // As a donor there would name it.
  std::vector<Address> neighbours_;
  std::map<Address, Instant> own_addresses_;  // With the next turn of each.
  std::map<Address, Site> heard_;             // Where each host last said that it is.
  HostZones zones_;
  HostZones outsiders_;
  bool has_new_outsiders_ = false;
  size_t count_ = 1;
  size_t most_possible_ = 1;
  bool all_listed_ = true;
  // How many members of a stripe the other zones could hold: for certain, and with unheard hosts.
  size_t known_outside_ = 0;
  size_t possible_outside_ = 0;
};

}  // namespace spillway
