#pragma once

#include <functional>

#include "os/file.h"

// A container can nest cgroups deeper than any path can name, so these go by descriptors, and need
// only a few at any depth. A cgroup that is removed meanwhile is no error.
namespace spillway {

// Visits the cgroup at `top` and all beneath it, each by a short path that is good for that call.
Status for_each_cgroup(const Path& top, const std::function<void(const Path&)>& visit);
// Of all the host's memory cgroups, those that are wanted, by their full paths. Any that no path
// can name is left out.
std::vector<Path> find_cgroups(const std::function<bool(const Path&)>& is_wanted);

// Removes those that it can, and fails if `top` is left.
Status remove_cgroups(const Path& top);

}  // namespace spillway
