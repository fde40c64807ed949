#include "borrower/witness_file.h"

#include <sys/mman.h>

#include <algorithm>

namespace spillway {
namespace {

constexpr const char* kWitnessFile = "witness";

}  // namespace

Result<WitnessFile> WitnessFile::open_or_make(MappedStateStore& store) {
  if (const auto found = store.inode_of(kWitnessFile); !found && found.error().code == ENOENT) {
    TRY(StateFile::write(store, kWitnessFile, {}, bytes_of(uint64_t{0})));
  }
  return open(store);
}

Result<WitnessFile> WitnessFile::open(MappedStateStore& store) {
  WitnessFile opened(store);
  TRY_ASSIGN(opened.file_, StateFile::open(store, kWitnessFile));
  if (!opened.file_.fixed().empty() || opened.file_.changing().size() != sizeof(uint64_t)) {
    return damaged_state(kWitnessFile);
  }
  opened.witness_ = {std::make_shared<StateFile>(opened.file_),
                     {std::to_address(opened.file_.changing().end()), StateStore::kWitnessSize}};
  return opened;
}

// Neither sign is enough. A kernel may wipe the witness when it swaps the page out, and a chown
// changes the time.
bool WitnessFile::has_been_overwritten() const {
  return is_blank(witness_) && stamped_time() != 0 &&
         stamped_time() != store_->change_time_of(kWitnessFile).value_or(stamped_time());
}

// Unless the page stays in memory, this process's own stores could give both signs.
void WitnessFile::stamp() {
  const bool stays = ::mlock(witness_.bytes.data(), witness_.bytes.size()) == 0;
  store_in_order(stamped_time(), stays ? store_->change_time_of(kWitnessFile).value_or(0) : 0);
}

bool is_blank(const MappedFile& witness) {
  return std::ranges::all_of(witness.bytes, [](std::byte one) { return one == std::byte{0}; });
}

}  // namespace spillway
