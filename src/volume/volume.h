#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "env/environment.h"
#include "volume/hurry.h"
#include "volume/options.h"
#include "volume/page_store.h"
#include "volume/stats.h"

namespace spillway {

// Where some of a volume's pages lie.
struct StripePlacement {
  Protection shape;
  std::vector<Address> donors;  // Fewer than the shape's width if local disk holds a copy.
  uint64_t stored_bytes;
};

// One container's pages, sealed and protected, in slabs leased from other hosts. Until its first
// page-out it has no connections, buffers or timers. No callback may destroy it.
//
// Destroying it without close() is to its donors the same as a crash, and calls no completions.
// If the environment has a StateStore, all that it has acknowledged outlasts that, or a kill.
class Volume : public PageStore {
 public:
  // Revives the volume that `env.state` holds, if any, with its own protection and slab size.
  // Fails, and leaves that state as it is, if it is damaged or of an unknown version.
  static Result<std::unique_ptr<Volume>> create(const Environment& env, VolumeOptions options);

  virtual Protection protection() const = 0;

  // Slabs stay on a donor that has left the list, for as long as it answers.
  virtual void set_candidates(Candidates candidates) = 0;
  virtual void set_secrets(ClusterSecrets secrets) = 0;
  // What the borrower's agent now calls its host.
  virtual void set_host(const Site& site) = 0;
  // Where that agent now listens. The donors that can be reached are told.
  virtual void set_agent(const Address& agent) = 0;
  // Lets an agent share its host's repair bandwidth among the volumes that are degraded.
  virtual void set_repair_rate(uint64_t bytes_per_second) = 0;
  // As in VolumeOptions. They apply to the page-ins that are already waiting too.
  struct Limits {
    uint64_t borrow_limit;
    Duration read_deadline;
    Duration refusal_grace;
    Duration repair_after = VolumeOptions().repair_after;
    uint64_t disk_limit = INT64_MAX;
  };
  virtual void set_limits(const Limits& limits) = 0;
  // Call it when slabs on local disk may have been retired. Their pages then move, as in a drain.
  virtual void leave_retired_slabs() = 0;
  virtual void set_gives_up_stranded(bool gives_up) = 0;
  virtual void set_hurry(const Hurry& hurry) = 0;

  // As far as the volume has heard. It may be seconds until it hears of a host that lost power.
  virtual VolumeStats stats() const = 0;
  // Has every donor answer first, and counts the pages of those that do not within `patience` as
  // degraded. So zero means that each copy existed after this call. `done` is called later, unless
  // this is called again or the volume is closed first.
  virtual void confirm_stats(Duration patience, std::function<void(const VolumeStats&)> done) = 0;
  virtual std::vector<StripePlacement> placement() const = 0;

  // What the borrower's agent needs for a ReleaseMessage: the donors that may hold slabs.
  virtual const VolumeCredential& credential() const = 0;
  virtual std::vector<Address> donors() const = 0;

  // Abandons what is in flight and frees every slab and the state. Calls `done` when the donors
  // have confirmed it, or after `patience`. Afterwards page_out() refuses everything, and the only
  // other call allowed is the destructor.
  virtual void close(Duration patience, std::function<void()> done) = 0;
};

}  // namespace spillway
