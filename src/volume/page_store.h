#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "base/clock.h"

namespace spillway {

// A page's name within one volume. Callers choose the numbers, which may be scattered.
enum class PageNumber : uint32_t {};

// Bit i stands for the i-th page of a batch.
using PageMask = uint64_t;
constexpr size_t kMaxBatchPages = 64;

// Told once when a batch has ended. Owned by the caller, who keeps it alive until then. Called on
// the store's thread, never from inside the call that submitted the batch; it may submit more.
class Completion {
 public:
  // `lost` marks the pages of a page-in that have no good copy left; their bytes in the buffer are
  // meaningless. A page-out waits for room rather than fail, so there it is zero unless abandoned.
  virtual void complete(PageMask lost) = 0;

 protected:
  ~Completion() = default;
};

// Whether anybody is waiting for a page-in. Both ends poll for a demand; read-ahead may sleep.
enum class Urgency : uint8_t { kDemand, kReadAhead };

// What the front ends see of a volume: numbered 4 KiB pages, moved in batches of at most
// kMaxBatchPages distinct pages. Nothing here blocks, and nothing allocates for each page.
//
// Calls must not overlap with one another or with the turns of the store's event loop, except
// those marked thread-safe. Requests leave when that loop next turns, so that many share a system
// call.
//
// The caller must not submit or discard a page while a page-out of that page is in flight, nor
// page out or discard one that is being paged in.
class PageStore {
 public:
  virtual ~PageStore() = default;

  // Stores `data`, pages.size() pages one after another. Both arguments have been copied when the
  // call returns. `done` is the acknowledgement: every copy is held. Pages of one batch are put
  // side by side where possible, so they are cheapest to fetch together.
  // Returns false, and does nothing, while the bounded queue is full: retry after a completion.
  [[nodiscard]] virtual bool page_out(std::span<const PageNumber> pages, const std::byte* data,
                                      Completion& done) = 0;

  // Fetches each page's latest acknowledged contents into `data`, which must stay valid until
  // `done`. A page that holds nothing counts as lost. Waiting page-outs never block a page-in.
  // Returns false, and does nothing, while the bounded queue is full: retry after a completion.
  [[nodiscard]] virtual bool page_in(std::span<const PageNumber> pages, std::byte* data,
                                     Urgency urgency, Completion& done) = 0;

  // Has a batch that is in flight complete without further waiting, with the pages that it did not
  // get to as `lost`. Those of a page-out keep their earlier contents. Only a hint: a store that
  // never waits for long may ignore it.
  virtual void abandon(Completion& /*done*/) {}

  // Forgets a page's contents, if it has any.
  virtual void discard(PageNumber page) = 0;

  // Whether the page has acknowledged contents (which may since have been lost).
  virtual bool holds(PageNumber page) const = 0;
  // Each such page, in any order. `visit` must not call the store.
  virtual void for_each_page(const std::function<void(PageNumber)>& visit) const = 0;

  // Whether page-outs are waiting because no donor or disk has room for them.
  virtual bool lacks_room() const { return false; }

  // For the statistics: a program had to wait this long for a page-in. Thread-safe.
  virtual void note_wait(Duration /*wait*/) {}
};

}  // namespace spillway
