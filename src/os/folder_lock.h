#pragma once

#include "base/clock.h"
#include "os/file.h"

namespace spillway {

// Opens a folder and locks it, for as long as the result stays open. If another still has the lock
// after `patience`, the error's code is EWOULDBLOCK.
Result<Fd> lock_folder(const Path& folder, Duration patience);

}  // namespace spillway
