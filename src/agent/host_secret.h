#pragma once

#include <optional>

#include "os/file.h"
#include "protocol/crypto.h"

namespace spillway {

// What this host's key is made from: the file `host-secret` in the disk directory. It is drawn anew
// if that is missing or cut short. None, with a warning, if it cannot be kept: a host with a full
// or failing disk must still start.
std::optional<Digest> load_host_secret(const Path& disk_directory);

}  // namespace spillway
