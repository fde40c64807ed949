#pragma once

#include "base/result.h"

// On cgroup v1 a cgroup swaps unless its memory.swappiness is 0, and no owner keeps that setting.
// It binds nothing beneath a cgroup, and a new one copies its parent's, so one pass is enough.
// On cgroup v2 these do nothing.
namespace spillway::swap {

// Closes swap to all, before it is turned on. What each had is kept in an attribute.
Status close_version1_cgroups();

// Gives each its own setting back, whichever process closed it.
void reopen_version1_cgroups();

}  // namespace spillway::swap
