#pragma once

#include <linux/filter.h>

#include <vector>

#include "pager/process/tracing/tracee.h"

namespace spillway {

// A copy of a thread's seccomp filters, which tells what they would do to a call without making it.
class SeccompFilters {
 public:
  // For the tracer of a stopped thread. Empty if it has none, or if the kernel will not show them,
  // which it refuses in the same cases in which it will not suspend them.
  static SeccompFilters of(pid_t stopped_thread);

  // One that the thread has been given since.
  void add(const std::vector<sock_filter>& filter) { filters_.push_back(filter); }

  bool empty() const { return filters_.empty(); }
  bool has(std::span<const sock_filter> filter) const;
  // Whether one of them gives this verdict on the call, whatever the others say.
  bool any_gives(uint32_t verdict, const SystemCall& call) const;
  // Whether the call would fail, raise a signal or kill, instead of running or being referred to a
  // listener. `next_instruction` is the address after its `syscall`.
  bool forbid(const SystemCall& call, uintptr_t next_instruction = 0) const;

 private:
  std::vector<std::vector<sock_filter>> filters_;
};

}  // namespace spillway
