#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "base/clock.h"
#include "pager/eviction/awaited_mutexes.h"
#include "pager/pages/page_set.h"
#include "pager/process/helper/helper.h"
#include "pager/process/memory/memory_view.h"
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
// the environment, which /proc reads without waiting. The threads of other processes in the same
// memory, its sharers, count as the process's own. Thread-safe.
class ExitPages {
 public:
  enum class Age : uint8_t { kRecent, kCurrent };
  struct Stopped {
    std::vector<Tracer::PtraceStop> stops;
    std::vector<uintptr_t> futex_words;  // See PtraceStop::possible_futex_words().
  };

  // Finds out what is too slow for the methods below. With kRecent it puts off what it has done a
  // moment ago, so a survey with kCurrent must follow the last eviction from a process. It may stop
  // the process, so hold no lock.
  void survey(const ProcessHandle& process, const InjectedContext& injected, Age age);
  // Call this before each move, with no lock held, and keep the result until the move has ended.
  // It stops all that runs in the process's memory if any page may become one of these at any
  // moment: if some thread of the container has been seen to hold a robust mutex, to await one that
  // inherits priority, or to have its record or word elsewhere than on a stack of the C library's.
  Stopped stop_if_needed(const ProcessHandle& process, const InjectedContext& injected);

  // Those in the region at `base`. Threads come and go, so ask at the last moment.
  PageSet in_region(pid_t process, const InjectedContext& injected, uintptr_t base, Age age);
  // By region, those that may have left before they were known of. The kernel's list of robust
  // mutexes runs through the mutexes themselves, so this ends with the first one that is out.
  std::map<uintptr_t, PageSet> found_late(pid_t process, const InjectedContext& injected);
  // The pages of words and mutexes, as of the last look.
  std::vector<Range> last_seen(pid_t process);

  AwaitedMutexes& awaited_mutexes() { return awaited_mutexes_; }

 private:
  struct Thread {
    pid_t process = 0;
    std::optional<uintptr_t> record;
    // Only of a thread that has no record, and has been asked. Zero if it has none.
    std::optional<uintptr_t> exit_word;
    std::optional<Instant> ask_after;
    bool was_asked = false;
  };
  struct Question {
    pid_t thread;
    Duration patience;
  };
  struct Threads {
    Instant sharers_listed_at{};
    std::vector<pid_t> sharers;
    Instant listed_at{};
    std::optional<pid_t> newest;
    std::map<pid_t, Thread> by_id;
    std::vector<uintptr_t> mutexes;
    std::array<Range, 2> strings;
  };

  std::vector<pid_t> list_sharers(const ProcessHandle& process, const InjectedContext& injected,
                                  Age age);
  void ask_for_exit_words(const ProcessHandle& process, const InjectedContext& injected, Age age);
  // By the process that they belong to.
  std::map<pid_t, std::vector<Question>> threads_to_ask(pid_t process,
                                                        const InjectedContext& injected, Age age);
  void bring_up_to_date(pid_t process, const InjectedContext& injected, Threads& threads, Age age);
  static void list_threads(pid_t process, const InjectedContext& injected, Threads& threads);
  void find_records_and_mutexes(pid_t process, const InjectedContext& injected, Threads& threads);
  void note_unusual(pid_t process, const Thread& thread);
  std::vector<Range> late_pages(pid_t process, const Threads& threads);

  AwaitedMutexes awaited_mutexes_;
  std::atomic<bool> anywhere_ = false;
  // Until one has such a page, sharers are not stopped: most are children of vfork.
  std::atomic<bool> sharers_matter_ = false;
  std::mutex mutex_;
  std::map<pid_t, Threads> by_process_;
};

}  // namespace spillway::pager
