#include "borrower/witness_file.h"

#include "volume/state_file.h"

namespace spillway {
namespace {

constexpr const char* kWitnessFile = "witness";
using WitnessPadding = uint64_t;  // The whole of the file's changing part. It means nothing.

}  // namespace

Result<MappedFile> open_or_make_witness(MappedStateStore& store) {
  if (const auto found = store.inode_of(kWitnessFile); !found && found.error().code == ENOENT) {
    TRY(StateFile::write(store, kWitnessFile, {}, bytes_of(WitnessPadding{0})));
  }
  return open_witness(store);
}

Result<MappedFile> open_witness(MappedStateStore& store) {
  TRY_ASSIGN(const StateFile file, StateFile::open(store, kWitnessFile));
  if (!file.fixed().empty() || file.changing().size() != sizeof(WitnessPadding)) {
    return damaged_state(kWitnessFile);
  }
  return MappedFile{std::make_shared<StateFile>(file),
                    {std::to_address(file.changing().end()), StateStore::kWitnessSize}};
}

}  // namespace spillway
