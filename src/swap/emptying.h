#pragma once

#include "swap/devices.h"

// Bringing the areas' pages home. The caller holds folder::lock().
namespace spillway::swap {

// What to do about pages that cannot be brought home.
enum class Stranded : uint8_t {
  kKeep,  // Fail, and leave the swap on.
  kLose,  // A program that touches one gets SIGBUS.
};

// Fails, with the remedy, if the pages would not fit the host or their cgroups. It changes nothing.
Status check_pages_can_come_home(const Devices& devices, Stranded stranded);

// Turns every area off. If it fails, some may be off.
Status bring_pages_home(const Devices& devices, Stranded stranded);

}  // namespace spillway::swap
