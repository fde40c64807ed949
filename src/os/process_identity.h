#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>

namespace spillway {

// Names one process for good, also to a later program and after a reboot.
struct ProcessIdentity {
  std::string boot;
  bool boot_is_the_kernels = false;  // Rather than one that a container was shown.
  std::string namespaces;            // The PID and time namespaces in which the next two were read.
  pid_t pid = 0;
  uint64_t started = 0;  // In ticks since the boot. Zero if it could not be read.

  static ProcessIdentity of(pid_t pid);

  // Without a boot id, neither is true.
  bool is_from_this_boot() const;
  bool is_from_earlier_boot() const;
  // The same, by each kernel's own word.
  bool is_from_this_kernel() const;
  bool is_from_another_kernel() const;
  // Whether its id means the same here and now.
  bool is_in_sight() const;
  // True only if it is in sight, and that is certain.
  bool has_exited() const;
  // The id by which it knows itself, in its own PID namespace. Ask while it lives.
  pid_t own_pid() const;
  // The same of that namespace. Empty if this process may not know.
  std::string pid_namespace() const;

  bool operator==(const ProcessIdentity&) const = default;
};

// Whether it has been killed, and all that is left of it are workers that wait for a disk. Those
// run no more of its code, but keep its descriptors open.
bool is_kept_only_by_disk(pid_t pid);

}  // namespace spillway
