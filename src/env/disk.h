#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace spillway {

// A run of bytes within a slab. On a real disk both numbers are multiples of kPageSize.
struct Extent {
  uint32_t offset;
  uint32_t size;

  uint32_t end() const { return offset + size; }
};

inline uint64_t total_size(std::span<const Extent> extents) {
  uint64_t total = 0;
  for (const Extent& extent : extents) {
    total += extent.size;
  }
  return total;
}

// A slab is saved in up to this many equal blocks.
constexpr uint64_t kBlocksPerSlab = 64;

// Where a slab begins in a file, which stays open for as long as its Disk lasts.
struct FilePlace {
  int file;
  uint64_t position;
};

// Says which state of a slab a place on disk holds. Later ones are greater; a new place has zero.
struct DiskStamp {
  uint32_t takeovers = 0;  // How often a donor has lent it again without knowing it to be current.
  uint32_t count = 0;
  uint64_t author = 0;

  auto operator<=>(const DiskStamp&) const = default;
};

// A slab's worth of disk. Its operations take effect in
// the order they were asked for and report later, never from inside the call. Destroying it, which
// a callback may do, silences the callbacks that are still due, and frees the space unless it is a
// lasting one.
class DiskSlab {
 public:
  using Written = std::function<void(Status)>;
  using Read = std::function<void(Result<Buffer>)>;

  virtual ~DiskSlab() = default;

  // The buffer holds the extents' bytes one after another. What was never written reads as zeros.
  virtual void read(std::span<const Extent> extents, Read done) = 0;
  // The same, and the buffer may be longer. From `done` on, the caller may use it again.
  virtual void write(std::span<const Extent> extents, std::shared_ptr<const Buffer> data,
                     Written done) = 0;

  // Writes extents from the same places in a MemorySlab, which may be destroyed only after
  // `done` or abandon_saves(). Bytes that change meanwhile may be saved either way, and so may
  // those outside the extents.
  virtual void save(std::span<const Extent> extents, Bytes memory, Written done) = 0;
  // Takes as much room again, unless that is scarce. From then on a save costs about as much as
  // its bytes, and at least a block, however they are scattered; write() is of no use.
  [[nodiscard]] virtual bool start_gathering() = 0;
  virtual bool is_gathering() const = 0;
  // Ends all saves so far at once, however the disk is doing, and silences their callbacks.
  // Each page is left as it was, or as it was to be.
  virtual void abandon_saves() = 0;

  // Gives a lasting slab a new stamp, once all earlier saves have ended. A later process finds
  // gathered pages only where they were at the last stamp.
  virtual void stamp(const DiskStamp& stamp, Written done) = 0;
  // Adds a few bytes to a lasting slab's label, unless it is gathering. Earlier releases ignore
  // them.
  virtual void annotate(Bytes note) = 0;
  // Makes a lasting slab an ordinary one, which no later process will find.
  virtual void erase() = 0;

  // Whether new slabs now go to another disk, so that this one should be emptied.
  virtual bool is_retired() const { return false; }
};

// A lasting slab that an earlier process has left. Its contents may be old or damaged.
struct KeptSlab {
  std::vector<std::byte> label;
  uint64_t size;
  std::unique_ptr<DiskSlab> slab;
  std::vector<std::byte> note;
  DiskStamp stamp;
};

class Disk {
 public:
  virtual ~Disk() = default;

  // Never waits for the disk. Fails, saying why, and with ENOSPC if the disk or its quota is full.
  virtual Result<std::unique_ptr<DiskSlab>> allocate(uint64_t size) = 0;
  // The same, whatever the quota, for one page with which to try the disk.
  virtual Result<std::unique_ptr<DiskSlab>> allocate_probe(uint64_t size) = 0;
  // The same for a slab that outlasts the process, with a label of up to a KiB, until it is erased.
  virtual Result<std::unique_ptr<DiskSlab>> allocate_lasting(uint64_t size, Bytes label) = 0;
  // The size of the files that an earlier process has left, for as long as they are being read.
  virtual uint64_t loading_bytes() const { return 0; }
  // Whether all that is left of those lies in earlier folders, whose disk does not answer.
  virtual bool awaits_only_hung_folders() const { return false; }
  // Call it when that is zero, or to do without those folders, and before allocating a lasting
  // slab. It gives each only once.
  virtual std::vector<KeptSlab> take_kept() = 0;
  // Of the erased slabs that a later process would still find, if this one died now.
  virtual uint64_t erasing_bytes() const { return 0; }
  // Whether there are any such, or any that could not be erased.
  virtual bool may_bring_back_erased() const { return erasing_bytes() != 0; }
  // Whether it hangs in an erasure, or has refused to free room. It keeps trying.
  virtual bool fails_to_clear() const { return false; }

  // About how much more could be allocated. It never waits for the disk.
  virtual uint64_t room() const = 0;
  // How far its file system has fallen below the room that is to be left to others.
  virtual uint64_t bytes_below_floor() const { return 0; }

  // How many destroyed slabs wait to be cleared, ahead of any later read or write.
  virtual size_t releases_queued() const { return 0; }
};

}  // namespace spillway
