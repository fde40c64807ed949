#include "pager/shared/punch_detector.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "os/file.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/memory/userfaultfd.h"

namespace spillway::pager {
namespace {

struct OwnMemory {
  Userfaultfd uffd;
  MemoryView view;
};

// A failure is not remembered: it may be for want of descriptors.
Result<const OwnMemory*> own_memory() {
  static std::mutex mutex;
  static const OwnMemory* memory = nullptr;
  const std::lock_guard lock(mutex);
  if (memory == nullptr) {
    TRY_ASSIGN(Userfaultfd uffd, Userfaultfd::for_own_faults());
    TRY_ASSIGN(MemoryView view, MemoryView::open(::getpid()));
    memory = new OwnMemory{std::move(uffd), std::move(view)};
  }
  return memory;
}

}  // namespace

Result<std::shared_ptr<const PunchDetector>> PunchDetector::create(const Fd& file, uint64_t bytes) {
  TRY_ASSIGN(const OwnMemory* own, own_memory());
  void* const start = ::mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE, file.get(), 0);
  if (start == MAP_FAILED) {
    return errno_failure("map it into the pager");
  }
  const auto address = reinterpret_cast<uintptr_t>(start);
  std::shared_ptr<const PunchDetector> detector(new PunchDetector({address, address + bytes}));
  for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP, MADV_NOHUGEPAGE}) {
    ::madvise(start, bytes, advice);
  }
  TRY(own->uffd.register_missing_only(detector->addresses_));
  return detector;
}

PunchDetector::~PunchDetector() {
  ::munmap(reinterpret_cast<void*>(addresses_.start), addresses_.bytes());
}

Status PunchDetector::arm(uint64_t base, const PageSet& pages) const {
  TRY_ASSIGN(const OwnMemory* own, own_memory());
  TRY_ASSIGN(const PageSet lacking, unarmed(base, pages));
  for (const Range run : lacking.runs(addresses_.start + base)) {
    TRY(own->uffd.map_zero_page(run));
  }
  return {};
}

Result<PageSet> PunchDetector::unarmed(uint64_t base, const PageSet& pages) const {
  TRY_ASSIGN(const OwnMemory* own, own_memory());
  const uintptr_t start = addresses_.start + base;
  PageSet lacking = pages;
  const auto armed = [&](Range run, Residence) {
    lacking -= PageSet::within(0, {run.start - start, run.end - start});
  };
  const Range rest_of_region{start + pages.next(0) * kPageSize, start + kRegionBytes};
  if (!pages.empty() && !own->view.scan(rest_of_region & addresses_, armed)) {
    return errno_failure("read the pager's own page tables");
  }
  return lacking;
}

Result<Fd> PunchDetector::open() const {
  return open_file(fmt::format("/proc/self/map_files/{:x}-{:x}", addresses_.start, addresses_.end),
                   O_RDWR);
}

}  // namespace spillway::pager
