#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "borrower/borrower.h"
#include "stamp.h"

namespace spillway::bench {

// What the tenants of one process have seen.
struct Counters {
  // Microseconds, one for each operation.
  std::vector<int64_t> reads;
  std::vector<int64_t> writes;
  std::vector<int64_t> first_acknowledgements;

  uint64_t wrong_pages = 0;
  uint64_t lost_pages = 0;
  size_t sweeps_running = 0;
};

// Stands for a container with one thread: a volume with one operation at a time, which knows what
// every page should hold.
class Tenant final : Completion {
 public:
  enum class Access : uint8_t { kRead, kWrite };

  Tenant(std::unique_ptr<Borrower> borrower, uint64_t id, uint32_t pages, Counters& counters)
      : borrower_(std::move(borrower)), id_(id), versions_(pages), counters_(counters) {}

  Borrower& borrower() const { return *borrower_; }

  // Goes through every page, in large batches, as soon as the current operation ends.
  void sweep(Access access);
  // Does nothing while another operation is running.
  void touch(Access access, uint32_t page);

  // How long the current touch has been reading; zero if there is none.
  Duration reading_for(Instant now) const;

 private:
  struct Sweep {
    Access access;
    uint32_t next_page = 0;
    Instant start = monotonic_now();
  };

  void continue_sweep();
  void submit(Access access, uint32_t first, uint32_t count);
  void complete(PageMask lost) override;
  void check(PageMask lost);
  Stamp stamp(PageNumber page) const { return {id_, page, versions_[static_cast<size_t>(page)]}; }

  std::unique_ptr<Borrower> borrower_;
  uint64_t id_;
  std::vector<uint32_t> versions_;
  Counters& counters_;
  std::optional<Sweep> sweep_;

  // The current operation, if there are any pages.
  std::vector<PageNumber> pages_;
  std::vector<std::byte> data_;
  Access access_ = Access::kRead;
  std::optional<Instant> touched_at_;
};

}  // namespace spillway::bench
