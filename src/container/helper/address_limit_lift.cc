#include "container/helper/address_limit_lift.h"

#include <algorithm>

#include "container/helper/helper.h"
#include "container/procfs.h"

namespace spillway {

AddressLimitLift::AddressLimitLift(pid_t process) : process_(process) {
  rlimit limit{};
  if (::prlimit(process, RLIMIT_AS, nullptr, &limit) < 0 || limit.rlim_cur == RLIM_INFINITY) {
    return;
  }
  constexpr uint64_t kOtherMappings = 16 * kPageSize;
  const auto stat = thread_stat(live_thread_of(process).value_or(process));
  const uint64_t needed =
      stat.value_or(TaskStat{}).virtual_bytes + Helper::kOwnRangeBytes + kOtherMappings;
  if (needed <= limit.rlim_cur) {
    return;
  }
  const rlimit lifted{needed, std::max<uint64_t>(needed, limit.rlim_max)};
  if (::prlimit(process, RLIMIT_AS, &lifted, nullptr) == 0) {
    original_ = limit;
  } else if (needed - kOtherMappings > limit.rlim_cur) {
    room_ = failure(
        "it has used up its address space, and paging needs {} of that; raise its RLIMIT_AS "
        "(ulimit -v), or give the pager CAP_SYS_RESOURCE",
        format_size(Helper::kOwnRangeBytes));
  }
}

AddressLimitLift::~AddressLimitLift() {
  if (original_) {
    ::prlimit(process_, RLIMIT_AS, &*original_, nullptr);
  }
}

}  // namespace spillway
