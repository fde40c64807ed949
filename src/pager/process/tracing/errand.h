#pragma once

#include <sys/types.h>

#include <functional>
#include <string>

namespace spillway {

// Runs `job` on another thread, and waits a moment for it. For what a tracer must not do itself,
// since it can sleep on a lock of the program's: the owner may be waiting for a page, and the page
// for the tracer. On false the job may yet run, so it must own all that it uses. If no thread can
// be had, it is dropped.
bool run_errand(std::function<void()> job);
// The same, on a thread that has joined the network class of `member`, and so has none of our
// descriptors. `net_class` is its name: see net_class.h.
bool run_errand_in(const std::string& net_class, pid_t member, std::function<void()> job);

}  // namespace spillway
