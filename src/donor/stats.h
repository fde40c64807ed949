#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "env/address.h"
#include "protocol/messages.h"

namespace spillway {

struct ReclaimReport {
  uint64_t freed_bytes = 0;    // What the system got back.
  uint64_t parked_bytes = 0;   // The part of that which went to disk.
  uint64_t overdue_bytes = 0;  // Not back by the deadline, since its pages are on no disk here.
  Duration took{};
  bool is_late = false;  // Memory is overdue, or the system got it later than is promised.
};

struct DonorStats {
  uint64_t offer_bytes = 0;
  uint64_t lent_bytes = 0;           // In memory.
  uint64_t parked_bytes = 0;         // On disk.
  uint64_t abandoned_bytes = 0;      // The part of that whose volumes are said to have died.
  uint64_t retained_bytes = 0;       // On disk too, but counted apart: see Tenant::is_retained().
  uint64_t overdue_bytes = 0;        // Still lent, though a reclaim should have had it back.
  uint64_t unsaved_bytes = 0;        // Lent, written, and not yet on disk.
  uint64_t unsaved_limit_bytes = 0;  // Beyond this, a reclaim may be late.
  uint64_t disk_unfit = 0;           // 1 while the disk fails, or is too slow for that limit.
  uint64_t volumes = 0;
  uint64_t connections = 0;

  // Totals since the start.
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t saved_bytes = 0;
  uint64_t copied_out_bytes = 0;  // To other donors.
  uint64_t copied_in_bytes = 0;
  uint64_t copies_made = 0;  // Slabs that have come whole from other donors.
  uint64_t copies_failed = 0;
  uint64_t delayed_writes = 0;  // Held up by a disk that had fallen behind.
  uint64_t leases_granted = 0;
  uint64_t leases_refused = 0;
  uint64_t leases_expired = 0;     // Counts volumes.
  uint64_t slabs_ousted = 0;       // Asked of volumes that had more than their share.
  uint64_t slabs_left = 0;         // Dropped because other holders had promised to stay.
  uint64_t slabs_left_to_one = 0;  // Those for which only one rack had.
  uint64_t reclaims = 0;
  uint64_t late_reclaims = 0;
  uint64_t reclaimed_bytes = 0;
  uint64_t dropped_bytes = 0;         // Of silent volumes, by `park_grace` or by an operator.
  uint64_t rejected_connections = 0;  // For a wrong secret or version, or a bad frame.
};

// One volume that holds slabs here.
struct TenantStats {
  std::string name;  // As the volume gave it, made printable.
  uint64_t lent_bytes = 0;
  uint64_t parked_bytes = 0;
  bool connected = false;
  std::string host;  // The borrower's, by its own word, escaped.
  Address origin;    // Where it calls from, with no port.
  VolumeId id{};
  bool is_silent = false;  // Its lease has run out.
};

}  // namespace spillway
