#include "control/witness_memory.h"

#include <isa-l/crc.h>
#include <sys/shm.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstring>

#include "control/lasting_volumes.h"
#include "volume/state_file.h"

namespace spillway {
namespace {

constexpr uint64_t kWitnessMagic = 0x31'6e'74'69'77'77'70'73;  // "spwwitn1"

struct WitnessSegment {
  uint64_t magic;  // Zero until the marker has been filled in.
  std::array<std::byte, StateStore::kWitnessSize> witness;
  std::array<char, PATH_MAX> marker_path;

  Path marker() const {
    return std::string(marker_path.data(), ::strnlen(marker_path.data(), marker_path.size()));
  }
};

// Null unless it is this user's, and of the right size.
std::shared_ptr<WitnessSegment> attach_segment(int id) {
  if (shmid_ds found{}; ::shmctl(id, IPC_STAT, &found) != 0 ||
                        found.shm_segsz != sizeof(WitnessSegment) ||
                        found.shm_perm.cuid != ::geteuid()) {
    return nullptr;
  }
  void* const start = ::shmat(id, nullptr, 0);
  if (reinterpret_cast<intptr_t>(start) == -1) {
    return nullptr;
  }
  return {static_cast<WitnessSegment*>(start), ::shmdt};
}

}  // namespace

Result<MappedFile> attach_witness(const Path& marker) {
  const std::string& path = marker.native();
  const uint32_t key =
      1U | crc32_gzip_refl(0, reinterpret_cast<const uint8_t*>(path.data()), path.size());
  const int id = ::shmget(static_cast<key_t>(key), sizeof(WitnessSegment), IPC_CREAT | 0600);
  if (id < 0) {
    return errno_failure("get the shared memory segment {:#010x}", key);
  }
  const std::shared_ptr<WitnessSegment> segment = attach_segment(id);
  if (segment && segment->magic == 0) {
    ::shmctl(id, SHM_LOCK, nullptr);  // Whoever may serve swap may do this.
    path.copy(segment->marker_path.data(), segment->marker_path.size());
    store_in_order(segment->magic, kWitnessMagic);
  }
  if (!segment || segment->magic != kWitnessMagic || segment->marker() != marker) {
    return failure("the shared memory segment {:#010x} is another's", key);
  }
  return MappedFile{segment, segment->witness};
}

void remove_abandoned_witnesses() {
  shmid_ds unused{};
  const int last_index = ::shmctl(0, SHM_INFO, &unused);
  for (int index = 0; index <= last_index; ++index) {
    const int id = ::shmctl(index, SHM_STAT, &unused);
    const std::shared_ptr<WitnessSegment> segment = attach_segment(id);
    if (segment && segment->magic == kWitnessMagic && is_marker_gone(segment->marker())) {
      ::shmctl(id, IPC_RMID, nullptr);
    }
  }
}

}  // namespace spillway
