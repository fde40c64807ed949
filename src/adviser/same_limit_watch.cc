#include "adviser/same_limit_watch.h"

#include "os/pid_file.h"

namespace spillway::adviser {

// A failed `swap off` raises the limit and puts it back, perhaps while the agent is paused.
bool SameLimitWatch::is_written(Instant now) {
  constexpr Duration kLatestEvent = 100ms;
  const bool has_event = writes_.take();
  const bool was_settled = std::exchange(checked_at_, now) - changed_at_ >= kLatestEvent;
  const std::string swap_off = read_file(swap_off_pid_).value_or("");
  if (std::exchange(last_swap_off_, swap_off) != swap_off || pid_file_owner(swap_off_pid_)) {
    note_change();
    return false;
  }
  return has_event && was_settled;
}

}  // namespace spillway::adviser
