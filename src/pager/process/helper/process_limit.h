#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <optional>

#include "base/result.h"
#include "pager/process/tracing/tracer.h"

namespace spillway {

// Unlike prlimit(), this needs no CAP_SYS_RESOURCE for another user's process.
rlimit limit_of(pid_t process, int resource);

// One resource limit of a stopped process, which is put back when this is destroyed. `stop` must
// outlast it.
class ProcessLimit {
 public:
  ProcessLimit(pid_t process, int resource, const Tracer::PtraceStop& stop);
  ProcessLimit(const ProcessLimit&) = delete;
  ~ProcessLimit();

  const rlimit& original() const { return original_; }
  Status change(const rlimit& limit);
  // Whether its seccomp filter lets the process do that itself.
  bool is_its_own_to_change() const;

 private:
  Status set(const rlimit& limit) const;

  const pid_t process_;
  const int resource_;
  const Tracer::PtraceStop& stop_;
  const rlimit original_;
  // Its serial number, once the limit is changed. If it dies meanwhile, its id may go to another.
  std::optional<uint64_t> changed_;
};

}  // namespace spillway
