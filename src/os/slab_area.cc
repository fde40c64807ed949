#include "os/slab_area.h"

#include <algorithm>

#include "os/contiguous_buffer.h"
#include "os/direct_io.h"

#ifdef __SANITIZE_THREAD__
extern "C" void AnnotateIgnoreReadsBegin(const char* file, int line);
extern "C" void AnnotateIgnoreReadsEnd(const char* file, int line);
#endif

namespace spillway {
namespace {

// The event loop may write to a slab while it is being saved, and that part is then saved again.
// ThreadSanitizer is told so here: it would take minutes to suppress the race address by address.
std::byte* copy_from_slab(const std::byte* from, size_t size, std::byte* to) {
#ifdef __SANITIZE_THREAD__
  AnnotateIgnoreReadsBegin(__FILE__, __LINE__);
#endif
  std::byte* const end = std::copy_n(from, size, to);
#ifdef __SANITIZE_THREAD__
  AnnotateIgnoreReadsEnd(__FILE__, __LINE__);
#endif
  return end;
}

// A smaller one is not worth the clearing of a huge page.
constexpr uint64_t kLargeSave = 128 * kKiB;

static_assert(SlotMap::kSegmentSlots * kPageSize == kDiskBufferSize);

Result<std::vector<uint32_t>> pages_in(SlabArea::Extents extents) {
  std::vector<uint32_t> pages;
  for (const Extent& extent : extents) {
    if (extent.offset % kPageSize != 0 || extent.size % kPageSize != 0) {
      return failure("the disk holds only whole pages");
    }
    for (uint32_t page = extent.offset / kPageSize; page < extent.end() / kPageSize; ++page) {
      pages.push_back(page);
    }
  }
  return pages;
}

std::vector<Extent> with_small_gaps_filled(SlabArea::Extents extents) {
  std::vector<Extent> runs;
  for (const Extent& next : extents) {
    if (!runs.empty() && next.offset >= runs.back().end() &&
        next.offset - runs.back().end() <= kLargestGap) {
      runs.back().size = next.end() - runs.back().offset;
    } else {
      runs.push_back(next);
    }
  }
  return runs;
}

}  // namespace

bool SlabArea::can_gather(uint64_t size) {
  return size % kDiskBufferSize == 0 && size <= SlotMap::kMaxPages * kPageSize;
}

void SlabArea::gather_into(uint64_t spare_position, std::vector<uint16_t> slots) {
  spare_position_ = spare_position;
  map_ = slots.empty() ? SlotMap(size_ / kPageSize) : SlotMap(std::move(slots));
}

uint64_t SlabArea::position_of_slot(uint32_t slot) const {
  const uint64_t offset = slot * kPageSize;
  return offset < size_ ? place_.position + offset : spare_position_ + offset - size_;
}

Status SlabArea::read(Extents extents, MutableBytes data) const {
  if (!map_) {
    return read_extents(place_, extents, data, disk_buffer());
  }
  TRY_ASSIGN(const std::vector<uint32_t> pages, pages_in(extents));
  std::vector<uint64_t> positions(pages.size());
  std::ranges::transform(pages, positions.begin(),
                         [this](uint32_t page) { return position_of_slot(map_->slot_of(page)); });
  return read_pages(place_.file, positions, data);
}

Status SlabArea::write(Extents extents, Bytes data) const {
  CHECK(!map_);
  for (const auto [offset, size] : extents) {
    TRY(write_at(place_.file, place_.position + offset, data.first(size)));
    data = data.subspan(size);
  }
  return {};
}

Status SlabArea::save(Extents extents, Bytes memory, const std::atomic<bool>& wanted) {
  return map_ ? save_gathered(extents, memory, wanted) : save_in_place(extents, memory, wanted);
}

Status SlabArea::save_in_place(Extents extents, Bytes memory,
                               const std::atomic<bool>& wanted) const {
  std::vector<Transfer> writes;
  std::optional<ContiguousBuffer> contiguous;
  const MutableBytes buffer =
      total_size(extents) >= kLargeSave ? contiguous.emplace().bytes() : disk_buffer();
  MutableBytes room = buffer;
  const auto flush = [&] {
    room = buffer;
    return wanted ? write_at_once(place_.file, std::exchange(writes, {})) : Status();
  };
  for (Extent rest : with_small_gaps_filled(extents)) {
    while (rest.size > 0 && wanted) {
      const MutableBytes copy = room.first(std::min<size_t>(room.size(), rest.size));
      copy_from_slab(&memory[rest.offset], copy.size(), copy.data());
      writes.push_back({place_.position + rest.offset, copy});
      room = room.subspan(copy.size());
      rest.offset += copy.size();
      rest.size -= copy.size();
      if (room.empty() || writes.size() == kMaxTransfers) {
        TRY(flush());
      }
    }
  }
  return flush();
}

// No write is smaller than a block, which is what the donor takes it for when it measures the disk.
Status SlabArea::save_gathered(Extents extents, Bytes memory, const std::atomic<bool>& wanted) {
  TRY_ASSIGN(const std::vector<uint32_t> pages, pages_in(extents));
  for (std::span<const uint32_t> rest = pages; !rest.empty() && wanted;) {
    const SlotMap::Write write = map_->plan(rest, size_ / kBlocksPerSlab / kPageSize);
    std::byte* next = disk_buffer().data();
    for (const uint32_t page : write.pages) {
      next = page == SlotMap::kNoPage ? std::fill_n(next, kPageSize, std::byte{0})
                                      : copy_from_slab(&memory[page * kPageSize], kPageSize, next);
    }
    if (wanted) {
      TRY(write_at(place_.file, position_of_slot(write.first_slot), {disk_buffer().data(), next}));
      map_->commit(write);
    }
    rest = rest.subspan(write.newcomers);
  }
  return {};
}

}  // namespace spillway
