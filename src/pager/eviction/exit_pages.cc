#include "pager/eviction/exit_pages.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr Duration kListLifetime = 10ms;
constexpr Duration kSharerListLifetime = 100ms;
constexpr Duration kForgetAfter = 10s;
constexpr uint64_t kSmallestStack = 64 * kKiB;
constexpr Duration kAnswerWithin = 50ms;
constexpr Duration kAskAgainAfter = 500ms;
// Enough for a clone() or an exit that is under way to end.
constexpr Duration kQuietWithin = 2ms;
// The thread's id, which the kernel clears, lies this close to the address that it is known by. So
// does its rseq area: if the kernel cannot write to that, as at the limit, it raises SIGSEGV.
constexpr uintptr_t kReach = 2 * kKiB;

// The function replaces an address with the word at it, and returns false if it cannot.
auto word_reader(const MemoryView& view) {
  return [&view](uintptr_t& word) {
    return static_cast<bool>(view.peek(std::array{Range{word, word + sizeof word}},
                                       reinterpret_cast<std::byte*>(&word)));
  };
}

void add_held_mutexes(const auto& read_word, uintptr_t head, std::vector<uintptr_t>& mutexes) {
  constexpr uintptr_t kInheritsPriority = 1;
  // A mutex that is being locked is not on the list yet, and one that is being unlocked no longer.
  if (uintptr_t pending = head + offsetof(robust_list_head, list_op_pending);
      read_word(pending) && pending != 0) {
    mutexes.push_back(pending);
  }
  uintptr_t entry = head;
  for (int count = 0; count < ROBUST_LIST_LIMIT; ++count) {
    if (!read_word(entry) || (entry &= ~kInheritsPriority) == head) {
      return;
    }
    mutexes.push_back(entry);
  }
}

Range pages_near(uintptr_t address) {
  return {round_down(address - kReach, kPageSize), round_up(address + kReach, kPageSize)};
}

bool is_atop_a_stack(uintptr_t record, const MemoryView& view) {
  const auto mapping = view.mapping_from(record);
  return !mapping || !mapping->range.contains(record) ||  // Its thread has gone.
         (mapping->range.end - record <= kPageSize && is_thread_stack(*mapping, view));
}

// It cannot stop before it has left this memory, and would repeat its fault without end meanwhile.
bool sleeps_in_exec(pid_t thread) {
  const long call = sleeping_call(thread).value_or(SleepingCall()).number;
  return call == SYS_execve || call == SYS_execveat;
}

}  // namespace

bool is_thread_stack(const Mapping& mapping, const MemoryView& view) {
  if (mapping.range.bytes() < kSmallestStack) {
    return false;
  }
  const auto below = view.mapping_from(mapping.range.start - 1);
  return below && below->range.end == mapping.range.start && below->protection == PROT_NONE;
}

std::vector<Range> find_exit_pages(pid_t process, const MemoryView& view) {
  const auto read_word = word_reader(view);
  std::vector<uintptr_t> addresses;
  for (const pid_t thread : threads_of(process)) {
    if (const auto record = thread_record_of(thread)) {
      addresses.push_back(*record);
      add_held_mutexes(read_word, *record, addresses);
    }
  }
  std::vector<Range> pages;
  std::ranges::transform(addresses, std::back_inserter(pages), pages_near);
  return pages;
}

void ExitPages::survey(const ProcessHandle& process, const InjectedContext& injected, Age age) {
  const std::vector<pid_t> sharers = list_sharers(process, injected, age);
  if (age == Age::kCurrent || awaited_mutexes_.look_is_due(process.pid())) {
    awaited_mutexes_.look_at(process.pid(), sharers);
  }
  ask_for_exit_words(process, injected, age);
}

ExitPages::Stopped ExitPages::stop_if_needed(const ProcessHandle& process,
                                             const InjectedContext& injected) {
  const bool with_futexes = awaited_mutexes_.any_seen();
  if (!anywhere_ && !with_futexes) {
    return {};
  }
  if (with_futexes) {  // A thread that waits for a page shows its call only until the stop begins.
    awaited_mutexes_.look_at(process.pid());
  }
  Stopped stopped;
  stopped.stops.push_back(process.stop_threads());
  if (auto sharers = sharers_matter_ || with_futexes ? process.stop_sharers() : std::nullopt) {
    std::ranges::move(*sharers, std::back_inserter(stopped.stops));
  }
  for (const Tracer::PtraceStop& stop : stopped.stops) {
    if (with_futexes) {
      std::ranges::copy(stop.possible_futex_words(), std::back_inserter(stopped.futex_words));
    } else {
      stop.wait_until_quiet(kQuietWithin);
    }
  }
  list_sharers(process, injected, sharers_matter_ ? Age::kCurrent : Age::kRecent);
  ask_for_exit_words(process, injected, Age::kCurrent);
  return stopped;
}

