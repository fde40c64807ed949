#pragma once

#include <array>
#include <memory>

#include "base/result.h"
#include "os/fd.h"
#include "pager/pages/page_set.h"

namespace spillway::pager {

// One region of a tmpfs file, mapped into the pager in order to take pages out of it. The mapping
// is never read or written, since that would fill a hole with zeros. Not thread-safe.
//
// The steps are in the order of the methods. From before find_free_to_go() until punch(), nobody
// may be able to begin I/O into the pages.
class FileRegion {
 public:
  // Whether this kernel and these privileges allow all of the steps. It tries them until they work.
  static Status check_support();
  // `file` must outlive it.
  static Result<FileRegion> map(const Fd& file, uint64_t base);

  PageSet resident() const;

  // Those of these resident pages that are not locked. Of the `suspects` among them, it also leaves
  // out any to which the kernel has a reference besides their mappings. No call reports that, but
  // the kernel migrates only pages without one. So each suspect is migrated, within its node if
  // need be, and those whose frame has not changed are in use.
  PageSet find_free_to_go(const PageSet& pages, const PageSet& suspects);
  // Puts references to some of those into pipes, where they outlive the punching.
  Status hold(const PageSet& pages);
  // Punches out those of the held pages that are named here, are still in the file, and do not
  // share a large folio with one that is not. Returns those. Every mapping loses them, so the pipes
  // have their last state.
  PageSet punch(const PageSet& pages);
  // Copies each held page to its own place in `buffer`, which is as large as a region, and lets go
  // of it.
  Status read(std::byte* buffer);

 private:
  // Without CAP_SYS_RESOURCE, a pipe takes half a region.
  static constexpr size_t kPipes = 2;
  static constexpr uint64_t kPipeBytes = kRegionBytes / kPipes;

  using Frames = std::array<uint64_t, kRegionPages>;  // Zero for a page that is not mapped.
  struct Unmap {
    void operator()(std::byte* start) const;
  };

  FileRegion(const Fd& file, uint64_t base, std::byte* start)
      : file_(file), base_(base), start_(start) {}

  void populate(const PageSet& pages) const;
  void migrate(const PageSet& pages) const;
  Frames frames() const;
  PageSet unchanged() const;
  PageSet whole_folios(const PageSet& pages) const;
  std::vector<Range> held_runs(size_t pipe) const;

  const Fd& file_;
  const uint64_t base_;
  std::unique_ptr<std::byte, Unmap> start_;
  Frames frames_{};  // After the migration.
  PageSet tails_;    // In a large folio, and not its first page.
  PageSet held_;
  std::array<Fd, kPipes> pipes_;  // The ends to read from.
};

}  // namespace spillway::pager
