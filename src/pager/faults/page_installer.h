#pragma once

#include "base/bytes.h"
#include "pager/faults/page_in_path.h"
#include "pager/spaces/transfer.h"

namespace spillway::pager {

// Pages in: finds room for a transfer, fetches it, and copies it into the process. Each thread that
// does this has its own.
class PageInstaller {
 public:
  explicit PageInstaller(const PageInPath& path);

  // Ends the transfer, one way or another: a page that could not be filled stays missing, and
  // faults again. The caller must then wake() the transfer. False if there was no room in time. It
  // may run `meanwhile`, any number of times, while it waits for a donor.
  bool install(const Transfer& transfer, Duration patience_for_room,
               const Meanwhile& meanwhile = {});
  // Ends several that nobody has faulted on yet, with one round trip, if there is room just now.
  // They may have kMaxBatchPages in all.
  void install_together(std::span<const Transfer> transfers);
  static void wake(const Transfer& transfer);

 private:
  void fail_call_and_copy_in(const Transfer& transfer, const PageSet& pages);
  void end(const Transfer& transfer, const PageSet& fetched, bool admitted);
  PageSet note_fetched(const Transfer& transfer, PageMask lost);
  PageSet fetch(const Transfer& transfer, const Meanwhile& meanwhile);
  void copy_in(const Transfer& transfer, PageSet pages);
  int copy_run(const Transfer& transfer, PageSet& pages, size_t longest, LayoutLock::Ioctl* ioctl);
  void note_arrival(const Transfer& transfer, Region& region, const PageSet& pages);
  void report_lost(const Transfer& transfer);

  const PageInPath path_;
  BackingStore::Reader reader_;
  Buffer buffer_;
  bool has_audited_ = false;  // For the transfer at hand.
  size_t first_ = 0;          // Where in it the transfer at hand begins, in pages.
};

}  // namespace spillway::pager
