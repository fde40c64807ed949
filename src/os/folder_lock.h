#pragma once

#include "base/clock.h"
#include "os/file.h"

namespace spillway {

// Opens a folder and locks it, for as long as the result stays open. If another still has the lock
// after `patience`, the error's code is EWOULDBLOCK.
Result<Fd> lock_folder(const Path& folder, Duration patience);

// The same, but a holder that is_kept_only_by_disk() is not waited for. The caller is then its
// heir, and keeps out all others who call this.
Result<Fd> lock_or_inherit_folder(const Path& folder, Duration patience);
// For what the above has returned: whether any earlier holder is gone, and the lock now the
// caller's.
bool take_inherited_lock(const Fd& folder);

}  // namespace spillway
