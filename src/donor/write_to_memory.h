#pragma once

#include "donor/write_through.h"

namespace spillway {

// Acknowledges from memory the writes that need not wait for this donor's disk, and has the rest
// written through. A write need not wait if:
//
//   - its slab is in its holders' custody, and so can leave without the disk; or
//   - it keeps what is unsaved within DonorOptions::unsaved_limit; or
//   - this donor has no disk.
//
// Unsaved pages reach the disk when their slab is parked, or when most of that limit is taken and
// their slab has long been left alone. So the limit is spent on the slabs that are being rewritten.
class WriteToMemory final : public WritePolicy {
 public:
  WriteToMemory(Ledger& ledger, std::function<void()> on_fitness_changed);

  std::optional<Outcome> submit(Writer& writer, Tenant& tenant, const Header& request,
                                std::span<const Extent> extents) override;
  void abandon(const Writer& writer) override { through_.abandon(writer); }
  bool holds_write_to(const Slab& slab) const override { return through_.holds_write_to(slab); }
  void wake() override;
  uint64_t strain() const override { return through_.strain(); }
  void add_to(DonorStats& stats) const override;

 private:
  bool may_stay_unsaved(const Slab& slab, std::span<const Extent> extents) const;
  bool is_near_limit() const;
  void save_a_quiet_slab();

  Ledger& ledger_;
  WriteThrough through_;
  std::unique_ptr<Timer> saving_timer_;
};

}  // namespace spillway
