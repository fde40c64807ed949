#pragma once

#include <set>

#include "base/clock.h"
#include "os/file.h"

namespace spillway::monitor {

// Finds the containers that have opted in by a swap allowance alone, on cgroup v2. Such a one is
// the topmost cgroup, other than a slice, that has a limit and an allowance with an end. Where
// the allowance has no end, which is the default, it must have processes of its own, or else some
// beneath it and no cgroup there with a limit or a ban on swap.
class Finder {
 public:
  struct Options {
    // Beneath this, a container with processes of its own and an allowance with no end is given one
    // with an end. Empty for nowhere.
    Path attach_under;
    uint32_t total_multiple = 0;
  };

  explicit Finder(Options options);

  // Readable when there may be news. Call is_due() then.
  const Fd& events() const { return inotify_; }

  bool is_due(Instant now);
  Instant next_search() const { return next_search_; }

  // It leaves out the labelled ones.
  std::set<Path> search();

 private:
  // These say whether any of those cgroups has a limit, a label or a ban on swap, or is a
  // container.
  bool search_beneath(const Path& parent, std::set<Path>& found);
  bool search_in(const Path& cgroup, std::set<Path>& found);

  const Options options_;
  const Path root_;
  const Path own_cgroup_;  // A margin must never hold the agent back.
  const Fd inotify_;
  std::set<int> watches_;
  Instant rests_until_{};
  Instant next_search_{};
};

}  // namespace spillway::monitor
