#pragma once

// Every number that a host reports, named once for the status and the metrics alike.

#include <array>

#include "base/local_loan.h"
#include "base/size.h"
#include "donor/stats.h"
#include "volume/stats.h"

namespace spillway {

enum class FigureKind : uint8_t { kGauge, kCounter };

template <typename Stats>
struct Figure {
  const char* name;
  uint64_t Stats::*value;
  FigureKind kind;
  const char* help;
};

// clang-format off
#define FIGURE(name, kind, help) \
  Figure<DonorStats>{#name, &DonorStats::name, FigureKind::kind, help}
inline constexpr std::array kDonorFigures = {
    FIGURE(offer_bytes, kGauge, "The most that this host will lend now."),
    FIGURE(lent_bytes, kGauge, "Memory in leased slabs."),
    FIGURE(parked_bytes, kGauge, "Slabs parked on this host's disk."),
    FIGURE(abandoned_bytes, kGauge, "Parked slabs whose borrowers seem to have died in a reboot."),
    FIGURE(retained_bytes, kGauge, "Slabs of hosts that have rebooted, on disk until forgotten."),
    FIGURE(overdue_bytes, kGauge, "Lent memory that a late reclaim still waits for."),
    FIGURE(unsaved_bytes, kGauge, "Lent memory that a reclaim would have to write to disk."),
    FIGURE(unsaved_limit_bytes, kGauge, "How much of that a reclaim can save in time, with slack."),
    FIGURE(disk_unfit, kGauge, "1 while the disk fails or is too slow, and borrowers must leave."),
    FIGURE(volumes, kGauge, "Volumes that hold slabs here."),
    FIGURE(connections, kGauge, "Open connections from borrowers."),
    FIGURE(read_bytes, kCounter, "Pages served to borrowers."),
    FIGURE(written_bytes, kCounter, "Pages taken from borrowers."),
    FIGURE(saved_bytes, kCounter, "Lent memory written to this host's disk."),
    FIGURE(delayed_writes, kCounter, "Writes held up by a disk that had fallen behind."),
    FIGURE(leases_granted, kCounter, "Slabs leased."),
    FIGURE(leases_refused, kCounter, "Requests for a slab that were refused."),
    FIGURE(leases_expired, kCounter, "Volumes that fell silent for a whole lease."),
    FIGURE(slabs_ousted, kCounter, "Slabs asked of volumes with more than their fair share."),
    FIGURE(slabs_left, kCounter, "Slabs dropped because other donors had promised to keep theirs."),
    FIGURE(slabs_left_to_one, kCounter, "Those for which, out of time, one rack had to do."),
    FIGURE(copied_out_bytes, kCounter, "Bytes of slabs sent to other donors."),
    FIGURE(copied_in_bytes, kCounter, "Bytes of slabs fetched from other donors."),
    FIGURE(copies_made, kCounter, "Slabs fetched whole from other donors."),
    FIGURE(copies_failed, kCounter, "Fetches from other donors that broke off."),
    FIGURE(reclaims, kCounter, "Reclaims, whether asked for or automatic."),
    FIGURE(late_reclaims, kCounter, "Reclaims whose memory was not all back within 2 s."),
    FIGURE(reclaimed_bytes, kCounter, "Memory that reclaims gave back to the system in time."),
    FIGURE(dropped_bytes, kCounter, "Silent volumes' slabs deleted by forget or by their age."),
    FIGURE(rejected_connections, kCounter, "Connections closed for a wrong secret or a bad frame."),
};
#undef FIGURE

#define FIGURE(name, kind, help) \
  Figure<VolumeStats>{#name, &VolumeStats::name, FigureKind::kind, help}
inline constexpr std::array kVolumeFigures = {
    FIGURE(stored_bytes, kGauge, "Pages held, each counted once."),
    FIGURE(remote_bytes, kGauge, "Pages with a copy on a donor."),
    FIGURE(disk_bytes, kGauge, "Pages with a copy on local disk."),
    FIGURE(degraded_bytes, kGauge, "Pages that lack a copy or their spread, or are in doubt."),
    FIGURE(crowded_bytes, kGauge, "Degraded pages that lack only a rack for each copy."),
    FIGURE(makeshift_bytes, kGauge, "Pages placed otherwise than their protection asks."),
    FIGURE(lost_bytes, kGauge, "Pages with too few copies left to be read."),
    FIGURE(unreachable_bytes, kGauge, "Pages that cannot be read until an absent donor answers."),
    FIGURE(leased_bytes, kGauge, "Slabs leased from donors."),
    FIGURE(metadata_bytes, kGauge, "Memory for the page table and the maps of the slabs."),
    FIGURE(donors, kGauge, "Donors that hold slabs of this volume."),
    FIGURE(slow_donors, kGauge, "Donors that are avoided for being much slower than the others."),
    FIGURE(pages_out, kCounter, "Pages paged out."),
    FIGURE(pages_in, kCounter, "Pages paged in."),
    FIGURE(pages_lost, kCounter, "Page-ins that failed."),
    FIGURE(pages_damaged, kCounter, "Copies that failed their seal."),
    FIGURE(pages_repaired, kCounter, "Pages whose protection was restored."),
    FIGURE(pages_moved, kCounter, "Pages moved by compaction, or to a better place."),
    FIGURE(hedged_reads, kCounter, "Late reads that were also asked of another copy."),
    FIGURE(rerouted_writes, kCounter, "Late or refused writes that went elsewhere."),
    FIGURE(failed_handshakes, kCounter, "Calls to donors with another version or another secret."),
    FIGURE(sent_bytes, kCounter, "Traffic to donors."),
    FIGURE(received_bytes, kCounter, "Traffic from donors."),
};
#undef FIGURE

#define FIGURE(name, kind, help) \
  Figure<LocalLoanStats>{"local_" #name, &LocalLoanStats::name, FigureKind::kind, help}
inline constexpr std::array kLocalLoanFigures = {
    FIGURE(offer_bytes, kGauge, "The most that this host will now lend to its own containers."),
    FIGURE(lent_bytes, kGauge, "What they may keep resident beyond their limits."),
    FIGURE(used_bytes, kGauge, "The part of that which is resident."),
    FIGURE(overdue_bytes, kGauge, "Local loans that were called over 2 s ago and are not back."),
    FIGURE(late_returns, kCounter, "Local loans that were not back within 2 s."),
    FIGURE(return_bytes_per_second, kGauge, "How fast local loans could go to this host's disk."),
};
#undef FIGURE
// clang-format on

// Adds to `sum` what a volume's counters gained between two readings.
inline void add_growth(VolumeStats& sum, const VolumeStats& earlier, const VolumeStats& later) {
  for (const auto& figure : kVolumeFigures) {
    if (figure.kind == FigureKind::kCounter) {
      sum.*figure.value += minus_or_zero(later.*figure.value, earlier.*figure.value);
    }
  }
  sum.waits.add_growth(earlier.waits, later.waits);
}

// Adds to `sum` all of a volume's figures that are not counters.
inline void add_present_state(VolumeStats& sum, const VolumeStats& volume) {
  for (const auto& figure : kVolumeFigures) {
    if (figure.kind == FigureKind::kGauge) {
      sum.*figure.value += volume.*figure.value;
    }
  }
  sum.waiting_for_room |= volume.waiting_for_room;
}

}  // namespace spillway
