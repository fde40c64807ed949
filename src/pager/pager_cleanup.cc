#include "pager/pager_cleanup.h"

#include "pager/process/watchdog/pager_record.h"

namespace spillway {

PagerCleanup::PagerCleanup(Clock& clock, const Path& socket)
    : clock_(clock),
      folder_(PagerRecord::folder_beside(socket)),
      timer_(clock.new_timer([this] { look(); })) {
  timer_->set_soon();
}

void PagerCleanup::look() {
  constexpr Duration kLookEvery = 1s;
  if (!looking_.exchange(true)) {
    worker_.add_task([this] {
      PagerRecord::clean_up_abandoned(folder_);
      looking_ = false;
    });
  }
  timer_->set(clock_.now() + kLookEvery);
}

}  // namespace spillway
