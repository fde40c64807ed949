#pragma once

#include <sys/types.h>

// A call keeps the file that it began with, though another thread closes the descriptor or gives
// its number to another file. The kernel does not show that file, and lets go of it when the call
// is interrupted. So these must be asked before the interruption.
namespace spillway {

// False if the thread is certainly not waiting for room to write. It costs one small read of /proc.
bool may_wait_for_room(pid_t thread);

// Whether the thread waits for room in another file than its descriptor now names. That shows by
// its sleeping on while the named file has room, so only this answer is slow to come.
bool waits_for_room_in_replaced_file(pid_t thread);

}  // namespace spillway
