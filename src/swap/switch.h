#pragma once

#include "swap/settings.h"

// Turning the machine's swap on and off. Each call blocks, waits for any other that is under way,
// and takes up what a killed one has left. None needs the process that made the last.
namespace spillway::swap {

// If the swap is on for this host already, its settings stay, and its server is replaced by this
// program. If it is another host's, the error names that.
Status turn_on(const Settings& settings);

// What to do about pages that cannot be brought home.
enum class Stranded : uint8_t {
  kKeep,  // Fail, and leave the swap on.
  kLose,  // A program that touches one gets SIGBUS.
};

// Raises the paged containers' limits, brings every page home, and removes the server, the devices
// and the folder. A swap that is off already is fine. Given an agent's socket, it leaves any other
// host's swap alone.
Status turn_off(Stranded stranded, const Path& only_of = {});

// Whether somebody else has turned an area off, as with `swapoff -a`. turn_on() mends that.
// This call alone does not block.
bool has_lost_an_area();

// If the server and its standby have both died: starts another where the transport allows it, and
// turns the swap off if it does not, or if the host was a modelled one and is gone.
Status recover();

}  // namespace spillway::swap
