#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "donor/slab_header.h"
#include "env/environment.h"
#include "protocol/messages.h"

namespace spillway {

struct Departure;
struct Tenant;

// Bit i stands for the i-th of the blocks of a slab.
using BlockMask = uint64_t;
static_assert(kBlocksPerSlab <= 8 * sizeof(BlockMask));

// What a slab's record says of its place on disk. A place with either stamp holds all that has been
// acknowledged, except in the changed blocks. Of any other place nothing is known.
struct DiskProof {
  DiskStamp stamp;
  DiskStamp next_stamp;  // The last that was sent to the disk.
  BlockMask changed = 0;

  bool accepts(const DiskStamp& found) const { return found == stamp || found == next_stamp; }
};

struct Slab {
  Tenant& tenant;
  SlabId id;
  uint64_t size;  // The donor's slab size, unless it has been kept from before a restart.
  std::unique_ptr<MemorySlab> memory;    // None once parked.
  std::unique_ptr<DiskSlab> disk;        // None on a donor that has no disk.
  std::unique_ptr<MemoryRecord> record;  // None where memory does not outlast the process.
  SlabHeader header;                     // Only Ledger::change_header() changes it.
  Standing standing = Standing::kLent;
  bool parking = false;  // Its memory goes as soon as all of it is saved.
  uint64_t reads = 0;

  std::shared_ptr<void> while_in_memory = std::make_shared<bool>();

  // Only if `disk` is in an earlier directory: what was copied of it to the present one. It is not
  // known to be whole, but is all that the next donor finds if that directory has gone.
  std::unique_ptr<DiskSlab> copied_place;

  // For the Stamper.
  DiskProof proof;
  std::optional<BlockMask> changed_since_stamping;  // While a stamp is on its way.
  std::optional<Instant> stamp_due_at;              // While it is in the queue.

  // For the Saver.
  uint32_t written_end = 0;  // All beyond this is zero.
  Instant written_at{};
  bool was_unsaved = false;       // At any time since its last stamp.
  bool ever_saved = false;        // Any part of it.
  bool rewritten = false;         // Since then.
  BlockMask dirty = 0;            // Written since they last set out for the disk.
  std::vector<bool> dirty_pages;  // The same, more exactly. Empty unless its disk gathers.
  uint32_t dirty_page_count = 0;
  uint64_t saving_bytes = 0;     // On their way there.
  uint64_t unsaved_bytes = 0;    // What the disk has yet to write for it, those included.
  uint64_t unlimited_bytes = 0;  // The same, if it is in its holders' custody.
  std::optional<std::list<Slab*>::iterator> place_in_queue;  // While any block is dirty.

  // For the Reclaimer.
  Instant recalled_at{};
  bool kept = false;   // The volume answered the recall: it holds pages.
  bool spare = false;  // And they have enough other copies.
  // For the Leaver: while it has a ticket.
  std::shared_ptr<Departure> departure;
  // For FairShare: how long since it was asked to leave.
  std::optional<Duration> ousted_for;
  // For the Unparker: the disk has failed to read it, and is not asked again before this.
  Instant unreadable_until{};

  // Only a stamp tells the disk where gathered pages lie.
  bool may_leave_memory() const {
    return unsaved_bytes == 0 && (proof.changed == 0 || !disk || !disk->is_gathering());
  }
  bool is_writable() const { return memory && !parking; }
  bool takes_writes() const { return is_writable() && header.state == SlabState::kOpen; }
};

}  // namespace spillway
