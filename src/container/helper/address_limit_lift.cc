#include "container/helper/address_limit_lift.h"

#include <algorithm>
#include <sstream>

#include "container/helper/helper.h"
#include "container/procfs.h"

namespace spillway {
namespace {

// Without CAP_SYS_RESOURCE, prlimit() does not even read the limit of another user's process.
rlimit address_limit_of(pid_t process) {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  if (::prlimit(process, RLIMIT_AS, nullptr, &limit) < 0) {
    constexpr std::string_view kName = "Max address space";
    const std::string all = read_file(proc_path(process, "limits")).value_or("");
    if (const size_t line = all.find(kName); line != std::string::npos) {
      if (uint64_t soft = 0; std::istringstream(all.substr(line + kName.size())) >> soft) {
        limit.rlim_cur = soft;
      }
    }
  }
  return limit;
}

}  // namespace

AddressLimitLift::AddressLimitLift(pid_t process) : process_(process) {
  const rlimit limit = address_limit_of(process);
  if (limit.rlim_cur == RLIM_INFINITY) {
    return;
  }
  constexpr uint64_t kOtherMappings = 16 * kPageSize;
  const auto stat = thread_stat(live_thread_of(process).value_or(process));
  const uint64_t needed =
      stat.value_or(TaskStat{}).virtual_bytes + Helper::kOwnRangeBytes + kOtherMappings;
  if (needed <= limit.rlim_cur) {
    return;
  }
  const auto lift_to = [&](uint64_t bytes) {
    const rlimit lifted{bytes, std::max<uint64_t>(bytes, limit.rlim_max)};
    return ::prlimit(process, RLIMIT_AS, &lifted, nullptr) == 0;
  };
  // A forked child has inherited the other mappings.
  const uint64_t least = needed - kOtherMappings;
  if (lift_to(needed) ||
      (least <= limit.rlim_max && limit.rlim_max < needed && lift_to(limit.rlim_max))) {
    original_ = limit;
  } else if (least > limit.rlim_cur) {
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
