#pragma once

#include <functional>
#include <memory>

#include "donor/ledger.h"

namespace spillway {

// Tries a write on a disk that is unfit. The volumes may all have left, and then no save would ever
// show that it works again.
class DiskProbe {
 public:
  static constexpr Duration kInterval = 1s;

  DiskProbe(Ledger& ledger, std::function<void()> on_success)
      : ledger_(ledger), on_success_(std::move(on_success)) {}

  // Does nothing if the last try is recent, or still under way.
  void try_disk();

 private:
  // False if none is in memory.
  bool rewrite_a_lent_page(uint64_t size);
  void judge(const Status& written);

  Ledger& ledger_;
  std::function<void()> on_success_;
  std::unique_ptr<DiskSlab> slab_;
  std::weak_ptr<void> while_rewriting_;
  Instant next_try_{};
};

}  // namespace spillway
