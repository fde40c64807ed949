#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "container/helper/helper.h"
#include "container/memory/memory_view.h"
#include "pager/eviction/awaited_mutexes.h"
#include "pager/pages/page_set.h"
#include "pager/spaces/process_handle.h"

namespace spillway::pager {

// The records and robust mutexes of the class below, for a process that need not have a helper.
// Nothing is remembered between calls, so each asks every thread.
std::vector<Range> find_exit_pages(pid_t process, const MemoryView& view);

// Whether it looks like a stack that the C library has made. The record of a thread too new to be
// among the ExitPages lies in the last page of that, so that page must stay.
bool is_thread_stack(const Mapping& mapping, const MemoryView& view);

// The pages that the kernel writes to when a thread exits: its record in the C library, or another
// word, to wake whoever has joined it, and the robust mutexes that it holds. Those writes do not
// wait for a pager, so the pages must stay. So must the AwaitedMutexes, and the command line and
// the environment, which /proc reads without waiting. Thread-safe.
class ExitPages {
 public:
  // Finds out what is too slow for the methods below. It may stop the process, so hold no lock.
  void survey(const ProcessHandle& process, const InjectedContext& injected);

  // Those in the region at `base`. Threads come and go, so ask at the last moment.
  enum class Age : uint8_t { kRecent, kCurrent };
  PageSet in_region(pid_t process, const InjectedContext& injected, uintptr_t base, Age age);
  // By region, those that may have left before they were known of. The kernel's list of robust
  // mutexes runs through the mutexes themselves, so this ends with the first one that is out.
  std::map<uintptr_t, PageSet> found_late(pid_t process, const InjectedContext& injected);
  // Whether any page may become one of these at any moment: some thread of the container has been
  // seen to hold a robust mutex, or to have its record or word elsewhere than on such a stack. No
  // answer then holds unless the process is stopped.
  bool may_appear_anywhere() const { return anywhere_; }

  AwaitedMutexes& awaited_mutexes() { return awaited_mutexes_; }

 private:
  struct Thread {
    std::optional<uintptr_t> record;
    // Only of a thread that has no record, and has been asked. Zero if it has none.
    std::optional<uintptr_t> exit_word;
    std::optional<Instant> ask_after;
  };
  struct Threads {
    Instant sharers_listed_at{};
    // The other processes in the same memory, with their exit words once they have been asked.
    std::map<pid_t, std::optional<uintptr_t>> sharers;
    Instant listed_at{};
    std::optional<pid_t> newest;
    std::map<pid_t, Thread> by_id;
    std::vector<uintptr_t> mutexes;
    std::array<Range, 2> strings;
  };

  void survey_sharers(const ProcessHandle& process, const InjectedContext& injected);
  std::vector<pid_t> sharers_to_ask(const ProcessHandle& process, const InjectedContext& injected);
  std::vector<pid_t> threads_to_ask(pid_t process, const InjectedContext& injected);
  void bring_up_to_date(pid_t process, const InjectedContext& injected, Threads& threads, Age age);
  std::vector<Range> late_pages(pid_t process, const Threads& threads);

  AwaitedMutexes awaited_mutexes_;
  std::atomic<bool> anywhere_ = false;
  std::mutex mutex_;
  std::map<pid_t, Threads> by_process_;
};

}  // namespace spillway::pager
