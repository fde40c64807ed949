#pragma once

#include "donor/ledger.h"

namespace spillway {

// Gives room back when others have taken the disk's file system below its floor: it asks volumes to
// move as many slabs as are missing. Slabs of silent volumes stay, since they may be last copies.
class DiskFloor {
 public:
  // `on_recovered` should call off the requests that are still open.
  DiskFloor(Ledger& ledger, std::function<void()> on_recovered)
      : ledger_(ledger), on_recovered_(std::move(on_recovered)) {}

  // Call it every second or so.
  void review();

 private:
  Ledger& ledger_;
  std::function<void()> on_recovered_;
  bool is_short_ = false;
};

}  // namespace spillway
