#pragma once

#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "policy/eviction/region_sample.h"
#include "policy/eviction/system_ram.h"
#include "policy/pagemap.h"
#include "sweep/kernel_memory.h"

namespace spillway::policy {

// Reads the page tables of x86-64 processes by BPF. No other interface shows accessed and dirty
// bits on every kernel. It takes no lock and changes nothing, so a table may be freed and reused
// while it is read: what it gives can guide advice, and nothing more. Whatever it finds in such a
// table, it follows no entry out of the ordinary memory.
//
// Only the thread that opened it may use it.
class PageTables {
 public:
  // A region that has a page table or a huge page.
  struct Slot {
    uintptr_t start;
    uint64_t entry_address;   // The kernel's, of the directory entry that leads to it.
    uint64_t huge_frame = 0;  // The first, if it was a huge page when it was listed.
  };
  struct Contents {
    RegionSample sample;
    uint64_t first_frame = 0;  // Of the pages that are present.
  };

  // Needs CAP_BPF, CAP_PERFMON and CAP_SYS_ADMIN. It succeeds only once it has found one of this
  // thread's own pages where /proc/self/pagemap says it is.
  static Result<PageTables> open();
  static Result<PageTables> open(std::shared_ptr<sweep::KernelMemory> memory);

  // In order of address. None if the process has ended.
  std::vector<Slot> list(const Pagemap& process);
  Contents read(const Slot& slot);

 private:
  using Table = std::array<uint64_t, kRegionPages>;

  Status find_direct_map();
  uint64_t word_at(uint64_t address);
  Table table_at(uint64_t address);
  uint64_t root_of(const Pagemap& process);
  uint64_t table_under(uint64_t entry);
  bool is_ram(uint64_t physical_address);
  void list_under(uint64_t table, unsigned level, uintptr_t start, std::vector<Slot>& slots);

  std::shared_ptr<sweep::KernelMemory> memory_;
  SystemRam ram_;
  Instant ram_read_at_{};
  uint64_t own_task_ = 0;
  uint64_t direct_map_ = 0;  // Where the kernel has mapped physical address zero.
  unsigned top_level_ = 0;   // The tables of pages are level 0.
};

}  // namespace spillway::policy
