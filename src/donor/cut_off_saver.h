#pragma once

#include <memory>

#include "donor/ledger.h"

namespace spillway {

// A donor that is cut off gets no yes from other holders, so a reclaim there has to wait for the
// disk. This gives the disk a head start: while no volume has been heard for some seconds, it saves
// the slabs that are in their holders' custody. They stay in memory.
class CutOffSaver {
 public:
  explicit CutOffSaver(Ledger& ledger);

  // Call it whenever the leases have aged.
  void review() { timer_->set_soon(); }

 private:
  void save_more();

  Ledger& ledger_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace spillway
