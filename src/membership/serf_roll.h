#pragma once

#include <map>
#include <string>
#include <vector>

#include "membership/serf_client.h"
#include "volume/options.h"

namespace spillway {

// The operator's tag: the rack of a host whose configuration names none.
constexpr const char* kRackTag = "rack";
// The two that an agent sets on its own member.
constexpr const char* kDonorAddressTag = "spillway";
constexpr const char* kDonorRackTag = "spillway_rack";

// The donors that Serf has named. Policy only: it asks nothing and stores nothing.
//
// A dead host on the list costs a probe, but a live one that is missing sends pages to disk. So
// the roll is slow to forget, and trouble with Serf is not taken for trouble with a donor: only a
// member that has left is struck off at once.
class SerfRoll {
 public:
  // How long a donor stays once Serf knows it no more, or knows it without its tags, as after a
  // restart of the Serf agent there.
  static constexpr Duration kMemory = 1h;
  // Whoever listens in Serf's place could otherwise fill the agent's memory and disk. Serf itself
  // allows 512 bytes for all of a member's tags. Past the count, those named longest ago go.
  static constexpr size_t kLongestName = 512;
  static constexpr size_t kMostDonors = 20'000;
  // The list goes to each borrower in one message. Past this it names no more racks, which
  // borrowers then learn from the donors.
  static constexpr size_t kMostRackBytes = 256 * kKiB;

  // From what to_text() gave. A damaged text gives an empty roll.
  static SerfRoll from_text(std::string_view text, Instant now);
  std::string to_text() const;

  void update(const SerfMember& self, const std::vector<SerfMember>& members, Instant now);

  // Sorted, and with no address twice.
  std::vector<Candidate> candidates() const;
  // This host's own rack tag; empty if it has none.
  const std::string& own_rack() const { return own_rack_; }
  // The id of the boot in which Serf last answered.
  const std::string& boot() const { return boot_; }
  void set_boot(std::string boot) { boot_ = std::move(boot); }

 private:
  struct Entry {
    Candidate candidate;
    Instant last_named;
  };

  void note(const std::string& name, Entry entry);
  void trim();

  std::map<std::string, Entry> donors_;  // By the name of their member.
  std::string own_rack_;
  std::string boot_;
};

}  // namespace spillway
