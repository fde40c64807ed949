#pragma once

#include <string>

namespace spillway {

// The firmware's id for this machine, and its network cards' addresses, a line each. A reboot keeps
// them, and a copy of its disk does not take them along. Empty if this process sees none.
std::string hardware_identity();

}  // namespace spillway
