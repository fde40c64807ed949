#pragma once

#include <optional>

#include "agent/attach_scope.h"
#include "agent/governor.h"
#include "agent/local_loans.h"
#include "control/messages.h"
#include "membership/membership.h"
#include "swap/settings.h"

namespace spillway {

// An agent's configuration file, checked. docs/configuration.md describes each setting.
struct AgentConfig {
  Path file;
  std::string text;  // What the file held.
  Path socket = kDefaultAgentSocket;
  Path pid_file;  // Empty for none.
  Path secret_file;
  std::optional<Address> metrics;
  DonorOptions donor;  // With no rack, if Serf is to supply it.
  uint64_t park_limit = 1024 * kGiB;
  uint32_t disk_floor_percent = 20;  // A kubelet evicts pods at 10, and for its images at 15.
  bool never_cloned = false;         // See BorrowerRecords::death_of().
  bool metrics_show_pods = false;
  Terms terms;                       // But for the candidates, which membership supplies.
  bool names_engine = false;         // Otherwise the host may be meant only to lend.
  bool kubelet_allows_swap = false;  // Believed only while no kubelet can be examined.
  swap::Settings swap;
  MembershipOptions membership;
  Governor::Settings governor;
  LocalLoans::Settings local_loans;
  // Reclaims when this cgroup runs short, as well as when the host does. The gain was not measured.
  // Off because an agent usually has no limit of its own; turn it on if it runs under one. See
  // journal/headroom.md.
  Path watched_cgroup;
  // Gives containers an allowance that name none. The gain was not measured. Off because it opts in
  // every container beneath it; turn it on for a slice of jobs. See journal/owners-limits.md.
  AttachScope attach_scope;
  uint32_t total_multiple = 3;  // Zero for no total.
};

// Reads the file, and the secrets that it names. An error gives the line and the setting.
Result<AgentConfig> load_config(const Path& file);
// The same for a file that has been read already, and without the secrets.
Result<AgentConfig> parse_config(const Path& file, std::string_view text);

// The settings that are written otherwise in `wanted`, and that a reload does not apply.
std::vector<std::string> changes_needing_restart(const AgentConfig& running,
                                                 const AgentConfig& wanted);

}  // namespace spillway
