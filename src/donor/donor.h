#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "donor/options.h"
#include "donor/stats.h"
#include "env/environment.h"

namespace spillway {

// Lends a host's memory, in slabs, to the volumes that connect to it. It starts with what an
// earlier donor has left in memory and on the disk, and destroying it is the same as a crash. Calls
// must not overlap with one another or with the turns of its event loop. Callbacks come from that
// loop, and must not destroy it.
class Donor {
 public:
  static Result<std::unique_ptr<Donor>> start(const Environment& env, DonorOptions options);
  virtual ~Donor() = default;

  virtual Address address() const = 0;

  // Limits future leases. It takes nothing back.
  virtual void set_offer(uint64_t bytes) = 0;
  // Hangs up on all who were admitted with a secret that is not among them. Their slabs stay.
  virtual void set_secrets(ClusterSecrets secrets) = 0;

  // Takes back `bytes` (in whole slabs; all, if less is lent) and lowers the offer to what is then
  // lent. `done` is called within the reclaim deadline and the time it takes to unmap. By then the
  // system has the memory, except for slabs whose pages could be neither saved nor moved. Those are
  // reported as overdue, and follow as soon as they can, unless the offer is raised to cover them.
  // Reclaims may overlap.
  virtual void reclaim(uint64_t bytes, std::function<void(const ReclaimReport&)> done) = 0;

  // Offers nothing more, and asks the volumes to move their pages away, never lowering their
  // protection. It has no deadline: it is over when all that is left is abandoned.
  virtual void drain() = 0;
  // From now on it parks its slabs, even if it otherwise uses no disk.
  virtual void prepare_to_stop() = 0;
  // Whether its memory could be freed at the cost of no page.
  virtual bool is_all_on_disk() const = 0;
  // Hangs up on everybody for good, and notes on the disk what has been saved, so that the next
  // donor need not save it again. It may be destroyed at any time, at the cost of those saves.
  virtual void begin_handover() = 0;
  virtual bool has_handed_over() const = 0;
  // Has its destruction free the memory of the slabs, which otherwise waits for the next donor.
  virtual void leave_no_memory() = 0;

  // For this host's operator, and never for a caller: deletes the slabs of one of a host's volumes,
  // if its lease has run out. Returns what it deleted.
  virtual std::vector<VolumeReport> forget(std::string_view host, VolumeId volume) = 0;

  // The part of what is lent that the system still counts as available.
  virtual uint64_t untouched_bytes() const = 0;
  virtual DonorStats stats() const = 0;
  virtual std::vector<TenantStats> tenants() const = 0;
};

}  // namespace spillway
