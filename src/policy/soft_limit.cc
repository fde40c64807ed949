#include "policy/soft_limit.h"

#include "base/text.h"

namespace spillway::policy {
namespace {

// The container's own threads compete for the room that is made.
constexpr int kMostReclaims = 2;

}  // namespace

bool SoftLimit::has_room() const {
  const uint64_t limit = limit_;
  return limit == 0 ||
         to_number(read_file(cgroup_ / "memory.current").value_or("")) + being_charged_ <= limit;
}

void SoftLimit::within_room(uint64_t bytes, const std::function<void()>& charge) {
  being_charged_ += bytes;
  bool fits = has_room();
  for (int reclaims = 0; !fits && reclaims < kMostReclaims &&
                         write_file(cgroup_ / "memory.reclaim", std::to_string(bytes));
       ++reclaims) {
    fits = has_room();
  }
  if (fits) {
    charge();
  }
  being_charged_ -= bytes;
}

}  // namespace spillway::policy
