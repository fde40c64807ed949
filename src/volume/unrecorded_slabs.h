#pragma once

#include <optional>

#include "volume/state_file.h"

namespace spillway {

// Judges the slabs that a donor or the local disk has, and that no stripe names.
//
// A volume counts an id before it uses it. So a slab with an id that it has counted is left over
// from a lost lease or release. One with a later id shows that the records have been taken back in
// time, as by a snapshot of the whole machine. It may then hold the only copy of its pages.
class UnrecordedSlabs {
 public:
  // The store is null for a volume that ends with its process.
  UnrecordedSlabs(StateStore* store, CheckedNumber& last_id, std::string volume_name);

  // At the first later id, the volume's counter skips that whole run of ids. Slabs with those are
  // kept, by the next process too, until the volume ends.
  bool may_release(SlabId slab);

 private:
  StateStore* const store_;
  CheckedNumber& last_id_;
  const std::string volume_name_;
  std::optional<uint32_t> skipped_after_;
  bool has_skipped_ = false;  // In this process. A donor that lies must not use up the ids.
};

}  // namespace spillway
