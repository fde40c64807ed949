#pragma once

#include <memory>

#include "volume/context.h"
#include "volume/member.h"

namespace spillway {

// A slab on the borrower's own disk. It must not be destroyed while a request is outstanding that
// anybody still waits for.
class DiskMember final : public Member {
 public:
  DiskMember(Context& context, std::unique_ptr<DiskSlab> disk)
      : context_(context), id_(context.new_slab_id()), disk_(std::move(disk)) {}

  void read(std::span<const Extent> extents, Urgency urgency, Done done) override;
  void write(std::span<const Extent> extents, std::span<const iovec> data, Handover handover,
             Precedence precedence, Done done) override;
  bool can_ask() const override { return true; }
  Reach reach() const override { return Reach::kGood; }
  SlabId slab() const override { return id_; }
  DonorLink* link() const override { return nullptr; }
  std::optional<FilePlace> place_on_disk() const override { return disk_->place(); }

 private:
  Outcome report(const Error& error) const;

  Context& context_;
  SlabId id_;
  std::unique_ptr<DiskSlab> disk_;
};

}  // namespace spillway
