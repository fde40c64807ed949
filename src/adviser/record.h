#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/messages.h"
#include "engine/sizes.h"

namespace spillway::adviser {

// The contents of a cgroup's files, by their names.
using Settings = std::map<std::string, std::string>;

// All that the next agent needs to take a container on again, and that `run` needs for its report.
// It is an extended attribute of the cgroup's directory, so it is written in one step and without
// waiting for a disk, and it ends with the cgroup. Reading or writing one takes CAP_SYS_ADMIN.
struct Record {
  std::string agent;  // See agent_name().
  std::string cgroup;
  std::string name;
  PodContainer pod;
  std::string termination_log;
  Supervisor supervisor = Supervisor::kNone;
  engine::Sizes sizes;
  uint64_t swap_quota = Cgroup::kUnlimited;  // With that much in swap, the container waits.

  Settings original;        // What the adviser found in the files that it writes.
  uint64_t configured = 0;  // The limit that the container's owner last gave it.
  // The limit that the adviser is writing, and the one before. Any other is the owner's.
  uint64_t imposed = 0;
  uint64_t imposed_before = 0;
  bool keeps_owners_limit = false;  // The adviser does not mean to raise memory.max for now.
  uint64_t loan = 0;
  bool may_be_frozen = false;       // By a GrowthBrake.
  bool is_frozen_for_loan = false;  // And for nothing else. That ends with the agent.
  // What it needed when the host's swap became nearly full; zero while that has room.
  uint64_t size_at_shortage = 0;
  bool is_let_go = false;  // Of a released record: it is kept only to give the limit back.

  ContainerStats stats;
  std::string kill_reason;  // Empty unless the adviser has killed the container.
  bool killed_past_total = false;
};

Status create_record(const Cgroup& cgroup, const Record& record);
// Does nothing once the record has been removed.
void save_record(const Cgroup& cgroup, const Record& record);
std::optional<Record> load_record(const Path& cgroup);
void remove_record(const Cgroup& cgroup);
bool has_record(const Path& cgroup);

// What `swap off` leaves in a record's place, so that the container can be taken on again.
void save_released_record(const Cgroup& cgroup, const Record& record);
std::optional<Record> load_released_record(const Path& cgroup);
std::optional<Record> load_either_record(const Path& cgroup);
void remove_released_record(const Path& cgroup);

// The limit that the cgroup's owner gave it, whether or not the adviser has put another in its
// place.
std::optional<uint64_t> owners_limit_of(const Cgroup& cgroup);

// Whether the cgroup was made by a `run` that has since been killed. Its job is then to be ended.
bool has_lost_its_run(const Cgroup& cgroup, const Record& record);

// The same for every way to spell the socket's path.
std::string agent_name(const Path& agent_socket);
// The records that the agent with this socket has left in the host's memory cgroups.
std::vector<Record> find_records(const Path& agent_socket,
                                 decltype(&load_record) load = load_record);

}  // namespace spillway::adviser
