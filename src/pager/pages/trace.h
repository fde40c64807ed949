#pragma once

#include <mutex>
#include <vector>

#include "base/clock.h"
#include "os/file.h"
#include "pager/pages/page_set.h"

namespace spillway::pager {

// A trace file is an array of these, in the order in which the pager met them.
struct TraceRecord {
  enum class Kind : uint16_t {
    kFirstTouch,  // A fault on a page that holds nothing: new, discarded, or evicted as zeros.
    kFault,       // A fault on a page that is out.
    kPagedIn,
    kEvicted,
    kFreed,      // Unmapped or discarded.
    kMovedFrom,  // By mremap. The next kMovedTo of the same space says where.
    kMovedTo,
  };

  uint64_t address;
  uint32_t pages;
  uint32_t microseconds;  // Since the trace began; wraps after 71 minutes.
  uint32_t space;
  uint16_t thread;  // The low bits of a faulting thread's id.
  Kind kind;
};
static_assert(sizeof(TraceRecord) == 24);

// Writes down what happens to every page, if it has been given a file. Thread-safe.
class Trace {
 public:
  using Kind = TraceRecord::Kind;

  explicit Trace(Fd file) : file_(std::move(file)) {}
  ~Trace() { flush(); }

  void note(Kind kind, uint32_t space, Range range, pid_t thread = 0);
  void note(Kind kind, uint32_t space, uintptr_t base, const PageSet& pages);

 private:
  void flush();

  const Fd file_;
  const Instant began_ = monotonic_now();
  std::mutex mutex_;
  std::vector<TraceRecord> unwritten_;
  bool failed_ = false;
};

}  // namespace spillway::pager
