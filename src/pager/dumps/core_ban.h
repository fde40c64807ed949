#pragma once

#include <sys/resource.h>

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "pager/spaces/space_registry.h"

namespace spillway::pager {

// Keeps paged processes from dumping core while the pager could not complete the dump. It sets
// their soft RLIMIT_CORE to 1, the one value that the kernel obeys for a pipe too. Thread-safe.
class CoreBan {
 public:
  CoreBan(const Cgroup& cgroup, const SpaceRegistry& spaces) : cgroup_(cgroup), spaces_(spaces) {}

  // Given a reason, bans every process that is paged. All others get their own limits back: a
  // program that a banned process execs inherits the ban, but has no evicted pages.
  void review(std::optional<std::string> reason);
  // For a process that the pager has just attached to.
  void admit(pid_t process);

  std::optional<std::string> reason_for(pid_t process) const;

 private:
  void set_banned(pid_t process, bool banned);
  rlim_t own_limit_of(pid_t process) const;

  const Cgroup& cgroup_;
  const SpaceRegistry& spaces_;
  mutable std::mutex mutex_;
  std::optional<std::string> reason_;
  std::map<pid_t, rlim_t> own_limits_;  // Of those that are banned.
  std::optional<rlim_t> lowest_own_limit_;
  bool warned_ = false;
};

}  // namespace spillway::pager