std::vector<pid_t> ExitPages::list_sharers(const ProcessHandle& process,
                                           const InjectedContext& injected, Age age) {
  std::unique_lock lock(mutex_);
  Threads& known = by_process_[process.pid()];
  if (age == Age::kRecent && monotonic_now() - known.sharers_listed_at < kSharerListLifetime) {
    return known.sharers;
  }
  known.sharers_listed_at = monotonic_now();
  lock.unlock();
  std::vector<pid_t> found = process.processes_sharing(injected.helper->id());
  std::erase_if(found, [&](pid_t id) { return id == process.pid() || id == 0; });
  lock.lock();
  // Another thread's list may be newer, and a cgroup does not list a process that is exiting.
  for (const pid_t earlier : by_process_[process.pid()].sharers) {
    if (std::ranges::count(found, earlier) == 0 && share_memory(injected.helper->id(), earlier)) {
      found.push_back(earlier);
    }
  }
  return by_process_[process.pid()].sharers = found;
}

// Only the thread itself can tell which word it has had the kernel clear.
void ExitPages::ask_for_exit_words(const ProcessHandle& process, const InjectedContext& injected,
                                   Age age) {
  for (const auto& [member, unasked] : threads_to_ask(process.pid(), injected, age)) {
    const Tracer::PtraceStop stop = process.stop_sharer(member);
    const Instant began = monotonic_now();
    for (const auto& [id, within] : unasked) {
      uintptr_t word = 0;
      const Duration patience = std::max<Duration>(began + within - monotonic_now(), 100us);
      const Status asked = stop.with_thread(id, patience, [&](pid_t stopped) -> Status {
        TRY(Tracee::check_needs_no_page(stopped));           // Its room would have to come from us.
        if (share_memory(injected.helper->id(), stopped)) {  // It may have called exec.
          word = injected.helper->exit_word_of(stopped).value_or(0);
        }
        return {};
      });
      const std::lock_guard lock(mutex_);
      Thread& thread = by_process_[process.pid()].by_id[id];
      thread.process = member;
      thread.was_asked = true;
      if (asked) {
        thread.exit_word = word;
      }
      if (word != 0 && word != injected.helper->exit_word() &&
          !is_atop_a_stack(word, injected.view)) {
        note_unusual(process.pid(), thread);
      }
    }
  }
}

// With kRecent none is asked at first sight: a thread of glibc's has no record for its first
// moment, and most sharers are about to call exec.
std::map<pid_t, std::vector<ExitPages::Question>> ExitPages::threads_to_ask(
    pid_t process, const InjectedContext& injected, Age age) {
  const std::lock_guard lock(mutex_);
  Threads& threads = by_process_[process];
  bring_up_to_date(process, injected, threads, age);
  const Instant now = monotonic_now();
  std::map<pid_t, std::vector<Question>> unasked;
  for (auto& [id, thread] : threads.by_id) {
    if (thread.record || thread.exit_word || id == injected.helper->id()) {
      continue;
    }
    if (age == Age::kRecent && !thread.ask_after) {
      thread.ask_after = now + (thread.process == process ? 0s : kSharerListLifetime);
    } else if (age == Age::kCurrent || now >= *thread.ask_after) {
      if (const auto stat = thread_stat(id); !stat || stat->exited() || stat->is_worker()) {
        thread.exit_word = 0;
      } else if (thread.process == process || !sleeps_in_exec(id)) {
        // One that was too slow to stop may be waiting for the very room that eviction makes.
        const bool patient = age == Age::kRecent || !thread.was_asked;
        unasked[thread.process].push_back({id, patient ? kAnswerWithin : Duration()});
        thread.ask_after = now + kAskAgainAfter;
      }
    }
  }
  return unasked;
}

PageSet ExitPages::in_region(pid_t process, const InjectedContext& injected, uintptr_t base,
                             Age age) {
  const std::lock_guard lock(mutex_);
  std::erase_if(by_process_, [now = monotonic_now(), process](const auto& entry) {
    return now - entry.second.listed_at > kForgetAfter && entry.first != process;
  });
  Threads& threads = by_process_[process];
  bring_up_to_date(process, injected, threads, age);

  PageSet pages;
  const auto keep = [&](Range range) {
    if (range.overlaps(region_range(base))) {
      pages |= PageSet::within(base, range);
    }
  };
  for (const Range strings : threads.strings) {
    keep({round_down(strings.start, kPageSize), round_up(strings.end, kPageSize)});
  }
  keep(pages_near(injected.helper->exit_word()));
  for (const auto& [id, thread] : threads.by_id) {
    keep(pages_near(thread.record.value_or(0)));
  }
  std::ranges::for_each(late_pages(process, threads), keep);
  return pages;
}

