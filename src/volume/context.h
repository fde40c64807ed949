#pragma once

#include <memory>
#include <vector>

#include "env/environment.h"
#include "protocol/charter.h"
#include "protocol/volume_key.h"
#include "volume/donor_speed.h"
#include "volume/hurry.h"
#include "volume/options.h"
#include "volume/page_store.h"
#include "volume/racks.h"
#include "volume/slab_ids.h"
#include "volume/stats.h"
#include "volume/unrecorded_slabs.h"
#include "volume/volume_state.h"

namespace spillway {

// What the parts of one volume share. They all do their work in the volume's step, which runs on
// one timer. Calls from outside and replies from holders only record what happened and ask for a
// step, so no part is ever entered twice at once.
class Context {
 public:
  Context(const Environment& environment, VolumeOptions volume_options, VolumeState volume_state,
          std::function<void()> step)
      : env(environment),
        options(std::move(volume_options)),
        state(std::move(volume_state)),
        timer_(env.clock.new_timer(std::move(step))) {}

  Instant now() const { return env.clock.now(); }
  void wake() { timer_->set_soon(); }
  void wake_by(Instant latest) { timer_->set_no_later_than(latest); }

  // A holder or a lease has become better or worse.
  void note_change() {
    changed = true;
    wake();
  }

  // For a new call. It is higher than any of an earlier process, and no lower than any of this one.
  uint32_t epoch() {
    const CheckedNumber& epoch = state.counters().epoch;
    if (now() >= next_epoch_at_) {
      next_epoch_at_ = now() + kShortestEpoch;
      state.raise_epoch();
    }
    CHECK(epoch.value() < kLastEpoch);
    return epoch.value();
  }

  Name names() const {
    return Name::of_volume(options.name, options.site.host, volume_id_for(credential),
                           key.public_key());
  }

  // A charter is never stored, so it takes its stripe's id from a slab that is new.
  Charter::Terms charter_terms(SlabId new_slab) const {
    const uint64_t id = state.counters().epoch.value() << 32 | static_cast<uint32_t>(new_slab);
    return {names(), StripeId{id}, static_cast<uint32_t>(options.slab_size), options.agent,
            Custody::kBorrower};
  }

  // Room for one batch of pages. The few that are kept stay warm in the cache.
  Buffer take_buffer() {
    if (spare_buffers_.empty()) {
      return Buffer(kMaxBatchPages * options.page_size);
    }
    Buffer buffer = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
    return buffer;
  }
  void return_buffer(Buffer buffer) {
    if (buffer && spare_buffers_.size() < kMaxSpareBuffers) {
      spare_buffers_.push_back(std::move(buffer));
    }
  }

  const Environment env;
  VolumeOptions options;
  VolumeState state;
  const VolumeCredential credential = state.constants().credential;
  const SigningKey key = volume_key_for(credential);
  SlabIds slab_ids{state.counters().last_slab_id};
  UnrecordedSlabs unrecorded_slabs{env.state, state.counters().last_slab_id, options.name};
  Racks racks{options};
  DonorSpeed::Others speeds;
  VolumeStats totals;

  bool changed = false;
  bool donors_changed = false;
  bool disk_failed = false;
  bool disk_is_suspect = false;       // It has failed a request since the Scrubber last tried it.
  bool has_disputed_stripes = false;  // See Stripe::disputed.
  bool is_pool_full = false;          // No new stripe can be had, on donors or on local disk.
  bool disk_is_loading = false;       // The slabs that an earlier process has left.
  bool keeps_disk_slabs = false;      // The volume is being destroyed, and may be revived.
  unsigned stalled_disk_slabs = 0;    // While there are any, the disk is given nothing new.
  Hurry hurry;
  uint64_t pages_demanded = 0;  // Since the mover last looked.
  bool closed = false;          // The callers' buffers and completions may no longer be touched.

 private:
  static constexpr size_t kMaxSpareBuffers = 16;
  // So that 32 bits last for 34 years, however many donors are called.
  static constexpr Duration kShortestEpoch = 250ms;

  Instant next_epoch_at_ = Instant::min();
  std::vector<Buffer> spare_buffers_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
