#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "env/environment.h"
#include "protocol/messages.h"
#include "volume/hurry.h"
#include "volume/options.h"
#include "volume/page_store.h"
#include "volume/racks.h"
#include "volume/stats.h"

namespace spillway {

// What the parts of one volume share. They all do their work in the volume's step, which runs on
// one timer. Calls from outside and replies from holders only record what happened and ask for a
// step, so no part is ever entered twice at once.
class Context {
 public:
  Context(const Environment& environment, VolumeOptions volume_options, std::function<void()> step)
      : env(environment),
        options(std::move(volume_options)),
        credential(env.random.draw<VolumeCredential>()),
        timer_(env.clock.new_timer(std::move(step))) {}

  Instant now() const { return env.clock.now(); }
  void wake() { timer_->set_soon(); }
  void wake_by(Instant latest) { timer_->set_no_later_than(latest); }

  // A holder or a lease has become better or worse.
  void note_change() {
    changed = true;
    wake();
  }

  SlabId new_slab_id() { return SlabId{++last_slab_id_}; }
  uint32_t new_epoch() { return ++last_epoch_; }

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
  const VolumeCredential credential;
  Racks racks{options};
  VolumeStats totals;
  uint64_t hosts_slab_size = options.slab_size;

  bool changed = false;
  bool donors_changed = false;
  bool disk_failed = false;
  unsigned stalled_disk_slabs = 0;  // While there are any, the disk is given nothing new.
  Hurry hurry;
  std::atomic<uint64_t> pages_demanded = 0;  // Since the mover last looked.
  bool closed = false;  // The callers' buffers and completions may no longer be touched.

 private:
  static constexpr size_t kMaxSpareBuffers = 16;

  uint32_t last_slab_id_ = 0;
  uint32_t last_epoch_ = 0;
  std::vector<Buffer> spare_buffers_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
