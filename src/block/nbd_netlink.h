#pragma once

// Commands to the kernel's NBD driver about /dev/nbd`number`. None waits for a device's server.

#include <string>

#include "base/result.h"
#include "os/fd.h"

namespace spillway::block {

// Makes a device whose requests wait for ever while it has no live socket, and which goes away
// once it is disconnected and closed. sysfs shows `backend`. Fails with EBUSY if the number is
// used.
Status connect_nbd(uint32_t number, const std::string& backend, const Fd& socket);
// Replaces a dead socket. While the old one lives, this succeeds, and the kernel drops the new one.
Status reconnect_nbd(uint32_t number, const std::string& backend, const Fd& socket);
// A new device has the size zero, so it can have no request for this to wait for.
Status resize_nbd(uint32_t number, const std::string& backend, uint64_t size);
// Fails all requests, for good.
Status disconnect_nbd(uint32_t number);

}  // namespace spillway::block
