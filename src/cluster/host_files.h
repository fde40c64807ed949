#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "env/address.h"
#include "os/file.h"

namespace spillway {

// A cluster modelled on one machine, each host a process.
struct ClusterPlan {
  Path directory;
  uint32_t hosts = 0;
  uint32_t racks = 0;
  uint64_t lend_bytes = 0;
  uint64_t slab_bytes = 0;  // Zero leaves the agent's default.
  uint32_t delay_us = 10;
  bool serf = false;     // Whether peers and racks come from a Serf agent on each host.
  std::string settings;  // More lines of TOML for every agent.
};

// The files of one modelled host.
struct HostFiles {
  Path directory;
  Address serf_rpc;  // Known only to write_cluster().

  Path config() const { return directory / "agent.toml"; }
  Path socket() const { return directory / "agent.sock"; }
  Path pid() const { return directory / "agent.pid"; }
  Path log() const { return directory / "agent.log"; }
  Path slab_memory() const { return directory / "slab-memory"; }

  Path serf_config() const { return directory / "serf.json"; }
  Path serf_pid() const { return directory / "serf.pid"; }
  Path serf_log() const { return directory / "serf.log"; }
};

// Whether the hosts get a fresh secret and new addresses, or those of the directory's last cluster.
enum class Identity : uint8_t { kNew, kKept };

// Writes every host's configuration.
Result<std::vector<HostFiles>> write_cluster(const ClusterPlan& plan, Identity identity);

// Frees what write_cluster() put outside the directory.
void remove_shared_tables(const Path& directory);

// The hosts that were ever configured in this directory.
Result<std::vector<HostFiles>> find_hosts(const Path& directory);

}  // namespace spillway
