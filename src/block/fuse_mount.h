#pragma once

#include "os/file.h"

namespace spillway::block {

// Mounts a FUSE file system that consists of one file over the existing `file`. Returns the
// connection, which does not block. Whoever touches the file waits until a FuseServer answers.
Result<Fd> mount_fuse_file(const Path& file);

// Has the kernel hand out again all requests that were read from the connection and not answered.
Status resend_fuse_requests(const Fd& connection);

}  // namespace spillway::block
