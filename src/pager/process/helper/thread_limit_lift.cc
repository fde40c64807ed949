#include "pager/process/helper/thread_limit_lift.h"

namespace spillway {

ThreadLimitLift::ThreadLimitLift(pid_t process) : process_(process) {
  rlimit limit{};
  if (::prlimit(process, RLIMIT_NPROC, nullptr, &limit) < 0) {
    return;
  }
  for (const rlim_t most : {rlim_t{RLIM_INFINITY}, limit.rlim_max}) {
    const rlimit lifted{most, most};
    if (limit.rlim_cur < most && ::prlimit(process, RLIMIT_NPROC, &lifted, nullptr) == 0) {
      original_ = limit;
      return;
    }
  }
}

ThreadLimitLift::~ThreadLimitLift() {
  if (original_) {
    ::prlimit(process_, RLIMIT_NPROC, &*original_, nullptr);
  }
}

}  // namespace spillway
