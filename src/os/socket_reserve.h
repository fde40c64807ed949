#pragma once

#include <cstdint>

#include "os/fd.h"

// Once a host's TCP sockets have used up net.ipv4.tcp_mem, a connection moves only a few packets a
// second, unless it has reserved part of that limit beforehand. All calls are thread-safe.
namespace spillway {

// That limit, in bytes. Zero outside the host's network namespace.
uint64_t tcp_memory_limit();

// From now on each of new_tcp_socket()'s has a reserve, where the kernel grants one: that takes
// a memory cgroup that counts its sockets, which the root does not. Some are made at once, for when
// the limit has been reached.
void start_reserving_socket_memory();
// How many bytes that sets aside beforehand.
uint64_t spare_socket_reserve();

// It does not block, and is closed on exec.
Fd new_tcp_socket(int family);

}  // namespace spillway
