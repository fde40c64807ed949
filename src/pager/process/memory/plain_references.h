#pragma once

#include <sys/types.h>

namespace spillway {

// Most of the kernel pins a program's buffer before writing to it, and then the page cannot be
// moved. NFS and Ceph in a direct read, the kernel's TLS as it decrypts, and the servers' side of
// FUSE, ublk and vhost-scsi, take only a plain reference, which does not stop a move.
//
// If this says no, none of them held a page of the process when it was asked. On a host that has
// none of them, it costs one small system call. Thread-safe.
bool may_be_held_by_plain_references(pid_t process);

// Each processor keeps references to the last few pages that it has put on the kernel's lists. This
// makes them all let go.
void drain_page_batches();

}  // namespace spillway
