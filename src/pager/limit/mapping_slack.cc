#include "pager/limit/mapping_slack.h"

#include "base/size.h"

namespace spillway::pager {
namespace {

// Slack costs more paging, so it is kept only after as much has been unmapped within this time.
constexpr Duration kUnmappingWindow = 500ms;
constexpr Duration kKeepSlackFor = 1s;
constexpr int64_t kLimitOverMostSlack = 32;

}  // namespace

void MappingSlack::note_resize(uint64_t before, uint64_t after) {
  unmapped_ += static_cast<int64_t>(minus_or_zero(before, after));
}

int64_t MappingSlack::review(const MemoryBudget::Reading& reading, Instant now) {
  const int64_t bytes = reading.usual_watermarks.registration;
  if (unmapped_ >= bytes) {
    wanted_until_ = now + kKeepSlackFor;
  }
  if (unmapped_ >= bytes || now - counting_since_ > kUnmappingWindow) {
    unmapped_ = 0;
    counting_since_ = now;
  }
  // The watermarks of a small limit are a larger part of it.
  const bool affordable = bytes <= reading.limit / kLimitOverMostSlack;
  return affordable && now < wanted_until_ ? bytes : 0;
}

}  // namespace spillway::pager
