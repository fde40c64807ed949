#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "control/messages.h"
#include "os/scribe.h"
#include "volume/release_message.h"

namespace spillway {

// Keeps a file for each of this host's borrowers, from its first word until its donors have
// confirmed its death, so that the next agent knows all that this one did.
//
// Each is kept twice. The copy beside the control socket is written before anything is done that
// depends on it, unless its file system hangs, and outlasts the agent. The copy on the disk
// outlasts a reboot too, and is never waited for.
class BorrowerRecords {
 public:
  using Key = std::string;

  static Result<std::unique_ptr<BorrowerRecords>> open(const Path& socket,
                                                       const Path& disk_directory, std::string host,
                                                       bool never_cloned);

  // What earlier agents have left.
  std::map<Key, BorrowerRecord> load() const;

  // This disk may be a copy of a living host's. So a record from another boot counts only if the
  // host's name, hardware and address are the same. The last is not known until the network is up.
  // One of this boot also counts if its volume is seen to live here.
  bool is_foreign(const BorrowerRecord& record) const;
  // Cards come and go. If it says that one has, the records of the living must be saved again.
  bool follow_hardware();
  // If its borrower knows this host's agent by an earlier `socket`, leaves the new one's path
  // there.
  void invite(const BorrowerRecord& record);
  // Gives it this host's name, hardware and address. While the network is down, the last stays.
  void claim(BorrowerRecord& record) const;
  // None while its volume seems to live. Only this kernel or the borrower itself can make a death
  // known. A reboot can at best be attested, since the machine may be an exact copy of one that is
  // suspended. Where it is `never_cloned`, that is proof.
  std::optional<Death> death_of(const BorrowerRecord& record) const;
  // Whether a process on this host has that volume, even one of which no record is left.
  bool is_in_use(VolumeId volume) const {
    return disk_locks_.is_held(static_cast<uint64_t>(volume));
  }
  // For its record. None unless the borrower is seen to hold its lock on the disk right now.
  LastingLocks::Identity disk_lock_of(const Enrolment& enrolment) const;

  // Failures are logged, and tried again by retry_failures().
  void save(const Key& key, const BorrowerRecord& record);
  // For a change that does not matter after a reboot.
  void save_until_reboot(const Key& key, const BorrowerRecord& record);
  void remove(const Key& key);
  void retry_failures();

  // The latest known deaths are kept on the disk beyond their records, for donors that ask.
  // Each is named as the volume's marker is, or else by its key.
  void save_death(const Key& key, const Enrolment& dead);
  void remove_death(const VolumeCredential& credential);
  std::optional<VolumeCredential> credential_if_dead(VolumeId volume) const;

 private:
  struct PastDeath {
    Key name;
    VolumeId volume;
    VolumeCredential credential;
  };

  BorrowerRecords(const Path& socket, const Path& disk_directory, std::string host,
                  bool never_cloned);

  void load_deaths();
  std::string host_with(const std::string& hardware) const { return name_ + " on " + hardware; }
  bool names_this_host(const BorrowerRecord& record) const;
  std::string encode(BorrowerRecord record) const;
  bool is_from_this_machine(const BorrowerRecord& record) const;
  LifeLock::State disk_lock_state(const BorrowerRecord& record) const;

  const Path socket_;
  const Path runtime_;
  const Path durable_;
  const Path deaths_;
  std::deque<PastDeath> saved_deaths_;  // Oldest first.
  const bool never_cloned_;
  const std::string name_;
  std::string hardware_;
  const LastingLocks disk_locks_;
  Scribe runtime_scribe_;
  Scribe disk_scribe_;
};

}  // namespace spillway
