#pragma once

#include <atomic>
#include <deque>

#include "os/event_loop.h"
#include "os/file.h"
#include "volume/stats.h"

namespace spillway::swap {

// The kernel reads neighbouring slots in one request, whoever owns them, and one lost page fails
// the pages that were read with it. So this lets it do that only while every page has a spare copy:
//
// - An area's device merges requests unless one of that area's pages has none.
// - vm.page-cluster, by which a fault reads the slots around its own, is 0 while a failure has left
//   a page without one. It is the whole host's, so pages that were put on local disk do not count.
//
// It also marks in the folder whether pages are lost or out of reach. It lasts until the process
// exits. See journal/large-requests.md.
class ReadMerging {
 public:
  // The host's setting and the marks are written on the thread of `loop`.
  ReadMerging(EventLoop& loop, uint32_t areas);

  // Once the area's device has been started. It starts a thread, and so may wait.
  void add_device(uint32_t area, Path node);

  // For the area's own thread, again and again; it never waits. Some kernels hold all new requests
  // back while a device's merging changes, until those in flight have ended. So that is put off
  // while `has_stalled_requests`.
  void note(uint32_t area, const VolumeStats& stats, bool has_stalled_requests);
  // Whether such a change has been waiting for seconds, and with it all new requests.
  bool is_change_stuck(uint32_t area) const;

 private:
  enum class Merging : uint8_t { kUndecided, kOff, kOn };

  struct Queue {
    std::atomic<Merging> wanted = Merging::kUndecided;
    std::atomic<Instant> changing_since = Instant::max();
  };

  [[noreturn]] static void keep_as_wanted(Queue& queue, const Path& node);
  void apply_to_host() const;

  EventLoop& loop_;
  std::deque<Queue> queues_;
  // A bit for each area.
  std::atomic<uint32_t> with_spares_used_up_ = 0;
  std::atomic<uint32_t> with_lost_ = 0;
  std::atomic<uint32_t> with_unreachable_ = 0;
};

}  // namespace spillway::swap
