#pragma once

#include <memory>

#include "os/file.h"
#include "sweep/slot_reader.h"

namespace spillway::sweep {

// Whether this process can read the running kernel's swap tables, and if not, why. It needs no swap
// area, and may block for tenths of a second.
Status can_sweep();

// Reads them for the block device at `node`, whenever that is on as a swap area. It starts a thread
// now, on which it looks for the area when first asked, and fails with EAGAIN meanwhile.
std::shared_ptr<SlotReader> new_kernel_slot_reader(Path node);

}  // namespace spillway::sweep
