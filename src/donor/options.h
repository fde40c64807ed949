#pragma once

#include <functional>
#include <optional>

#include "base/clock.h"
#include "base/size.h"
#include "env/address.h"
#include "protocol/cluster.h"
#include "protocol/peer_messages.h"

namespace spillway {

struct DonorOptions {
  Site site;
  Address listen;
  ClusterSecrets secrets;
  // For the host's key. It should last as long as the disk. Without it, only the name tells hosts
  // apart.
  std::optional<Digest> host_secret;
  PublicKey operator_key{};  // Whose signature deletes a silent volume's slabs. Zero for nobody's.
  uint64_t slab_size = kDefaultSlabSize;
  uint64_t offer = 0;  // The most to lend.
  // So much of the offer, rounded down to whole slabs, is lent only for repairs. See
  // journal/bug-1370-page-outs-take-the-room-for-repair.md.
  uint32_t reserve_percent = 10;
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
  // unless the volumes move their pages in time. See Ledger::find_disk_for() for exceptions.
  bool has_disk = true;
  // Other donors use the same disk, so a volume would gain nothing by going to them for a quicker
  // one. Off, because a real host has one agent; `cluster up` turns it on. The gain was not
  // measured. See journal/write-behind.md.
  bool disk_is_shared = false;
  // This much may be acknowledged from memory alone, and saved only when it must be parked. If all
  // that is lent fits, nothing reaches the disk in calm. Off, because a reclaim is late if the
  // disk cannot write this much by the deadline and the borrowers do not move it, and because a
  // crash loses these copies. Set it where the host can wait for its memory. See
  // journal/remote-memory.md.
  uint64_t unsaved_limit = 0;
  uint64_t save_size = 4 * kMiB;  // Of all the writes through at once, or one save of a quiet slab.
  // How much parking to have under way at once, if that is more than a few slabs.
  uint64_t parking_window = 64 * kMiB;

  // Bytes a second that it sends to other donors for stripes that still have two copies.
  uint64_t repair_rate = 1 * kGiB;

  // Whether volumes may put slabs in their holders' custody. Page-outs to those wait for no disk,
  // and in a reclaim the donors move them among themselves. Off, and no setting turns it on: no
  // volume asks for it yet, and any holder of the secret could escape `unsaved_limit` with it, and
  // make reclaims late. Turn it on when volumes keep three copies in memory alone. See
  // journal/bug-2210-donors-obey-any-charter.md.
  bool accepts_holders_custody = false;
  // Whether this is the address of a member of the cluster. Borrowers name the addresses that it is
  // to copy from, and it calls no other. If unset, it calls any.
  std::function<bool(const Address&)> is_peer;

  // What this host's agent knows of a volume that names it in its charters. Any donor may ask.
  std::function<WhoseAnswer(const WhoseQuestion&)> answer_whose;
  // Whether a volume lives on this host, by whatever name its donors know that.
  std::function<bool(VolumeId)> is_own_volume;

  uint64_t reserve_of(uint64_t bytes) const {
    return bytes / slab_size * reserve_percent / 100 * slab_size;
  }
  bool writes_through() const { return has_disk && unsaved_limit == 0; }
};

}  // namespace spillway
