#pragma once

#include "swap/devices.h"

// Bringing the areas' pages home. The caller holds folder::lock().
namespace spillway::swap {

// What to do about pages that are out of reach. If they may not be given up, the swap stays on.
// A program that touches one that was gets SIGBUS. See journal/bug-2004-forced-swap-off.md.
enum class Stranded : uint8_t {
  kKeep,
  kLoseIfUnused,      // Only if no living process has a page in swap.
  kLoseOfContainers,  // Only if none has outside the containers that opted in.
  kLose,
};

// Fails, with the remedy, if the pages would not fit the host or their cgroups. It changes nothing.
Status check_pages_can_come_home(const Devices& devices, Stranded stranded);

// Turns every area off. If it fails, some may be off.
Status bring_pages_home(const Devices& devices, Stranded stranded);

}  // namespace spillway::swap
