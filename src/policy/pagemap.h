#pragma once

#include <fcntl.h>

#include "base/bits.h"
#include "container/procfs.h"
#include "policy/region.h"

namespace spillway::policy {

// A process's /proc/PID/pagemap. Reading it waits while the process changes its mappings. Entries
// that cannot be read are zero.
class Pagemap {
 public:
  using Entries = std::array<uint64_t, kRegionPages>;

  static constexpr uint64_t kPresent = bit(63);
  static constexpr uint64_t kSwapped = bit(62);
  static constexpr uint64_t kFileOrShared = bit(61);
  static constexpr uint64_t kMappedOnlyHere = bit(56);
  static constexpr uint64_t kFrame = low_bits(55);

  explicit Pagemap(pid_t process)
      : file_(open_or_nothing(proc_path(process, "pagemap"), O_RDONLY)) {}

  const Fd& file() const { return file_; }

  template <size_t kCount>
  std::array<uint64_t, kCount> entries_from(uintptr_t address) const {
    std::array<uint64_t, kCount> entries{};
    read_at(file_, entries.data(), sizeof entries,
            static_cast<off_t>(address / kPageSize * sizeof(uint64_t)));
    return entries;
  }
  uint64_t entry(uintptr_t address) const { return entries_from<1>(address).front(); }
  Entries region(uintptr_t start) const { return entries_from<kRegionPages>(start); }

  static RegionPages pages_with(const Entries& entries, uint64_t flag) {
    RegionPages pages{};
    for (size_t page = 0; page < entries.size(); ++page) {
      pages[page / kChunkPages] |= (entries[page] & flag) != 0 ? bit(page % kChunkPages) : 0;
    }
    return pages;
  }

 private:
  Fd file_;
};

}  // namespace spillway::policy
