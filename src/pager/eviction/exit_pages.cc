#include "pager/eviction/exit_pages.h"

#include <fcntl.h>
#include <linux/futex.h>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

constexpr Duration kListLifetime = 10ms;
constexpr Duration kForgetAfter = 10s;
// The thread's id, which the kernel clears, lies this close to the address that it is known by. So
// does its rseq area: if the kernel cannot write to that, as at the limit, it raises SIGSEGV.
constexpr uintptr_t kReach = 2 * kKiB;

// `read_word` replaces an address with the word at it, and returns false if it cannot.
void add_held_mutexes(const auto& read_word, uintptr_t head, std::vector<uintptr_t>& mutexes) {
  constexpr uintptr_t kInheritsPriority = 1;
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

}  // namespace

std::vector<Range> find_exit_pages(pid_t process, const MemoryView& view) {
  const auto read_word = [&](uintptr_t& word) {
    return static_cast<bool>(view.peek(std::array{Range{word, word + sizeof word}},
                                       reinterpret_cast<std::byte*>(&word)));
  };
  std::vector<uintptr_t> addresses;
  for (const pid_t thread : threads_of(process)) {
    if (const auto record = thread_record_of(thread)) {
      addresses.push_back(*record);
      // A mutex that is being locked is not on the list yet.
      if (uintptr_t pending = *record + offsetof(robust_list_head, list_op_pending);
          read_word(pending) && pending != 0) {
        addresses.push_back(pending);
      }
      add_held_mutexes(read_word, *record, addresses);
    }
  }
  std::vector<Range> pages;
  std::ranges::transform(addresses, std::back_inserter(pages), pages_near);
  return pages;
}

PageSet ExitPages::in_region(pid_t process, const Helper& helper, uintptr_t base) {
  const std::lock_guard lock(mutex_);
  std::erase_if(by_process_, [now = monotonic_now()](const auto& entry) {
    return now - entry.second.listed_at > kForgetAfter;
  });
  Threads& threads = by_process_[process];
  bring_up_to_date(process, helper, threads);

  PageSet pages;
  const auto keep = [&](uintptr_t address) {
    if (const Range near = pages_near(address); near.overlaps(region_range(base))) {
      pages |= PageSet::within(base, near);
    }
  };
  for (const Range strings : threads.strings) {
    if (strings.overlaps(region_range(base))) {
      pages |= PageSet::within(
          base, {round_down(strings.start, kPageSize), round_up(strings.end, kPageSize)});
    }
  }
  keep(helper.exit_word());
  for (const auto& [thread, record] : threads.records) {
    keep(record.value_or(0));
  }
  std::ranges::for_each(threads.mutexes, keep);
  return pages;
}

std::map<uintptr_t, PageSet> ExitPages::of_mutexes(pid_t process, const Helper& helper) {
  const std::lock_guard lock(mutex_);
  Threads& threads = by_process_[process];
  if (!threads.uses_robust_mutexes) {
    return {};
  }
  bring_up_to_date(process, helper, threads);
  std::map<uintptr_t, PageSet> pages;
  for (const uintptr_t mutex : threads.mutexes) {
    const Range near = pages_near(mutex);
    for (uintptr_t page = near.start; page < near.end; page += kPageSize) {
      pages[region_of(page)].add(index_in_region(page));
    }
  }
  return pages;
}

void ExitPages::bring_up_to_date(pid_t process, const Helper& helper, Threads& threads) {
  const Instant now = monotonic_now();
  const bool stale = now - threads.listed_at > kListLifetime;
  if (const auto stat = stale ? thread_stat(helper.id()) : std::nullopt) {
    threads.strings = {stat->arguments, stat->environment};
  }
  const auto newest = newest_thread_of(process);
  if (stale || !newest || newest != threads.newest) {
    threads.listed_at = stale ? now : threads.listed_at;
    threads.newest = newest;
    threads.records.clear();
    for (const pid_t thread : threads_of(process)) {
      threads.records[thread] = std::nullopt;
    }
  }
  for (auto& [thread, record] : threads.records) {
    record = record ? record : thread_record_of(thread);  // A new thread may not have one yet.
  }
  if (stale || threads.uses_robust_mutexes) {
    threads.mutexes.clear();
    const auto memory = open_file(proc_path(helper.id(), "mem"), O_RDONLY);
    const bool is_its_own = memory && helper.thread().lives();
    const auto read_word = [&](uintptr_t& word) {
      return ::pread(memory->get(), &word, sizeof word, static_cast<off_t>(word)) == sizeof word;
    };
    for (const auto& [thread, record] : threads.records) {
      if (is_its_own && record) {
        add_held_mutexes(read_word, *record, threads.mutexes);
      }
    }
    threads.uses_robust_mutexes |= !threads.mutexes.empty();
  }
}

}  // namespace spillway::pager
