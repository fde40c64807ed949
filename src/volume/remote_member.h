#pragma once

#include <memory>

#include "volume/donor_link.h"

namespace spillway {

// A slab leased from a donor.
class RemoteMember final : public Member {
 public:
  // For a slab that an earlier process has leased.
  RemoteMember(std::shared_ptr<DonorLink> link, SlabIds::Held id, uint64_t size)
      : link_(std::move(link)), id_(std::move(id)), size_(size) {
    link_->adopt(*this);
  }
  // Asks for the lease. The member is of no use unless `done` reports kOk.
  RemoteMember(std::shared_ptr<DonorLink> link, SlabIds::Held id, const LeaseTerms& terms,
               uint16_t flags, DonorLink::LoadDone done)
      : RemoteMember(std::move(link), std::move(id), terms.slab_size) {
    link_->ask_load({.kind = Kind::kLease, .flags = flags, .slab = slab()}, bytes_of(terms),
                    std::move(done));
    link_->name_agent(slab());
  }
  ~RemoteMember() override { link_->release(*this); }

  void read(std::span<const Extent> extents, Urgency urgency, Tagging tagging, Done done) override {
    const bool is_untagged = tagging == Tagging::kUntagged && !link_->needs_tags();
    const uint16_t flags =
        (urgency == Urgency::kDemand ? kFlagDemand : 0) | (is_untagged ? kFlagUntagged : 0);
    link_->request({.kind = Kind::kRead, .flags = flags, .slab = slab()}, std::as_bytes(extents),
                   {}, total_size(extents), std::move(done));
  }
  void write(std::span<const Extent> extents, std::span<const iovec> data, Handover handover,
             Precedence precedence, Done done) override {
    const uint16_t flags = precedence == Precedence::kRepair ? kFlagRepair : 0;
    link_->request({.kind = Kind::kWrite, .flags = flags, .slab = slab()}, std::as_bytes(extents),
                   data, 0, std::move(done), handover);
  }

  bool can_ask() const override { return link_->is_up() && !is_displaced; }
  Reach reach() const override {
    return is_displaced ? std::max(link_->reach(), Reach::kSilent) : link_->reach();
  }
  SlabId slab() const override { return id_.get(); }
  uint64_t size() const override { return size_; }
  DonorLink* link() const override { return link_.get(); }

 private:
  std::shared_ptr<DonorLink> link_;
  SlabIds::Held id_;
  uint64_t size_;
};

}  // namespace spillway
