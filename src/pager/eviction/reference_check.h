#pragma once

#include <functional>
#include <optional>

#include "pager/process/memory/remote_pin.h"
#include "pager/spaces/paged_space.h"

namespace spillway::pager {

// Finds the pages in a staging area that the kernel may still write to through a plain reference
// (see plain_references.h). Such a page is *claimed*, and has to be moved back.
//
// No system call reports a page's references, but the kernel's reclaim checks them: it drops a page
// that MADV_FREE has given up only if nothing else refers to it and nothing has written to it
// since. So a copy that was made after MADV_FREE, of a page that reclaim then drops, is that page's
// last state.
class ReferenceCheck {
 public:
  // `staged` came from the region at `base`, and `staging` is no longer registered. Each page is
  // copied to its own place in `buffer`, which is as large as a region.
  ReferenceCheck(const ProcessHandle& process, const InjectedContext& injected, uintptr_t base,
                 Range staging, const PageSet& staged, std::byte* buffer)
      : process_(process),
        injected_(injected),
        base_(base),
        staging_(staging),
        buffer_(buffer),
        staged_(staged) {}

  // Takes what it can, and moves the rest back. An unread event prevents that, so it then calls
  // `settle_layout`, which must call take_the_rest() if the region is concerned.
  void run(const std::function<void()>& settle_layout);
  // For when pages can no longer go back to where they were: copies them as they are.
  void take_the_rest();

  // Moves these pages out of the staging area.
  void move(std::span<const Helper::Move> moves);

  // A helper that is held up is never waited for. The pages that are left then count as claimed,
  // and are pinned, so that the kernel neither drops nor moves them when the helper goes on.
  bool is_stranded() const { return stranded_.has_value(); }
  // Ends that, unless the helper is still held up.
  bool try_to_resume();

  // These are in the buffer.
  const PageSet& taken() const { return taken_; }
  // Those of them that the kernel may still write to. They are in the staging area as well.
  const PageSet& claimed() const { return claimed_; }
  // The program has taken these out of the staging area, or has ended.
  const PageSet& vanished() const { return vanished_; }

 private:
  bool undecided() const;
  void take_unclaimed();
  bool give_up_and_copy();
  bool mark_as_written(const PageSet& pages);
  void copy(PageSet pages);
  void move_back();
  void wait_and_try_again();
  std::optional<RemotePin> pin() const;
  std::optional<RemotePin> pin(Range range) const;
  PageSet look() const;

  const ProcessHandle& process_;
  const InjectedContext& injected_;
  const uintptr_t base_;
  const Range staging_;
  std::byte* const buffer_;

  PageSet staged_;
  PageSet taken_;
  PageSet claimed_;
  PageSet vanished_;
  std::optional<RemotePin> stranded_;
  int waits_ = 0;
};

}  // namespace spillway::pager
