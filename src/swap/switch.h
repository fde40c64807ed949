#pragma once

#include "swap/emptying.h"
#include "swap/settings.h"

// Turning the machine's swap on and off. Each call blocks, waits for any other that is under way,
// and takes up what a killed one has left. None needs the process that made the last.
namespace spillway::swap {

// If the swap is on for this host already, its server is replaced by this program, and its settings
// stay unless nobody uses it. If it is another host's, the error names that.
Status turn_on(const Settings& settings);

// Brings every page home, and removes the server, the devices and the folder. It changes no owner's
// limit, and fails if the pages do not fit. A swap that is off already is fine. Given an agent's
// socket, it leaves any other host's swap alone.
Status turn_off(Stranded stranded, const Path& only_of = {});

// Whether somebody else has turned an area off, as with `swapoff -a`. turn_on() mends that.
// This call and the next two do not block.
bool has_lost_an_area();
// Whether the kernel is waiting for a read from some area.
bool has_reads_under_way();

// Whether another process is in turn_off().
bool is_being_turned_off();

// If the server and its standby have both died: starts another where the transport allows it, and
// turns the swap off if it does not, or if the host was a modelled one and is gone. That gives
// up no page that a living process has.
// Finishes a turn_off() that was killed after its last page had come. Otherwise turns on the
// areas that are off.
Status recover();

}  // namespace spillway::swap
