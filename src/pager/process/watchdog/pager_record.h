#pragma once

#include <array>
#include <atomic>
#include <climits>
#include <span>

#include "base/clock.h"
#include "container/cgroups/cgroup.h"

namespace spillway {

// What a pager and its watchdog share: above all, what must be undone if the pager dies. It is kept
// in a file, which both hold locked, so that the agent can undo it if both die.
class PagerRecord {
 public:
  enum class Afterwards : uint8_t { kRemoveCgroup, kRestoreCgroup };
  // Of the freezing that the watchdog does while the pager is stopped.
  enum class Frozen : uint8_t { kNo, kUnderWay, kYes };

  struct Contents {
    uint32_t format = 3;
    Afterwards afterwards{};
    std::array<char, 40> boot{};
    std::array<char, PATH_MAX> cgroup{};
    uint64_t cgroup_id = 0;
    std::array<char, 32> unthrottled{};

    // Set before the pager enters any process.
    std::atomic<bool> engaged = false;
    // The container's processes when they were last listed, in ticks since the boot. Zero ends the
    // list. Those that do not fit are known by their ancestors.
    std::array<std::atomic<pid_t>, 2048> members{};
    std::atomic<uint64_t> listed_at = 0;
    // The cgroup's own limit, if the pager may have put another in its place.
    std::atomic<uint64_t> configured_limit = 0;
    // Of the FdKeepAlive, by which paged processes that have left the cgroup are known.
    std::atomic<uint64_t> ring = 0;
    std::atomic<Frozen> frozen = Frozen::kNo;
    std::atomic<bool> shielded = false;  // Whether the watchdog has an OomShield to take down.
    // While it is frozen on cgroup v2: a descriptor of the pager's and the watchdog's that is
    // readable once somebody else has written cgroup.freeze.
    std::atomic<int> freeze_writes = -1;
    // See LimitGate.
    std::atomic<Instant> limit_wanted_back_until{};
  };

  static Path folder_beside(const Path& agent_socket) { return Path(agent_socket) += ".pagers"; }

  // If no file can be made, it warns and does without.
  static Result<PagerRecord> create(const Path& folder, const Cgroup& cgroup,
                                    Afterwards afterwards);

  // Cleans up after the pagers that died with their watchdogs, or only after the one of this
  // cgroup. A container that has yet to die is left for the next call.
  static void clean_up_abandoned(const Path& folder, const Path& only_cgroup = {});

  // The pager that has a record of this cgroup there, if it lives and is in our PID namespace.
  static std::optional<pid_t> pager_of(const Path& folder, const Cgroup& cgroup);

  Contents* operator->() const { return contents_.get(); }

  // One thread at a time.
  void note_members(std::span<const pid_t> processes) const;

  // For the pager and the watchdog. If the container's owner has paused it since the watchdog froze
  // it, that freeze is the owner's to end.
  void leave_owners_pause() const;

  // Each may be repeated.
  void thaw(const Cgroup& cgroup) const;
  void restore(const Cgroup& cgroup) const;
  // Whether there were any.
  bool kill_strays() const;
  // Nothing is left to undo.
  void remove() const;

 private:
  PagerRecord() = default;

  Status map(int flags);
  bool clean_up() const;
  std::vector<pid_t> paged_job_among(std::vector<pid_t> processes) const;

  Path path_;
  Fd file_;
  std::shared_ptr<Contents> contents_;
};

}  // namespace spillway
