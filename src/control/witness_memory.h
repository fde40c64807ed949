#pragma once

// Where a lasting volume's witness is kept: a System V shared memory segment. Like the state it
// outlasts its process, ends in a reboot and is never swapped, but it is in no file system, so no
// backup has it. See docs/state-format.md.

#include "env/state_store.h"
#include "os/file.h"

namespace spillway {

// That of the volume with this marker, made of zeros if there is none.
Result<MappedFile> attach_witness(const Path& marker);

// Removes those of this user whose markers are gone. A process that has one keeps it until it ends.
void remove_abandoned_witnesses();

}  // namespace spillway
