#pragma once

#include <optional>

#include "base/clock.h"
#include "base/size.h"
#include "env/address.h"
#include "protocol/cluster.h"

namespace spillway {

struct DonorOptions {
  Site site;
  Address listen;
  ClusterSecrets secrets;
  uint64_t slab_size = kDefaultSlabSize;
  uint64_t offer = 0;  // The most to lend.
  // The most that one volume may hold, parked or not. This and `host_limit` keep room for others;
  // the gain was not measured. Both are off because the fair share does that without leaving memory
  // idle. Set them where borrowers are not trusted. See journal/security.md.
  uint64_t volume_limit = INT64_MAX;
  size_t max_strangers = 4096;  // Connections that have not yet proved the secret.

  // For all the borrowers at one IP address together: the most that they may hold, parked or not;
  // how much they may have parked and still be lent more than a repair needs; and the most
  // connections.
  uint64_t host_limit = INT64_MAX;
  uint64_t host_park_limit = INT64_MAX;
  uint32_t host_connections = 4096;

  // A volume that is silent for this long has its slabs parked.
  Duration lease = 15s;
  // After this much longer they are deleted, even if the disk has room; the gain was not measured.
  // Unset, because the volume
  // may only be paused. Set it where hosts often vanish for good, and their slabs hold up drains.
  // See journal/bug-22-long-pause.md.
  std::optional<Duration> park_grace;
  // By when a reclaim must have handed back or parked everything.
  Duration reclaim_deadline = 1600ms;

  // With a disk, a slab is lent only if there is room to park it. Without one, a reclaim is late
  // unless the volumes move their pages in time. See Ledger::find_disk_for() for one exception.
  bool has_disk = true;
  // Acknowledges writes before the disk has them, so that page-outs do not wait for it: on a
  // saturated disk a lone write took 0.1 ms, against 1.8 to 7. Off, because a reclaim is then late
  // if the disk is suddenly busy, and a restart loses this donor's unsaved copies. Turn it on where
  // the host can wait for its memory. See journal/bug-21-acknowledged-before-saved.md.
  bool write_behind = false;
  // Any at all means writing behind. This much may exist only in memory however slow the disk is.
  // If that is more than the disk writes in the deadline, a reclaim that has to park it all is
  // late, which is why it is off. With 16 GiB, eight threads rewrote 1.4 GiB/s, against 0.6 to
  // 0.7 without. Set it only for benchmarks on one shared disk. See journal/write-behind.md and
  // journal/data-path.md.
  uint64_t unsaved_floor = 0;
  // Bytes a second that the disk is trusted with while there is no measurement. An agent leaves it
  // at zero; only a simulation knows its disks beforehand.
  uint64_t assumed_disk_rate = 0;
  uint64_t save_size = 4 * kMiB;  // Of one write behind, or of all the writes through at once.
  // How much parking to have under way at once, if that is more than a few slabs.
  uint64_t parking_window = 64 * kMiB;

  bool writes_through() const { return has_disk && !write_behind && unsaved_floor == 0; }
};

}  // namespace spillway
