#pragma once

#include <functional>
#include <vector>

#include "pager/pages/trace.h"

namespace spillway::bench {

Status for_each_record(const Path& trace,
                       const std::function<void(const pager::TraceRecord&)>& visit);

// What a demand-only trace says of how a program used its pages. A page keeps its number through
// mremap, and gets a new one whenever its contents start again from zeros.
struct History {
  using Page = uint32_t;
  static constexpr uint32_t kNever = UINT32_MAX;

  struct Step {
    enum class Kind : uint8_t {
      kUse,
      kRest,  // The page was evicted, so no use of it goes unseen from here to the next kUse.
      kDeath,
    };
    Kind kind;
    Page page;
    uint32_t microseconds;
    uint32_t next_use = kNever;  // As an index into `steps`.
  };

  struct Birthplace {
    uint64_t address;
    uint32_t space;
  };

  static Result<History> read(const Path& trace);

  std::vector<Step> steps;
  std::vector<Birthplace> birthplaces;  // By page.
  size_t busy_threads = 0;              // Those with a fair share of the faults.
};

}  // namespace spillway::bench
