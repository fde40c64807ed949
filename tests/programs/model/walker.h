#pragma once

#include <functional>
#include <map>
#include <random>
#include <span>
#include <string>

#include "model/arena.h"

namespace programs {

// Takes random steps in one arena, and checks what it reads against the model. The steps follow
// from the seed alone; how they interleave with other threads and with paging does not.
class Walker {
 public:
  // At most one walker of a process may own the heap's break.
  Walker(Arena arena, uint64_t seed, bool owns_break);

  // Maps and writes the whole arena.
  void fill();
  void walk(size_t steps);
  // Waits for the last child and checks every page.
  void finish();

  // For each kind of step taken, how many pages it met that were out.
  const std::map<std::string, size_t>& cold_pages_met() const { return cold_pages_met_; }

 private:
  struct Step {
    const char* name;
    unsigned weight;
    void (Walker::*take)();
  };
  using Wanted = bool (*)(const PageModel& page, const PageModel& first);

  static std::span<const Step> steps();
  size_t below(size_t bound) { return random_() % bound; }
  Span any_span(size_t most);
  // A span, perhaps empty, of pages that are all wanted. Notes how many of them are out.
  Span pick(size_t most, Wanted wanted);
  Span elsewhere(Span taken, size_t count);
  void copy_pages(size_t most, const std::function<void(Span from, Span to)>& copy);
  void advise(std::initializer_list<int> choices);
  void join_last_child();

  void read();
  void write();
  void map();
  void unmap();
  void protect();
  void discard() { advise({MADV_DONTNEED}); }
  void free_lazily() { advise({MADV_FREE}); }
  void set_fork_advice();
  void set_huge_advice() { advise({MADV_HUGEPAGE, MADV_NOHUGEPAGE}); }
  void lock();
  void move();
  void move_and_keep();
  void grow();
  void move_break();
  void fork();
  void vfork_and_exec();
  void run_thread();
  void take_signal();
  void wait_on_futex();
  void copy_by_pipe();
  void copy_by_direct_io();

  Arena arena_;
  std::mt19937_64 random_;
  const char* step_name_ = "";
  std::map<std::string, size_t> cold_pages_met_;
  std::optional<Pages> heap_;
  pid_t last_child_ = 0;
  unsigned generation_ = 0;
};

}  // namespace programs
