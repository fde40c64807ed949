#pragma once

#include "os/mapped_state_store.h"
#include "volume/state_file.h"

namespace spillway {

// The witness that goes wherever the state folder does. It lies behind the end of a file, in the
// rest of its last page. A file system in memory keeps those bytes, but only a mapping shows them,
// so no copy of the file has them. See docs/state-format.md.
class WitnessFile {
 public:
  // `store` must outlive it.
  static Result<WitnessFile> open(MappedStateStore& store);
  static Result<WitnessFile> open_or_make(MappedStateStore& store);

  const MappedFile& witness() const { return witness_; }
  // Whether the file has been cut or replaced since stamp(), which has wiped the witness.
  bool has_been_overwritten() const;
  // Call it once the witness has been set.
  void stamp();

 private:
  explicit WitnessFile(MappedStateStore& store) : store_(&store) {}

  uint64_t& stamped_time() const { return *reinterpret_cast<uint64_t*>(file_.changing().data()); }

  MappedStateStore* store_;
  StateFile file_;
  MappedFile witness_;
};

// Whether no process has set this witness.
bool is_blank(const MappedFile& witness);

}  // namespace spillway
