#include "pager/eviction/exit_pages.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr Duration kListLifetime = 10ms;
constexpr Duration kSharerListLifetime = 100ms;
constexpr Duration kForgetAfter = 10s;
constexpr uint64_t kSmallestStack = 64 * kKiB;
constexpr Duration kAnswerWithin = 20ms;
constexpr Duration kAskAgainAfter = 500ms;
// The thread's id, which the kernel clears, lies this close to the address that it is known by. So
// does its rseq area: if the kernel cannot write to that, as at the limit, it raises SIGSEGV.
constexpr uintptr_t kReach = 2 * kKiB;

// `read_word` replaces an address with the word at it, and returns false if it cannot.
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

}  // namespace

bool is_thread_stack(const Mapping& mapping, const MemoryView& view) {
  if (mapping.range.bytes() < kSmallestStack) {
    return false;
  }
  const auto below = view.mapping_from(mapping.range.start - 1);
  return below && below->range.end == mapping.range.start && below->protection == PROT_NONE;
}

std::vector<Range> find_exit_pages(pid_t process, const MemoryView& view) {
  const auto read_word = [&](uintptr_t& word) {
    return static_cast<bool>(view.peek(std::array{Range{word, word + sizeof word}},
                                       reinterpret_cast<std::byte*>(&word)));
  };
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

// Only the thread itself can tell which word it has had the kernel clear.
void ExitPages::survey(const ProcessHandle& process, const InjectedContext& injected) {
  awaited_mutexes_.look_at(process.pid());
  survey_sharers(process, injected);
  const std::vector<pid_t> unasked = threads_to_ask(process.pid(), injected);
  if (unasked.empty()) {
    return;
  }
  const Tracer::PtraceStop stop = process.stop_threads();
  const Instant deadline = monotonic_now() + kAnswerWithin;
  for (const pid_t thread : unasked) {
    uintptr_t word = 0;
    const Duration patience = std::max<Duration>(deadline - monotonic_now(), 100us);
    const Status asked = stop.with_thread(thread, patience, [&](pid_t) -> Status {
      word = injected.helper->exit_word_of(thread).value_or(0);
      return {};
    });
    const std::lock_guard lock(mutex_);
    if (asked) {
      by_process_[process.pid()].by_id[thread].exit_word = word;
    }
    if (word != 0 && word != injected.helper->exit_word() &&
        !is_atop_a_stack(word, injected.view)) {
      anywhere_ = true;
    }
  }
}

void ExitPages::survey_sharers(const ProcessHandle& process, const InjectedContext& injected) {
  for (const pid_t sharer : sharers_to_ask(process, injected)) {
    uintptr_t word = 0;
    const Status asked =
        process.stop_sharer(sharer).with_thread(sharer, kAnswerWithin, [&](pid_t) -> Status {
          if (share_memory(injected.helper->id(), sharer)) {  // It may have called exec.
            word = injected.helper->exit_word_of(sharer).value_or(0);
          }
          return {};
        });
    const std::lock_guard lock(mutex_);
    if (asked || asked.error().code == ESRCH) {
      by_process_[process.pid()].sharers[sharer] = word;
    }
  }
}

// Most are children of vfork that are about to call exec, so none is asked at first sight.
std::vector<pid_t> ExitPages::sharers_to_ask(const ProcessHandle& process,
                                             const InjectedContext& injected) {
  std::unique_lock lock(mutex_);
  Instant& listed_at = by_process_[process.pid()].sharers_listed_at;
  if (monotonic_now() - listed_at < kSharerListLifetime) {
    return {};
  }
  listed_at = monotonic_now();
  lock.unlock();
  std::vector<pid_t> found = process.processes_sharing(injected.helper->id());
  std::erase_if(found, [&](pid_t id) { return id == process.pid() || id == 0; });
  lock.lock();
  auto& sharers = by_process_[process.pid()].sharers;
  const auto before = std::exchange(sharers, {});
  std::vector<pid_t> unasked;
  for (const pid_t id : found) {
    const auto known = before.find(id);
    sharers[id] = known == before.end() ? std::nullopt : known->second;
    if (known != before.end() && !known->second) {
      unasked.push_back(id);
    }
  }
  return unasked;
}

// A thread of glibc's has no record for its first moment, so none is asked at first sight.
std::vector<pid_t> ExitPages::threads_to_ask(pid_t process, const InjectedContext& injected) {
  const std::lock_guard lock(mutex_);
  Threads& threads = by_process_[process];
  bring_up_to_date(process, injected, threads, Age::kRecent);
  const Instant now = monotonic_now();
  std::vector<pid_t> unasked;
  for (auto& [id, thread] : threads.by_id) {
    if (thread.record || thread.exit_word || id == injected.helper->id()) {
      continue;
    }
    if (!thread.ask_after) {
      thread.ask_after = now;
    } else if (now >= *thread.ask_after) {
      thread.ask_after = now + kAskAgainAfter;
      if (const auto stat = thread_stat(id); !stat || stat->exited() || stat->is_worker()) {
        thread.exit_word = 0;
      } else {
        unasked.push_back(id);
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

std::vector<Range> ExitPages::late_pages(pid_t process, const Threads& threads) {
  std::vector<uintptr_t> words = awaited_mutexes_.of(process);
  for (const auto& [id, thread] : threads.by_id) {
    if (thread.exit_word.value_or(0) != 0) {
      words.push_back(*thread.exit_word);
    }
  }
  for (const auto& [id, exit_word] : threads.sharers) {
    if (exit_word.value_or(0) != 0) {
      words.push_back(*exit_word);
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
  if (stale || !newest || newest != threads.newest) {
    threads.listed_at = stale ? now : threads.listed_at;
    threads.newest = newest;
    std::map<pid_t, Thread> before = std::exchange(threads.by_id, {});
    for (const pid_t id : threads_of(process)) {
      Thread& thread = threads.by_id[id] = before[id];
      // An exiting thread disowns its record a moment before the kernel writes to it.
      thread.record = thread.record ? thread_record_of(id).value_or(*thread.record) : thread.record;
    }
  }
  threads.mutexes.clear();
  const auto memory = open_file(proc_path(injected.helper->id(), "mem"), O_RDONLY);
  const bool is_its_own = memory && injected.helper->thread().lives();
  const auto read_word = [&](uintptr_t& word) {
    return ::pread(memory->get(), &word, sizeof word, static_cast<off_t>(word)) == sizeof word;
  };
  for (auto& [id, thread] : threads.by_id) {
    if (!thread.record) {  // A new thread may not have had one yet.
      thread.record = thread_record_of(id);
      if (thread.record && id != process && !is_atop_a_stack(*thread.record, injected.view)) {
        anywhere_ = true;
      }
    }
    const size_t of_others = threads.mutexes.size();
    if (is_its_own && thread.record) {
      add_held_mutexes(read_word, *thread.record, threads.mutexes);
    }
    // The record of a thread that has gone may hold anything by now.
    if (threads.mutexes.size() > of_others && thread_record_of(id) != thread.record) {
      threads.mutexes.resize(of_others);
    }
  }
  if (!threads.mutexes.empty()) {
    anywhere_ = true;
  }
}

}  // namespace spillway::pager
