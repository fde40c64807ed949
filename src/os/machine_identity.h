#pragma once

#include <cstdint>
#include <string>

namespace spillway {

// The firmware's id for this machine, and its network cards' addresses, a line each. A reboot keeps
// them, and a copy of its disk does not take them along. Empty if this process sees none.
// An address that the kernel has drawn at random does not outlast a reboot.
enum class RandomAddresses : uint8_t { kLeftOut, kIncluded };
std::string hardware_identity(RandomAddresses random = RandomAddresses::kLeftOut);

}  // namespace spillway
