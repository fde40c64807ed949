#pragma once

#include "os/mapped_state_store.h"

namespace spillway {

// A volume's witness lies behind the end of a file in its state folder, in the rest of the file's
// last page. A file system in memory keeps those bytes, but only a mapping shows them, so no copy
// of the file has them. See docs/state-format.md.
Result<MappedFile> open_witness(MappedStateStore& store);
Result<MappedFile> open_or_make_witness(MappedStateStore& store);

}  // namespace spillway
