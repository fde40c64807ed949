#include "swap/unreadable_pages.h"

#include <spdlog/spdlog.h>

#include "os/kernel_settings.h"
#include "swap/folder.h"

namespace spillway::swap {

UnreadablePages::UnreadablePages(EventLoop& loop) : loop_(loop) {
  if (folder::has(folder::kUnreadable)) {  // An earlier server has left it.
    loop_.post([this] { apply(); });
  }
}

void UnreadablePages::note(uint32_t area, bool has_any) {
  const uint32_t own = 1U << area;
  if (((troubled_areas_ & own) != 0) != has_any) {
    troubled_areas_ ^= own;
    loop_.post([this] { apply(); });
  }
}

void UnreadablePages::apply() const {
  const Path file = "/proc/sys/vm/page-cluster";
  const KernelSettings settings(folder::kHostSettings);
  Status set;
  if (troubled_areas_ != 0) {
    (void)write_file(folder::kUnreadable, "");
    set = settings.set(file, "0");
  } else {
    const std::string original = settings.originals()[file];
    set = original.empty() ? Status() : settings.set(file, original);
    ::unlink(folder::kUnreadable.c_str());
  }
  if (!set) {
    spdlog::warn("cannot set how many slots the kernel reads at once: {}", set.error().message);
  }
}

}  // namespace spillway::swap
