#pragma once

#include <vector>

#include "os/file.h"

namespace spillway::swap {

// The descriptors that each server process hands to the next, so that they are never closed.
class Inheritance {
 public:
  // `claim` is folder::claim_for_server()'s. `kept` has one for each area, or none at all.
  Inheritance(Fd claim, std::vector<Fd> kept);
  // In a process that start_server() has started, with the number on its command line.
  static Inheritance receive(uint32_t count);

  // Starts `spillway swap serve` from the folder's program. With a `predecessor`, which must be
  // the caller, it stands by until that has exited. The caller reaps it.
  Result<pid_t> start_server(pid_t predecessor = 0) const;

  // A duplicate for KernelDevice::open(), or no descriptor if the transport needs none.
  Fd kept_for(uint32_t area) const;

 private:
  Inheritance() = default;

  std::vector<Fd> descriptors_;  // The claim comes first.
};

}  // namespace spillway::swap
