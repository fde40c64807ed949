#pragma once

#include <map>
#include <memory>
#include <vector>

#include "volume/donor_link.h"

namespace spillway {

// At most one link to each donor, kept for as long as it is of use.
class DonorLinks {
 public:
  explicit DonorLinks(Context& context) : context_(context) {}

  std::shared_ptr<DonorLink> open(const Address& address) {
    std::shared_ptr<DonorLink>& link = links_[address];
    if (!link) {
      link = std::make_shared<DonorLink>(context_, address);
    }
    return link;
  }

  // For a donor that an earlier process has recorded.
  void restore(const Address& address, const DonorRecord& donor);

  void close_unused() {
    std::erase_if(links_, [this](const auto& entry) {
      const bool unused = entry.second.use_count() == 1 && entry.second->is_dispensable();
      if (unused && entry.second->may_hold_slabs()) {
        context_.donors_changed = true;
        note_departure(*entry.second);
      }
      return unused;
    });
  }

  // A donor's disk may bring back slabs that were released, after a fault or from a backup. So each
  // former donor is called again, ever more seldom, and its welcome has them released anew.
  void revisit_former_donors();
  // While it knows too few racks or zones. Only a welcome says where a host is, and a volume that
  // is not written to calls nobody for room.
  void look_for_other_places();

  // Asks each donor that holds slabs to answer, unless it has since `time`. True if none is left to
  // wait for, which one is not after `patience` of silence.
  bool confirm_all(Instant time, Duration patience) {
    bool settled = true;
    for (const auto& [address, link] : links_) {
      if (link->slab_count() > 0 && link->reach() < Reach::kSilent) {
        settled &= link->confirm(time) || link->silence() >= patience;
      }
    }
    return settled;
  }

  bool empty() const { return links_.empty(); }

  std::vector<Address> holders() const {
    std::vector<Address> addresses;
    for (const auto& [address, link] : links_) {
      if (link->may_hold_slabs()) {
        addresses.push_back(address);
      }
    }
    return addresses;
  }

  uint64_t count_slow() const {
    return std::ranges::count_if(links_,
                                 [](auto& entry) { return entry.second->speed().is_slow(); });
  }

  uint64_t leased_bytes() const {
    uint64_t bytes = 0;
    for (const auto& [address, link] : links_) {
      bytes += link->leased_bytes();
    }
    return bytes;
  }

 private:
  struct FormerDonor {
    Instant left_at;
    Instant next_visit;
  };

  void note_departure(const DonorLink& link);
  void plan_visits(const Address& donor);
  void forget(const Address& donor);

  Context& context_;
  std::map<Address, std::shared_ptr<DonorLink>> links_;
  std::map<Address, FormerDonor> former_donors_;
  Instant next_search_{};
  Instant next_visit_ = Instant::max();
};

}  // namespace spillway
