#include "donor/saver.h"

#include <limits>

#include "base/bits.h"

namespace spillway {
namespace {

constexpr uint64_t kMaxBlocks = std::numeric_limits<BlockMask>::digits;

}  // namespace

Saver::Saver(Clock& clock, uint64_t slab_size, Ended ended)
    : clock_(clock),
      grain_(slab_size % kPageSize == 0 ? kPageSize : 1),
      block_size_(round_up(slab_size, kMaxBlocks * grain_) / kMaxBlocks),
      ended_(std::move(ended)) {}

void Saver::note_write(Slab& slab, std::span<const Extent> extents) {
  BlockMask dirty = slab.dirty;
  for (const Extent& extent : extents) {
    dirty |=
        low_bits((extent.end() - 1) / block_size_ + 1) & ~low_bits(extent.offset / block_size_);
    slab.written_end = std::max(slab.written_end, extent.end());
  }
  set_blocks(slab, dirty, slab.saving);
  slab.written_at = clock_.now();
  queue_.splice(queue_.end(), queue_, slab.place_in_queue);
}

void Saver::save(Slab& slab, uint64_t most) {
  CHECK(slab.dirty != 0 && slab.saving == 0);
  const uint64_t end = round_up(slab.written_end, grain_);
  BlockMask chosen = 0;
  std::vector<Extent> extents;
  for (const unsigned block : SetBits(slab.dirty)) {
    const uint64_t offset = block * block_size_;
    append_extent(extents, {static_cast<uint32_t>(offset),
                            static_cast<uint32_t>(std::min(block_size_, end - offset))});
    chosen |= bit(block);
    if (size_of(chosen) >= most) {
      break;
    }
  }
  set_blocks(slab, slab.dirty & ~chosen, chosen);
  slab.disk->save(extents, slab.memory->bytes(), [this, &slab](const Status& saved) {
    bytes_ever_saved_ += saved ? size_of(slab.saving) : 0;
    slab.ever_saved |= static_cast<bool>(saved);
    set_blocks(slab, saved ? slab.dirty : slab.unsaved(), 0);
    ended_(slab, saved);
  });
}

void Saver::forget(Slab& slab) {
  if (slab.saving != 0) {
    slab.disk->abandon_saves();
  }
  set_blocks(slab, 0, 0);
}

void Saver::set_blocks(Slab& slab, BlockMask dirty, BlockMask saving) {
  if (slab.dirty == 0 && dirty != 0) {
    slab.place_in_queue = queue_.insert(queue_.begin(), &slab);
  } else if (slab.dirty != 0 && dirty == 0) {
    queue_.erase(slab.place_in_queue);
  }
  unsaved_bytes_ += size_of(dirty | saving) - size_of(slab.unsaved());
  bytes_in_flight_ += size_of(saving) - size_of(slab.saving);
  saves_in_flight_ += size_t{saving != 0} - size_t{slab.saving != 0};
  slab.dirty = dirty;
  slab.saving = saving;
}

}  // namespace spillway
