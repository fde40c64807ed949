#pragma once

#include <fcntl.h>
#include <linux/kernel-page-flags.h>

#include <algorithm>
#include <vector>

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

  // For threads that share no descriptors with the others.
  static const Result<Frames>& of_this_thread() {
    thread_local Result<Frames> frames = open();
    if (!frames) {
      frames = open();
    }
    return frames;
  }

  // Anonymous or shared memory, as opposed to a cached file or a hugetlb page.
  bool is_swappable(uint64_t frame) const {
    const uint64_t flags = word(flags_, frame);
    return (flags & (bit(KPF_ANON) | bit(KPF_SWAPBACKED))) != 0 && (flags & bit(KPF_HUGE)) == 0;
  }
  bool is_in_huge_page(uint64_t frame) const { return (word(flags_, frame) & bit(KPF_THP)) != 0; }
  bool is_in_swap_cache(uint64_t frame) const {
    return (word(flags_, frame) & bit(KPF_SWAPCACHE)) != 0;
  }
  // Whether these mapped pages are all anonymous memory that can go to swap, are charged to that
  // cgroup, and have no slot in swap that another process may hold.
  bool are_private_to(ino_t cgroup, uint64_t first, size_t count) const {
    return std::ranges::all_of(words(flags_, first, count), is_private) &&
           std::ranges::all_of(words(cgroups_, first, count),
                               [cgroup](uint64_t each) { return each == cgroup; });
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
  // An anonymous page lacks KPF_SWAPBACKED once it has been given back with MADV_FREE.
  static bool is_private(uint64_t flags) {
    // PG_anon_exclusive, which a fork clears, and which returns with a page from swap only if no
    // other process has its slot. The kernel's headers do not export the number.
    constexpr uint64_t kExclusive = bit(34);
    constexpr uint64_t kWanted = bit(KPF_ANON) | bit(KPF_SWAPBACKED);
    return (flags & (kWanted | bit(KPF_UNEVICTABLE))) == kWanted &&
           (flags & (bit(KPF_SWAPCACHE) | kExclusive)) != bit(KPF_SWAPCACHE);
  }

  static std::vector<uint64_t> words(const Fd& file, uint64_t first, size_t count) {
    std::vector<uint64_t> values(count);
    read_at(file, values.data(), count * sizeof(uint64_t),
            static_cast<off_t>(first * sizeof(uint64_t)));
    return values;
  }
  static uint64_t word(const Fd& file, uint64_t frame) {
    uint64_t value = 0;
    read_at(file, &value, sizeof value, static_cast<off_t>(frame * sizeof value));
    return value;
  }

  Fd flags_;
  Fd cgroups_;
};

}  // namespace spillway::policy
