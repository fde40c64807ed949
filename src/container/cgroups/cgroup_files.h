#pragma once

#include <optional>
#include <string>

#include "os/file.h"

// Single files and extended attributes of a memory cgroup, by the path of its directory.
namespace spillway {

// Version 2.
constexpr const char* kMemoryMax = "memory.max";
constexpr const char* kMemoryHigh = "memory.high";
constexpr const char* kSwapMax = "memory.swap.max";
// Version 1.
constexpr const char* kMemoryLimit = "memory.limit_in_bytes";
constexpr const char* kMemoryAndSwapLimit = "memory.memsw.limit_in_bytes";
constexpr const char* kSwappiness = "memory.swappiness";
constexpr const char* kOomControl = "memory.oom_control";

bool host_has_cgroup_v2();

// The last word of the first line, which suits memory.oom_control too. Empty if there is no file.
std::string read_setting(const Path& file);

// Cgroup::kUnlimited stands for no limit, on either version. A missing file reads as that.
uint64_t read_limit(const Path& file);
std::string format_limit(uint64_t bytes);
// If the cgroup uses more, this waits for reclaim. At memory.max the kernel may then kill.
Status write_limit(const Path& file, uint64_t bytes);

// An attribute is written in one step, needs no disk, and ends with its cgroup. Reading or writing
// a "trusted." one takes CAP_SYS_ADMIN.
std::optional<std::string> read_attribute(const Path& cgroup, const char* name);
Status write_attribute(const Path& cgroup, const char* name, std::string_view text);
void remove_attribute(const Path& cgroup, const char* name);

}  // namespace spillway
