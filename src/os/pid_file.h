#pragma once

#include <optional>

#include "os/file.h"

namespace spillway {

// Writes our process id to the file and locks it for as long as the descriptor is open. The lock,
// not the number, says who is running: it can't outlive its process or name a reused id.
Result<Fd> claim_pid_file(const Path& path);

// The process that has claimed the file, if one is alive.
std::optional<pid_t> pid_file_owner(const Path& path);

}  // namespace spillway
