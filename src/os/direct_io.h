#pragma once

// Transfers to and from a file that bypasses the page cache. They block, and all their memory must
// be aligned to a page.

#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/size.h"
#include "env/disk.h"

namespace spillway {

// A direct write pins its memory until the disk is done, which may be never. So slabs go through a
// buffer of this size, one for each thread.
constexpr size_t kDiskBufferSize = 512 * kKiB;
MutableBytes disk_buffer();

Status read_at(int file, uint64_t position, MutableBytes data);
Status write_at(int file, uint64_t position, Bytes data);

struct Transfer {
  uint64_t position;
  MutableBytes space;
};

constexpr size_t kMaxTransfers = 64;  // At once.
// Between two places that are better taken as one.
constexpr uint64_t kLargestGap = 8 * kPageSize;

// Writes that overlap must agree.
Status write_at_once(int file, std::vector<Transfer> writes);

// As many of the first extents as ascend within `reach` bytes, and at least one. They go as one,
// gaps and all: on a busy disk they would otherwise each wait their turn in its queue.
std::span<const Extent> first_run(std::span<const Extent> extents, size_t reach);
// Puts the extents' bytes one after another. Those that fit in `scratch` together take one read.
Status read_extents(FilePlace slab, std::span<const Extent> extents, MutableBytes data,
                    MutableBytes scratch);

// Reads a page from each position, which may be anywhere, through the disk_buffer(). Those near
// each other go as one, and all the reads at once.
Status read_pages(int file, std::span<const uint64_t> positions, MutableBytes data);

}  // namespace spillway
