#include "donor/saver.h"

#include "base/bits.h"
#include "donor/custody.h"

namespace spillway {
namespace {

// Gathered pages go into holes on disk too, and about this part of them again is written with them.
constexpr uint64_t kBystanderDivisor = 4;

}  // namespace

Saver::Saver(Clock& clock, uint64_t slab_size, Stamper& stamper, Ended ended,
             std::function<void(Slab&)> first_unsaved)
    : clock_(clock),
      stamper_(stamper),
      grain_(slab_size % kPageSize == 0 ? kPageSize : 1),
      block_size_(round_up(slab_size, kBlocksPerSlab * grain_) / kBlocksPerSlab),
      ended_(std::move(ended)),
      first_unsaved_(std::move(first_unsaved)) {}

void Saver::note_write(Slab& slab, std::span<const Extent> extents) {
  if (!std::exchange(slab.was_unsaved, true)) {
    first_unsaved_(slab);
  }
  stamper_.note_change(slab, blocks_of(extents));
  if (slab.ever_saved && extents.front().offset < slab.written_end &&
      !std::exchange(slab.rewritten, true)) {
    follow_pages(slab);
  }
  for (const Extent& extent : extents) {
    mark(slab, extent);
    slab.written_end = std::max(slab.written_end, extent.end());
  }
  recount(slab);
  slab.written_at = clock_.now();
  queue_.splice(queue_.end(), queue_, slab.place_in_queue.value());
}

void Saver::distrust(Slab& slab, BlockMask blocks) {
  slab.dirty = slab.proof.changed = blocks & blocks_of(Extent{0, static_cast<uint32_t>(slab.size)});
  slab.was_unsaved = slab.dirty != 0;
  recount(slab);
}

BlockMask Saver::blocks_of(std::span<const Extent> extents) const {
  BlockMask blocks = 0;
  for (const Extent& extent : extents) {
    blocks |= blocks_of(extent);
  }
  return blocks;
}

uint64_t Saver::most_added_by(const Slab& slab, std::span<const Extent> extents) const {
  const uint64_t by_blocks = std::popcount(blocks_of(extents) & ~slab.dirty) * block_size_;
  const uint64_t pages = slab.dirty_pages.empty() ? 0 : total_size(extents) / grain_;
  return std::max(by_blocks, gathered_size(pages));
}

BlockMask Saver::blocks_of(Extent extent) const {
  return low_bits((extent.end() - 1) / block_size_ + 1) & ~low_bits(extent.offset / block_size_);
}

uint64_t Saver::gathered_size(uint64_t pages) const {
  const uint64_t bytes = pages * grain_;
  return round_up(bytes + bytes / kBystanderDivisor, block_size_);
}

void Saver::follow_pages(Slab& slab) {
  if (block_size_ > grain_ && slab.disk->start_gathering()) {
    slab.dirty_pages.resize(slab.memory->bytes().size() / grain_);
    for (const unsigned block : SetBits(slab.dirty)) {
      mark(slab, written_part_of(slab, block));
    }
  }
}

void Saver::mark(Slab& slab, Extent extent) const {
  slab.dirty |= blocks_of(extent);
  if (slab.dirty_pages.empty()) {
    return;
  }
  for (uint64_t page = extent.offset / grain_; page * grain_ < extent.end(); ++page) {
    slab.dirty_page_count += slab.dirty_pages[page] ? 0 : 1;
    slab.dirty_pages[page] = true;
  }
}

void Saver::save(Slab& slab, uint64_t most) {
  CHECK(slab.dirty != 0 && slab.saving_bytes == 0);
  std::vector<Extent> extents;
  while (slab.dirty != 0 && total_size(extents) < most) {
    take_block(slab, *SetBits(slab.dirty), extents);
  }
  set_saving(slab, round_up(total_size(extents), block_size_));
  slab.disk->save(extents, slab.memory->bytes(), [this, &slab, extents](const Status& saved) {
    if (saved) {
      bytes_ever_saved_ += slab.saving_bytes;
      slab.ever_saved = true;
    } else {
      std::ranges::for_each(extents, [&](Extent extent) { mark(slab, extent); });
    }
    set_saving(slab, 0);
    stamper_.note_save(slab);
    ended_(slab, saved);
  });
}

// Makes the block clean, and adds what was dirty in it to the list.
void Saver::take_block(Slab& slab, unsigned block, std::vector<Extent>& extents) const {
  slab.dirty &= ~bit(block);
  // All of it, since that is what it counts for when the disk is measured.
  const uint64_t start = block * block_size_;
  const uint64_t size = std::min(block_size_, slab.memory->bytes().size() - start);
  const Extent part{static_cast<uint32_t>(start), static_cast<uint32_t>(size)};
  if (slab.dirty_pages.empty()) {
    return append_extent(extents, part);
  }
  for (uint32_t offset = part.offset; offset < part.end(); offset += grain_) {
    if (slab.dirty_pages[offset / grain_]) {
      slab.dirty_pages[offset / grain_] = false;
      --slab.dirty_page_count;
      append_extent(extents, {offset, static_cast<uint32_t>(grain_)});
    }
  }
}

Extent Saver::written_part_of(const Slab& slab, unsigned block) const {
  const uint64_t offset = block * block_size_;
  const uint64_t size = std::min(block_size_, round_up(slab.written_end, grain_) - offset);
  return {static_cast<uint32_t>(offset), static_cast<uint32_t>(size)};
}

void Saver::forget(Slab& slab) {
  if (slab.memory && slab.disk) {
    slab.disk->abandon_saves();
  }
  slab.while_in_memory.reset();
  slab.dirty = slab.dirty_page_count = 0;
  slab.dirty_pages = std::vector<bool>();
  set_saving(slab, 0);
}

void Saver::set_saving(Slab& slab, uint64_t bytes) {
  saves_in_flight_ += size_t{bytes != 0} - size_t{slab.saving_bytes != 0};
  slab.saving_bytes = bytes;
  recount(slab);
}

void Saver::recount(Slab& slab) {
  if (slab.dirty != 0 && !slab.place_in_queue) {
    slab.place_in_queue = queue_.insert(queue_.begin(), &slab);
  } else if (slab.dirty == 0 && slab.place_in_queue) {
    queue_.erase(*std::exchange(slab.place_in_queue, std::nullopt));
  }
  uint64_t dirty_bytes = std::popcount(slab.dirty) * block_size_;
  if (slab.dirty_page_count > 0) {
    dirty_bytes = std::min(dirty_bytes, gathered_size(slab.dirty_page_count));
  }
  const uint64_t unsaved = dirty_bytes + slab.saving_bytes;
  unsaved_bytes_ += unsaved - std::exchange(slab.unsaved_bytes, unsaved);
  const uint64_t unlimited = is_in_holders_custody(slab) ? unsaved : 0;
  unlimited_bytes_ += unlimited - std::exchange(slab.unlimited_bytes, unlimited);
}

}  // namespace spillway
