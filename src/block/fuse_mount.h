#pragma once

#include "base/size.h"
#include "os/file.h"

namespace spillway::block {

// The bounds that the kernel is told. They last as long as the mount, so a server that takes over
// from an earlier version must be able to meet that version's.
constexpr uint32_t kMaxFuseTransferBytes = 128 * kKiB;
constexpr uint16_t kMaxFuseTransfers = 128;  // Reads and writes at once: a loop device's tags.

// Mounts a FUSE file system that consists of one file over the existing `file`. Returns the
// connection, which does not block. Whoever touches the file waits until a FuseServer answers.
Result<Fd> mount_fuse_file(const Path& file);

// Has the kernel hand out again all requests that were read from the connection and not answered.
Status resend_fuse_requests(const Fd& connection);

}  // namespace spillway::block
