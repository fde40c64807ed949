#include "swap/unreadable_pages.h"

#include <spdlog/spdlog.h>

#include "os/kernel_settings.h"
#include "swap/folder.h"

namespace spillway::swap {

UnreadablePages::UnreadablePages(EventLoop& loop) : loop_(loop) {
  // An earlier server may have left them.
  if (folder::has(folder::kUnreadable) || folder::has(folder::kUnreachable)) {
    loop_.post([this] { apply(); });
  }
}

void UnreadablePages::note(uint32_t area, bool has_lost, bool has_unreachable) {
  const auto changes = [own = 1U << area](std::atomic<uint32_t>& areas, bool has) {
    return (((has ? areas.fetch_or(own) : areas.fetch_and(~own)) & own) != 0) != has;
  };
  const bool lost_changed = changes(with_lost_, has_lost);
  if (changes(with_unreachable_, has_unreachable) || lost_changed) {
    loop_.post([this] { apply(); });
  }
}

void UnreadablePages::apply() const {
  const Path file = "/proc/sys/vm/page-cluster";
  const KernelSettings settings(folder::kHostSettings);
  Status set;
  if ((with_lost_ | with_unreachable_) != 0) {
    (void)write_file(folder::kUnreadable, "");
    set = settings.impose(file, "0");
  } else {
    settings.restore(file);
    ::unlink(folder::kUnreadable.c_str());
  }
  if (with_unreachable_ != 0) {
    (void)write_file(folder::kUnreachable, "");
  } else {
    ::unlink(folder::kUnreachable.c_str());
  }
  if (!set) {
    spdlog::warn("cannot set how many slots the kernel reads at once: {}", set.error().message);
  }
}

}  // namespace spillway::swap
