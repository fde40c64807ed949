#pragma once

#include <sys/types.h>

#include "base/result.h"
#include "pager/process/helper/process_limit.h"

namespace spillway {

// A helper's mappings count against the program's RLIMIT_AS, and its descriptors must lie below the
// program's RLIMIT_NOFILE. This raises those for as long as it exists, if need be. `stop` must
// outlast it.
class RoomForHelper {
 public:
  RoomForHelper(pid_t process, const Tracer::PtraceStop& stop);

  // Fails, with the remedy, if a helper does not fit even now.
  const Status& status() const { return status_; }

 private:
  Status lift_address_limit(pid_t process);
  Status lift_descriptor_limit(const Tracer::PtraceStop& stop);

  ProcessLimit addresses_;
  ProcessLimit descriptors_;
  Status status_;
};

// The kernel refuses mlockall(MCL_CURRENT) if the whole address space is larger than
// RLIMIT_MEMLOCK. Whether a helper's coming or going could decide that for this thread.
bool helper_could_fail_mlockall(pid_t thread);
// Whether it is larger now.
bool is_too_large_to_lock(pid_t thread);

// Whether /proc shows something that might be in the way if its helper had to be made again.
bool might_get_no_new_helper(pid_t thread);

}  // namespace spillway
