#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <optional>

namespace spillway {

// A helper counts against the program's RLIMIT_NPROC, and the program may have used that up. This
// raises it for as long as it exists, as far as the pager may: without CAP_SYS_RESOURCE, only to
// the hard limit of a process of its own user. Every thread must be stopped meanwhile, or a child
// could inherit the raised limit.
class ThreadLimitLift {
 public:
  explicit ThreadLimitLift(pid_t process);
  ThreadLimitLift(const ThreadLimitLift&) = delete;
  ~ThreadLimitLift();

  bool has_lifted() const { return original_.has_value(); }

 private:
  const pid_t process_;
  std::optional<rlimit> original_;
};

}  // namespace spillway
