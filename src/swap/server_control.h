#pragma once

#include <vector>

#include "os/file.h"

// Starting and stopping the server from another process, which holds folder::lock(). All block.
namespace spillway::swap {

// Starts a server from this program, and waits until it serves. There must be none. `kept` is as
// for Inheritance.
Status start_server(std::vector<Fd> kept);

// Fails if the kernel would no longer give a new server what the present one was given. It does not
// block.
Status check_a_successor_could_serve();

// Waits until the server serves, and has it hand over to this program if it runs another.
Status upgrade_server();

// Wakes a server or a standby that has been stopped by a signal.
void resume_server();

// Has the server free its pages and exit, and kills it if it does not. There may be none.
Status stop_server();

}  // namespace spillway::swap
