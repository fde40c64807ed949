#pragma once

#include <deque>
#include <map>
#include <memory>

#include "agent/borrower_records.h"
#include "protocol/volume_key.h"
#include "volume/release_message.h"

namespace spillway {

// Has the slabs of this host's dead borrowers deleted. It repeats each release message until the
// donor has confirmed it: one that refuses connections may be behind a firewall, or come back with
// the slabs on its disk. It does the same, ever more seldom, for a donor that asks it to.
// A donor that it misses, or that a power cut or a backup takes back in time, asks: see
// Roster::answer_whose().
class Reaper {
 public:
  // `terms` are read anew for each message.
  Reaper(const Environment& env, BorrowerRecords& records, const Terms& terms);

  // Its record is removed when all its donors have been told. Those that are `known` to have had
  // slabs come first.
  void release(const BorrowerRecords::Key& key, const Enrolment& dead, Death death,
               const std::vector<Address>& known);
  // Says no more of a volume with a state folder that has enrolled, whatever it was taken for.
  void spare(const Enrolment& living);
  // A donor forgets a report when it restarts. Those that are to be repeated go out now.
  void repeat_reports_of(const PublicKey& volume);
  // For an operator who knows that these volumes are dead: a release for each that it takes for
  // dead too. No other is signed, so that a mistaken id costs a living volume nothing.
  std::vector<SignedRelease> sign_releases(const std::vector<VolumeId>& volumes) const;

 private:
  struct DeadVolume {
    BorrowerRecords::Key key;
    VolumeCredential credential;
    DeathReport report;
    Instant noticed_at;
    size_t donors_left = 0;
  };

  // What one donor has yet to be told, one message at a time.
  struct Backlog {
    std::deque<std::shared_ptr<DeadVolume>> volumes;
    std::unique_ptr<ReleaseMessage> message;
  };

  void enqueue(const Address& donor, std::shared_ptr<DeadVolume> volume);
  void send_some();
  void on_message_ended(Address donor);
  void drop_first(Backlog& backlog);

  Environment env_;
  BorrowerRecords& records_;
  const Terms& terms_;
  // Each of these donors is ready, resting or being called. A call that fails takes seconds, so
  // those that have rested after one give way to all that are ready.
  std::map<Address, Backlog> backlogs_;
  std::deque<Address> ready_;
  std::deque<std::pair<Instant, Address>> resting_;
  std::multimap<Instant, std::pair<Address, std::shared_ptr<DeadVolume>>> to_repeat_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