std::map<uintptr_t, PageSet> ExitPages::found_late(pid_t process, const InjectedContext& injected) {
  const std::lock_guard lock(mutex_);
  Threads& threads = by_process_[process];
  if (anywhere_) {
    bring_up_to_date(process, injected, threads, Age::kCurrent);
  }
  std::map<uintptr_t, PageSet> pages;
  for (const Range range : late_pages(process, threads)) {
    for (uintptr_t page = range.start; page < range.end; page += kPageSize) {
      pages[region_of(page)].add(index_in_region(page));
    }
  }
  return pages;
}

std::vector<Range> ExitPages::last_seen(pid_t process) {
  const std::lock_guard lock(mutex_);
  const auto known = by_process_.find(process);
  return late_pages(process, known == by_process_.end() ? Threads() : known->second);
}

std::vector<Range> ExitPages::late_pages(pid_t process, const Threads& threads) {
  std::vector<uintptr_t> words = awaited_mutexes_.of(process);
  for (const auto& [id, thread] : threads.by_id) {
    if (thread.exit_word.value_or(0) != 0) {
      words.push_back(*thread.exit_word);
    }
  }
  std::vector<Range> pages;
  for (const uintptr_t word : words) {
    pages.push_back(Range::of_pages(round_down(word, kPageSize), 1));
  }
  std::ranges::transform(threads.mutexes, std::back_inserter(pages), pages_near);
  return pages;
}

void ExitPages::bring_up_to_date(pid_t process, const InjectedContext& injected, Threads& threads,
                                 Age age) {
  const Instant now = monotonic_now();
  const bool stale = now - threads.listed_at > kListLifetime;
  if (!stale && age == Age::kRecent) {
    return;
  }
  if (const auto stat = stale ? thread_stat(injected.helper->id()) : std::nullopt) {
    threads.strings = {stat->arguments, stat->environment};
  }
  const auto newest = newest_thread_of(process);
  if (stale || !newest || newest != threads.newest || !threads.sharers.empty()) {
    threads.listed_at = stale ? now : threads.listed_at;
    threads.newest = newest;
    list_threads(process, injected, threads);
  }
  find_records_and_mutexes(process, injected, threads);
}

void ExitPages::list_threads(pid_t process, const InjectedContext& injected, Threads& threads) {
  std::map<pid_t, Thread> before = std::exchange(threads.by_id, {});
  const auto add_threads_of = [&](pid_t member) {
    for (const pid_t id : threads_of(member)) {
      Thread thread = before[id];
      thread.process = member;
      // An exiting thread disowns its record a moment before the kernel writes to it.
      thread.record = thread.record ? thread_record_of(id).value_or(*thread.record) : thread.record;
      if (member == process || share_memory(injected.helper->id(), id)) {
        threads.by_id[id] = thread;
      }
    }
  };
  add_threads_of(process);
  std::ranges::for_each(threads.sharers, add_threads_of);
}

void ExitPages::find_records_and_mutexes(pid_t process, const InjectedContext& injected,
                                         Threads& threads) {
  threads.mutexes.clear();
  const auto read_word = word_reader(injected.view);
  for (auto& [id, thread] : threads.by_id) {
    if (!thread.record) {  // A new thread may not have had one yet.
      thread.record = thread_record_of(id);
      if (thread.process != process && !share_memory(injected.helper->id(), id)) {
        thread.record.reset();  // It has called exec.
      }
      if (thread.record && id != process && !is_atop_a_stack(*thread.record, injected.view)) {
        note_unusual(process, thread);
      }
    }
    const size_t of_others = threads.mutexes.size();
    if (thread.record) {
      add_held_mutexes(read_word, *thread.record, threads.mutexes);
    }
    // The record of a thread that has gone may hold anything by now.
    if (threads.mutexes.size() > of_others && thread_record_of(id) != thread.record) {
      threads.mutexes.resize(of_others);
    }
    if (threads.mutexes.size() > of_others) {
      note_unusual(process, thread);
    }
  }
}

void ExitPages::note_unusual(pid_t process, const Thread& thread) {
  anywhere_ = true;
  if (thread.process != process) {
    sharers_matter_ = true;
  }
}

}  // namespace spillway::pager
