#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/size.h"
#include "os/file.h"
#include "volume/protection.h"

namespace spillway::swap {

// As a borrower, an area is called this and its number.
constexpr std::string_view kAreaNamePrefix = "swap-";
constexpr const char* kProtectionSetting = "protection";

// What a host's swap is made with. It is fixed until the swap is next turned off.
struct Settings {
  std::string host;
  Path agent_socket;
  uint32_t areas = 4;
  bool is_split = false;  // One area was asked for, and two were made.
  uint64_t size = 0;      // Of all areas together.
  std::string transport;  // Empty for the best that the kernel has.
  // Lets the server run without the privileges that keep it moving when the whole host is short of
  // memory. Off because such a host could hang; `cluster up` turns it on, since it often runs in a
  // container. See journal/swap-server.md.
  bool modelled = false;
  bool is_fenced_though_modelled = false;  // See journal/bug-991-modelled-swap-paged-bystanders.md.
  // Says that any cgroup may be paged, so that the host itself can use more than its memory. Off
  // because system services would then wait for donors too; turn it on for a host that is given
  // over to one job. See journal/swap-fence.md.
  bool page_whole_host = false;
  // Gives the whole host huge pages of this size, which saved jobs 12% in time. Off because any
  // program that touches its memory sparsely then takes more, and can be killed for it. Set it to
  // 64 KiB on a host that has no such program. journal/larger-folios.md has the gain.
  uint64_t huge_page_size = 0;
  // Turns the kernel's zswap on in front of the areas. Without read-ahead, a tier of that kind took
  // DuckDB from 1.54 to 1.29. Off because with read-ahead six engines gained nothing: 1.50 against
  // 1.51. Try it where donors are far away. See journal/compressed-tier.md.
  bool compressed_tier = false;
  // The agent's settings that a volume takes only when it is made, by their names.
  std::map<std::string, std::string> of_volumes;

  // The names of the agent's settings in which `wanted` differs.
  std::vector<std::string> changes_in(const Settings& wanted) const;
  // A machine is one real host, whatever that is called and wherever its agent listens.
  bool is_of_the_same_host_as(const Settings& other) const { return !modelled && !other.modelled; }
  Result<Protection> protection() const;
  bool closes_version1_cgroups() const {
    return (!modelled || is_fenced_though_modelled) && !page_whole_host;
  }
  // On cgroup v2. Any other host has them closed by its package.
  bool closes_systemd_units() const { return modelled && closes_version1_cgroups(); }
  uint64_t area_size() const { return round_down(size / areas, kHugePageSize); }

  // One line of JSON, with the format's version.
  std::string to_string() const;
  static Result<Settings> parse(std::string_view text);
};

}  // namespace spillway::swap
