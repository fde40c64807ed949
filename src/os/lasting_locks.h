#pragma once

#include <cstdint>

#include "os/file.h"

namespace spillway {

// An empty file on a disk, in which each living process of some kind locks a byte. Unlike that of
// a LifeLock, it is known again after a reboot. Once it is open, no call waits for its disk.
class LastingLocks {
 public:
  struct Identity {
    uint64_t file = 0;    // Only a copy of its whole file system has the same. Zero for none.
    uint64_t device = 0;  // No such copy has this too, on one kernel. A reboot may change it.
  };

  enum class IfMissing : uint8_t { kCreate, kDoWithout };

  // If it cannot be opened, it has no identity and takes no locks.
  LastingLocks(const Path& path, IfMissing if_missing);

  const Identity& identity() const { return identity_; }
  // For as long as this object lasts, here or in a child.
  void hold(uint64_t number) const;
  // Both are false if the kernel will not say.
  bool is_held(uint64_t number) const;
  bool is_free(uint64_t number) const;

 private:
  Fd file_;
  Identity identity_;
};

}  // namespace spillway
