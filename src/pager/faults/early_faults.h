#pragma once

#include <mutex>

#include "pager/faults/page_in_path.h"

namespace spillway::pager {

// When mremap() moves a locked mapping and makes it longer, it fills the new part first, and queues
// its event afterwards. From the move until that event has been read, the kernel refuses the usual
// copies, and nothing can be evicted from the process. This serves those faults. Thread-safe.
class EarlyFaults {
 public:
  explicit EarlyFaults(const PageInPath& path) : path_(path) {}

  // Fills the page that `thread` waits for, if it is shared or `is_empty`, and wakes the thread. If
  // room is short, the call fills no further pages, and its thread fills them once its event has
  // been read. Needs the LayoutLock exclusively.
  bool serve(ProcessHandle& process, pid_t thread, uintptr_t page, bool is_empty);

 private:
  bool room_is_short() const;
  bool fill_shared_page(ProcessHandle& process, pid_t thread, uintptr_t page,
                        const SharedMapping& mapping);
  bool fetch(Slot slot, std::byte* into);

  const PageInPath path_;
  std::mutex reader_mutex_;
  std::optional<BackingStore::Reader> reader_;
};

}  // namespace spillway::pager
