#pragma once

#include "base/clock.h"

namespace spillway {

// What a volume does about a deadline on its host's page-outs, as when local loans are called.
struct Hurry {
  enum class Role : uint8_t {
    kNone,
    // Its own page-outs have the deadline. They wait only briefly for silent donors, and during the
    // disk's turn they go straight to local disk, if that has room. They move to donors afterwards.
    kOwing,
    // It has met the deadline, and other volumes have not. During the disk's turn its page-outs
    // wait, and so in the end do its program's faults, to leave the disk to those.
    kGivingWay,
  };

  // By then the deadline is past, and the volume goes back to its usual ways.
  static constexpr Duration kLongestDiskTurn = 3s;

  Role role = Role::kNone;
  Instant to_disk_at = Instant::max();  // When the disk's turn begins.

  bool is_disks_turn(Instant now) const {
    return role != Role::kNone && now >= to_disk_at && now - to_disk_at < kLongestDiskTurn;
  }
  bool sends_to_disk(Instant now) const { return role == Role::kOwing && is_disks_turn(now); }
  bool holds_back(Instant now) const { return role == Role::kGivingWay && is_disks_turn(now); }
  // When one of those next changes by itself.
  Instant next_change(Instant now) const {
    return is_disks_turn(now) ? to_disk_at + kLongestDiskTurn
           : now < to_disk_at ? to_disk_at
                              : Instant::max();
  }

  bool operator==(const Hurry&) const = default;
};

}  // namespace spillway
