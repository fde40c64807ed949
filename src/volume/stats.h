#pragma once

#include <cstdint>

#include "base/wait_counts.h"

namespace spillway {

struct VolumeStats {
  // Bytes of pages, each page counted once however many copies it has.
  uint64_t stored_bytes = 0;
  uint64_t remote_bytes = 0;  // With a copy on a donor.
  uint64_t disk_bytes = 0;    // With a copy on local disk.
  // With a copy that is gone, damaged, parked or not known to exist; or in fewer racks or zones
  // than promised.
  uint64_t degraded_bytes = 0;
  // Of those: all copies are there and survive a rack, but not a rack and a host, as promised.
  uint64_t crowded_bytes = 0;
  uint64_t makeshift_bytes = 0;    // Placed otherwise than asked, for lack of hosts, racks or room.
  uint64_t spareless_bytes = 0;    // Unreadable if one more of their copies fails, or already.
  uint64_t lost_bytes = 0;         // With too few copies left, or out of reach past a deadline.
  uint64_t unreachable_bytes = 0;  // Not lost, but too many of their donors are silent or refuse.

  uint64_t leased_bytes = 0;    // Of slabs on donors.
  uint64_t metadata_bytes = 0;  // The page table and the maps of the slabs.
  uint64_t donors = 0;
  uint64_t slow_donors = 0;
  bool waiting_for_room = false;

  // Totals since the start.
  uint64_t pages_out = 0;
  uint64_t pages_in = 0;
  uint64_t pages_lost = 0;     // Page-ins that failed.
  uint64_t pages_damaged = 0;  // Copies that failed their seal.
  uint64_t pages_repaired = 0;
  uint64_t pages_moved = 0;  // By compaction, or to a better place.
  uint64_t hedged_reads = 0;
  uint64_t rerouted_writes = 0;
  uint64_t failed_handshakes = 0;  // For another version or another secret.
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  WaitCounts waits;  // As told to note_wait().
};

}  // namespace spillway
