#include "pager/limit/descriptor_budget.h"

#include "os/limits.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr rlim_t kDescriptorsForWatchdog = 8;

}  // namespace

DescriptorBudget::DescriptorBudget(SpaceRegistry& spaces)
    : thread_(start_thread("descriptors", [this, &spaces] {
        for (call_.wait(Call::kNone); call_.exchange(Call::kNone) != Call::kClose;
             call_.wait(Call::kNone)) {
          spaces.drop_gone();
        }
      })) {
  lift_descriptor_limit(kDescriptorsForWatchdog);
  patience_.emplace([this] {
    call_ = Call::kRelieve;
    call_.notify_one();
  });
}

DescriptorBudget::~DescriptorBudget() {
  patience_.reset();
  call_ = Call::kClose;
  call_.notify_one();
  thread_.join();
}

Status DescriptorBudget::admit_helper(bool starved) {
  const int64_t least = 3 * SpaceRegistry::kSpareDescriptors;
  if (spare_descriptors() < (starved ? least : std::max(least, descriptor_limit() / 2))) {
    return failure(
        "the pager is short of descriptors; raise the hard limit on open files (ulimit -Hn, or "
        "LimitNOFILE) from {}",
        descriptor_limit() + kDescriptorsForWatchdog);
  }
  return {};
}

}  // namespace spillway::pager
