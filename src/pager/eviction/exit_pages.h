#pragma once

#include <map>
#include <mutex>

#include "base/clock.h"
#include "container/helper/helper.h"
#include "container/memory/memory_view.h"
#include "pager/pages/page_set.h"

namespace spillway::pager {

// The records and robust mutexes of the class below, for a process that need not have a helper.
// Nothing is remembered between calls, so each asks every thread.
std::vector<Range> find_exit_pages(pid_t process, const MemoryView& view);

// The pages that the kernel writes to when a thread exits: its record in the C library, to wake
// whoever has joined it, and the robust mutexes that it holds. Those writes do not wait for a
// pager, so the pages must stay. So must the command line and the environment, which /proc reads
// without waiting. Thread-safe.
class ExitPages {
 public:
  // Those in the region at `base`. Threads come and go, so ask at the last moment.
  PageSet in_region(pid_t process, const Helper& helper, uintptr_t base);
  // By region, those of the robust mutexes. The kernel's list of them runs through the mutexes
  // themselves, so this ends with the first one that is out.
  std::map<uintptr_t, PageSet> of_mutexes(pid_t process, const Helper& helper);

 private:
  struct Threads {
    Instant listed_at{};
    std::optional<pid_t> newest;
    std::map<pid_t, std::optional<uintptr_t>> records;
    std::vector<uintptr_t> mutexes;
    std::array<Range, 2> strings;
    bool uses_robust_mutexes = false;
  };

  static void bring_up_to_date(pid_t process, const Helper& helper, Threads& threads);

  std::mutex mutex_;
  std::map<pid_t, Threads> by_process_;
};

}  // namespace spillway::pager
