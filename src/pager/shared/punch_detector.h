#pragma once

#include <memory>

#include "base/result.h"
#include "os/fd.h"
#include "pager/pages/page_set.h"

namespace spillway::pager {

// Shows which holes of a tmpfs file have been punched again, as by MADV_REMOVE. The file itself
// keeps no trace of that. But every punch clears its range in all page tables, whoever has asked
// for it and by whichever call, and nothing else clears an entry that has no page of the file
// behind it. So this is a private mapping of the file, never touched, in which each *armed* page
// points at the kernel's page of zeros.
//
// It keeps the file from being freed. Regions are named by their offsets. Thread-safe.
class PunchDetector {
 public:
  static Result<std::shared_ptr<const PunchDetector>> create(const Fd& file, uint64_t bytes);
  PunchDetector(const PunchDetector&) = delete;
  ~PunchDetector();

  // It needs memory only the first time in each region.
  Status arm(uint64_t base, const PageSet& pages) const;
  // Those of these pages that have not been armed since they were last punched.
  Result<PageSet> unarmed(uint64_t base, const PageSet& pages) const;

  // For reading and writing.
  Result<Fd> open() const;

 private:
  explicit PunchDetector(Range addresses) : addresses_(addresses) {}

  const Range addresses_;
};

}  // namespace spillway::pager
