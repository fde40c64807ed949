#include "pager/pages/page_packer.h"

#include <lz4.h>

#include <cstring>

#include "base/check.h"
#include "base/size.h"

namespace spillway::pager {
namespace {

// On the pages of database engines this is a third quicker than LZ4's default, for a tenth more
// bytes.
constexpr int kAcceleration = 4;
// A page that shrinks less is kept as it is, which spares decompressing it.
constexpr size_t kLargestCompressed = kPageSize * 7 / 8;
constexpr size_t kPagesTried = 4;
constexpr size_t kLargestWorthwhileMean = kPageSize * 3 / 4;

// Returns the size, which is that of a page if it was only copied.
size_t pack_page(const std::byte* page, std::byte* into) {
  const int size =
      LZ4_compress_fast(reinterpret_cast<const char*>(page), reinterpret_cast<char*>(into),
                        kPageSize, kLargestCompressed, kAcceleration);
  if (size > 0) {
    return size;
  }
  std::memcpy(into, page, kPageSize);
  return kPageSize;
}

}  // namespace

bool PagePacker::is_worthwhile(const std::byte* data, size_t pages) {
  if (pages < 2 * kPagesTried) {
    return false;
  }
  size_t bytes = 0;
  for (size_t i = 0; i < kPagesTried; ++i) {
    bytes += pack_page(data + i * pages / kPagesTried * kPageSize, stream_.data());
  }
  return bytes <= kPagesTried * kLargestWorthwhileMean;
}

std::vector<Slot> PagePacker::pack(std::span<const Slot> slots, const std::byte* data,
                                   const Sink& sink) {
  constexpr size_t kBatchBytes = kMaxBatchPages * kPageSize;
  std::vector<Slot> packs;
  size_t sent = 0;  // Packs that the sink has had. The stream begins with the next.
  size_t end = 0;
  for (const Slot slot : slots) {
    const size_t size = pack_page(std::exchange(data, data + kPageSize), stream_.data() + end);
    const size_t start = std::exchange(end, end + size);
    while ((packs.size() - sent) * kPageSize < end) {
      packs.push_back(slots_.add_pack(packs.empty() ? kNoSlot : packs.back()));
    }
    slots_.set_packing(slot,
                       {packs[sent + start / kPageSize], static_cast<uint16_t>(start % kPageSize),
                        static_cast<uint16_t>(size)});
    if (end >= kBatchBytes) {
      sink(std::span(packs).subspan(sent, kMaxBatchPages), stream_.data());
      sent += kMaxBatchPages;
      end -= kBatchBytes;
      std::memcpy(stream_.data(), stream_.data() + kBatchBytes, end);
    }
  }
  if (end > 0) {
    std::memset(stream_.data() + end, 0, round_up(end, kPageSize) - end);
    sink(std::span(packs).subspan(sent), stream_.data());
  }
  slots_.release(packs);
  return packs;
}

void unpack_page(Bytes packed, std::byte* page) {
  if (packed.size() == kPageSize) {
    std::memcpy(page, packed.data(), kPageSize);
    return;
  }
  // The seal has shown that these are the bytes that were written.
  CHECK(LZ4_decompress_safe(reinterpret_cast<const char*>(packed.data()),
                            reinterpret_cast<char*>(page), static_cast<int>(packed.size()),
                            kPageSize) == kPageSize);
}

}  // namespace spillway::pager
