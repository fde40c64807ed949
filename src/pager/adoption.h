#pragma once

#include "pager/address_spaces.h"

namespace spillway::pager {

// Gives a running process a helper, and ties too unless it was born with them, and if asked,
// watches its mappings. The process stands still meanwhile, for a millisecond or two. An error's
// code is ESRCH if it has exited, and ENOMEM or ETIMEDOUT if another try may succeed.
Result<AddressSpaces::Pointer> adopt(pid_t process, AddressSpaces& spaces, bool watch);

// Registers whatever anonymous mappings are not registered yet, and puts their pages on the map.
// Takes the space's lock. False if the layout was changing, so that some may have been missed.
bool watch_new_mappings(AddressSpace& space);

}  // namespace spillway::pager
