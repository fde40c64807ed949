#pragma once

#include <sys/types.h>

#include <cstdint>

namespace spillway::policy {

// One in this many minor faults is reported. It is prime, so as not to keep step with a program.
constexpr unsigned kMinorFaultPeriod = 7;

// A page fault that has been served. A major one waited for a device. The first use of a page that
// was read ahead in time is a minor one.
struct Fault {
  pid_t process = 0;
  uintptr_t address = 0;
  bool is_major = false;
};

}  // namespace spillway::policy
