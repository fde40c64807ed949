#pragma once

#include <fcntl.h>
#include <linux/kernel-page-flags.h>

#include "base/bits.h"
#include "os/file.h"

namespace spillway::policy {

// What the kernel says of physical pages. No call waits.
class Frames {
 public:
  enum class Progress : uint8_t { kUnderWay, kWritten, kGoneOrUsed };

  static Result<Frames> open() {
    Frames frames;
    TRY_ASSIGN(frames.flags_, open_file("/proc/kpageflags", O_RDONLY));
    TRY_ASSIGN(frames.cgroups_, open_file("/proc/kpagecgroup", O_RDONLY));
    return frames;
  }

  // Anonymous or shared memory, as opposed to a cached file.
  bool is_swappable(uint64_t frame) const {
    return (word(flags_, frame) & (bit(KPF_ANON) | bit(KPF_SWAPBACKED))) != 0;
  }
  Progress progress_of_page_out(uint64_t frame) const {
    const uint64_t flags = word(flags_, frame);
    if ((flags & (bit(KPF_SWAPCACHE) | bit(KPF_MMAP))) != bit(KPF_SWAPCACHE)) {
      return Progress::kGoneOrUsed;
    }
    return (flags & bit(KPF_WRITEBACK)) != 0 ? Progress::kUnderWay : Progress::kWritten;
  }
  // The inode of the memory cgroup that it is charged to.
  ino_t cgroup_of(uint64_t frame) const { return word(cgroups_, frame); }

 private:
  static uint64_t word(const Fd& file, uint64_t frame) {
    uint64_t value = 0;
    read_at(file, &value, sizeof value, static_cast<off_t>(frame * sizeof value));
    return value;
  }

  Fd flags_;
  Fd cgroups_;
};

}  // namespace spillway::policy
