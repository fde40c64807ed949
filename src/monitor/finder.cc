#include "monitor/finder.h"

#include <sys/inotify.h>

#include <algorithm>

#include "container/cgroups/cgroup_files.h"
#include "container/cgroups/hierarchy.h"
#include "limits/label.h"
#include "monitor/admission.h"

namespace spillway::monitor {
namespace {

// Without news, in case inotify has run out of watches, or a writer has used another mount.
constexpr Duration kSearchInterval = 2s;
constexpr int kRestOverSearch = 10;

// The kernel reports a change to a container's memory.events too, many times a second.
bool is_news(const inotify_event& event) {
  constexpr std::array<std::string_view, 6> kFiles = {
      kMemoryMax, kMemoryHigh, kSwapMax, "cgroup.procs", "cgroup.events", "cgroup.subtree_control"};
  return (event.mask & (IN_CREATE | IN_Q_OVERFLOW)) != 0 ||
         (event.len != 0 && std::ranges::count(kFiles, std::string_view(event.name)) != 0);
}

bool is_populated(const Path& cgroup) {
  return read_file(cgroup / "cgroup.events").value_or("").starts_with("populated 1");
}

bool is_beneath(const Path& cgroup, const Path& top) {
  return !top.empty() && cgroup.native().starts_with((top / "").native());
}

}  // namespace

Finder::Finder(Options options)
    : options_(std::move(options)),
      root_(root_of_cgroups("memory")),
      own_cgroup_(Cgroup::path_of(::getpid()).value_or({})),
      inotify_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)) {}

bool Finder::is_due(Instant now) {
  alignas(inotify_event) std::array<char, 4096> buffer;
  for (ssize_t got = 0; (got = ::read(inotify_.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t at = 0; at < got;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(buffer.data() + at);
      if (is_news(event)) {
        next_search_ = rests_until_;
      }
      at += static_cast<ssize_t>(sizeof event + event.len);
    }
  }
  return now >= next_search_;
}

std::set<Path> Finder::search() {
  const Instant began = monotonic_now();
  const std::set<int> earlier = std::exchange(watches_, {});
  std::set<Path> found;
  watches_.insert(::inotify_add_watch(inotify_.get(), root_.c_str(), IN_CREATE));
  search_beneath(root_, found);
  for (const int watch : earlier) {
    if (!watches_.contains(watch)) {
      ::inotify_rm_watch(inotify_.get(), watch);
    }
  }
  const Instant ended = monotonic_now();
  rests_until_ = ended + std::min((ended - began) * kRestOverSearch, kSearchInterval);
  next_search_ = ended + kSearchInterval;
  return found;
}

bool Finder::search_beneath(const Path& parent, std::set<Path>& found) {
  bool has_own_terms = false;
  std::error_code gone;
  for (std::filesystem::directory_iterator entry(parent, gone), end; entry != end;
       entry.increment(gone)) {
    const Path& cgroup = entry->path();
    if (std::error_code ignored; !entry->is_directory(ignored)) {
      continue;
    }
    watches_.insert(::inotify_add_watch(inotify_.get(), cgroup.c_str(), IN_CREATE | IN_MODIFY));
    has_own_terms |= search_in(cgroup, found);
  }
  return has_own_terms;
}

bool Finder::search_in(const Path& cgroup, std::set<Path>& found) {
  const uint64_t allowance = read_limit(cgroup / kSwapMax);
  if (allowance == 0 || limits::read_label(cgroup)) {
    return true;
  }
  const uint64_t limit = read_limit(cgroup / kMemoryMax);
  const bool is_slice = cgroup.extension() == ".slice";
  if (!is_slice && allowance < Cgroup::kUnlimited &&
      std::min(limit, read_limit(cgroup / kMemoryHigh)) < Cgroup::kUnlimited) {
    found.insert(cgroup);
    return true;
  }
  // A claim is that of a `run` or an `attach`, which asks for itself.
  const bool may_be_container = !is_slice && limit < Cgroup::kUnlimited && cgroup != own_cgroup_ &&
                                !is_beneath(own_cgroup_, cgroup) && !Cgroup::is_claimed(cgroup);
  if (may_be_container && !read_setting(cgroup / "cgroup.procs").empty()) {
    if (options_.total_multiple != 0 && is_beneath(cgroup, options_.attach_under)) {
      (void)write_limit(cgroup / kSwapMax, default_allowance(limit, options_.total_multiple));
    }
    found.insert(cgroup);
    return true;
  }
  // A pod has a limit too, but so have the containers in it.
  const bool holds_others = search_beneath(cgroup, found);
  if (may_be_container && !holds_others && is_populated(cgroup)) {
    found.insert(cgroup);
  }
  return holds_others || limit < Cgroup::kUnlimited;
}

}  // namespace spillway::monitor
