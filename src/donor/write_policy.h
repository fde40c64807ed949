#pragma once

#include <optional>
#include <span>

#include "donor/stats.h"
#include "donor/tenant.h"

namespace spillway {

// Decides when a write that lies in its slab is saved, and when it is acknowledged. Nothing is
// promised of it until then, so a reclaim may refuse it.
class WritePolicy {
 public:
  class Writer {
   public:
    // These must not call back.
    virtual void answer_held_write(const Header& request, Outcome outcome) = 0;
    // A page-out has waited for a disk that other donors do not share.
    virtual void tell_of_slow_disk(const Slab& slab) = 0;

   protected:
    ~Writer() = default;
  };

  // A page-out gives way to repairs for no longer, since a program may be waiting for its room.
  static constexpr Duration kLongestYield = 1s;

  virtual ~WritePolicy() = default;

  // Call it once the write's bytes are in the slab. Returns its outcome, unless it is held.
  virtual std::optional<Outcome> submit(Writer& writer, Tenant& tenant, const Header& request,
                                        std::span<const Extent> extents) = 0;
  // Its writes are never answered.
  virtual void abandon(const Writer& writer) = 0;
  virtual bool holds_write_to(const Slab& slab) const = 0;

  // A save has ended, a slab has left memory, or a reclaim begins or ends.
  virtual void wake() = 0;

  // For Load::strain.
  virtual uint64_t strain() const = 0;
  virtual void add_to(DonorStats& stats) const = 0;
};

}  // namespace spillway
