#pragma once

#include <atomic>
#include <memory>

#include "base/clock.h"
#include "base/size.h"
#include "swap/folder.h"

namespace spillway::swap {

// What the server and a renewal tell each other, in a file that both map. Each is a time at which
// it lapses, so a process that dies leaves nothing to undo.
struct RenewalSigns {
  // From the server: some area's page-outs have been waiting for room for seconds.
  std::atomic<Instant> lacks_room_until;
  // From the renewal: the containers have room for the pages that come back, so those page-outs
  // may fail.
  std::atomic<Instant> writes_may_fail_until;
  bool lacks_room() const { return monotonic_now() < lacks_room_until.load(); }

  static Result<std::shared_ptr<RenewalSigns>> map() {
    TRY_ASSIGN(const auto file, map_shared_file(folder::kRenewalSigns, kPageSize));
    return std::static_pointer_cast<RenewalSigns>(file);
  }
};

}  // namespace spillway::swap
