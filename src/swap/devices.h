#pragma once

#include <memory>
#include <vector>

#include "block/kernel_device.h"
#include "swap/settings.h"

// The areas' devices, as a command that holds folder::lock() sees them. All calls block.
namespace spillway::swap {

using Devices = std::vector<std::unique_ptr<block::KernelDevice>>;

Status create_devices_and_server(const Settings& settings);
// Fewer than the settings say, if their making was cut short.
Result<Devices> open_devices(const Settings& settings);
Result<std::vector<Path>> nodes_that_are_on(const Devices& devices);

// What start_server() needs. Fails if there can be no new server.
Result<std::vector<Fd>> descriptors_for_a_new_server(const Devices& devices);
// Wakes the server, or starts one if there is none.
Status ensure_server(const Devices& devices);

}  // namespace spillway::swap
