#pragma once

#include <functional>

#include "os/file.h"

// A container can nest cgroups deeper than any path can name, so these go by descriptors, and need
// only a few at any depth. A cgroup that is removed meanwhile is no error.
namespace spillway {

// Visits the cgroup at `top` and all beneath it, each by a short path that is good for that call.
Status for_each_cgroup(const Path& top, const std::function<void(const Path&)>& visit);
// Removes those that it can, and fails if `top` is left.
Status remove_cgroups(const Path& top);

}  // namespace spillway
