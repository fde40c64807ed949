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

  void close_unused() {
    std::erase_if(links_, [this](const auto& entry) {
      const bool unused = entry.second.use_count() == 1 && entry.second->is_dispensable();
      context_.donors_changed |= unused && entry.second->may_hold_slabs();
      return unused;
    });
  }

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

  uint64_t leased_bytes() const {
    uint64_t bytes = 0;
    for (const auto& [address, link] : links_) {
      bytes += link->leased_bytes();
    }
    return bytes;
  }

 private:
  Context& context_;
  std::map<Address, std::shared_ptr<DonorLink>> links_;
};

}  // namespace spillway
