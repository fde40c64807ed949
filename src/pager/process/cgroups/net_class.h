#pragma once

#include <sys/types.h>

#include <string>

// On cgroup version 1, a socket has the net_cls class and the net_prio priority of whoever has last
// received a descriptor for it. Firewalls and traffic shaping go by those.
namespace spillway {

// Names the thread's cgroups of those two controllers. Empty if they are the caller's own.
std::string foreign_net_class_of(pid_t thread);

// Moves the calling thread into them, if it can, until it exits. It loses all its descriptors
// first, since their sockets would go along. Those that it opens later are its own.
void join_net_class_of(pid_t thread);

}  // namespace spillway
