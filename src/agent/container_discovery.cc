#include "agent/container_discovery.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>

#include "adviser/record.h"
#include "base/size.h"
#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/hierarchy.h"
#include "oci/opt_out.h"

namespace spillway {
namespace {

namespace fs = std::filesystem;

// Nothing tells of an `attach` that has let go, so the search is also repeated unprompted.
constexpr Duration kLongestRest = 1s;
constexpr Duration kShortestRest = 2ms;
// A process may enter a cgroup whose `attach` is just leaving, having seen it empty.
constexpr Duration kRecheckFor = 2s;
constexpr Duration kRecheckEvery = 10ms;

// Whether writing this file can make a cgroup a container.
bool is_telling(std::string_view file) {
  return file == "memory.max" || file == "memory.limit_in_bytes" || file == "cgroup.procs" ||
         file == "tasks" || file == "cgroup.events";
}

bool is_paged(const Path& cgroup) {
  return adviser::has_record(cgroup) || Cgroup::is_claimed(cgroup);
}

bool has_limit(const Path& path) {
  const Result<Cgroup> cgroup = Cgroup::open(path);
  return cgroup && cgroup->limit();
}

std::optional<pid_t> first_member_of(const Path& cgroup) {
  const std::string members = read_file(cgroup / "cgroup.procs").value_or("");
  return members.empty() ? std::nullopt : std::optional(static_cast<pid_t>(to_number(members)));
}

// Asks about one process of each cgroup beneath. Its children count as being at `depth`.
bool any_beneath(const Path& cgroup, int depth,
                 const std::function<bool(pid_t, const Path&, int)>& test) {
  std::error_code gone;
  fs::directory_iterator entry(cgroup, gone);
  for (; !gone && entry != fs::directory_iterator(); entry.increment(gone)) {
    if (entry->is_directory(gone)) {
      const std::optional<pid_t> member = first_member_of(entry->path());
      if ((member && test(*member, entry->path(), depth)) ||
          any_beneath(entry->path(), depth + 1, test)) {
        return true;
      }
    }
  }
  return false;
}

// As when it got its limit late. No process may be in two paged containers.
bool is_paged_only_beneath(const Path& top) {
  bool has = false;
  (void)for_each_cgroup(top, [&](const Path& cgroup) { has = has || is_paged(cgroup); });
  return has && !is_paged(top);
}

}  // namespace

Result<std::unique_ptr<ContainerDiscovery>> ContainerDiscovery::start(EventLoop& loop, Path root,
                                                                      AttachScope scope,
                                                                      Found found) {
  std::unique_ptr<ContainerDiscovery> discovery(
      new ContainerDiscovery(loop, fs::absolute(root), std::move(scope), std::move(found)));
  discovery->inotify_.reset(::inotify_init1(IN_CLOEXEC | IN_NONBLOCK));
  discovery->interruption_.reset(::eventfd(0, EFD_CLOEXEC));
  if (!discovery->inotify_ || !discovery->interruption_) {
    return errno_failure("watch {} for containers", root.string());
  }
  discovery->thread_ = std::jthread(std::bind_front(&ContainerDiscovery::work, discovery.get()));
  return discovery;
}

void ContainerDiscovery::work(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "discovery");
  const std::stop_callback interrupt(stop, [this] { ::eventfd_write(interruption_.get(), 1); });
  while (!stop.stop_requested()) {
    search();
    std::this_thread::sleep_for(kShortestRest);
    wait_for_news();
  }
}

// Each directory is watched before it is read, so that no change falls between the two.
void ContainerDiscovery::search() {
  const std::set<int> earlier = std::exchange(watches_, {});
  containers_.clear();
  Path prefix;
  for (const Path& part : root_) {
    if (std::error_code absent; !fs::exists(prefix / part, absent)) {
      watch(prefix);
    }
    prefix /= part;
  }
  watch(root_);
  search_beneath(root_);
  for (const int stale : earlier) {
    if (!watches_.contains(stale)) {
      ::inotify_rm_watch(inotify_.get(), stale);
    }
  }
}

void ContainerDiscovery::search_beneath(const Path& cgroup) {
  std::error_code gone;
  fs::directory_iterator entry(cgroup, gone);
  for (; !gone && entry != fs::directory_iterator(); entry.increment(gone)) {
    if (entry->is_directory(gone)) {
      consider(entry->path());
    }
  }
}

void ContainerDiscovery::consider(const Path& path) {
  const int watched = watch(path);
  if (is_paged(path) || oci::has_opted_out(path)) {
    containers_[watched] = path;
    return;
  }
  if (!is_container(path)) {
    return search_beneath(path);
  }
  containers_[watched] = path;
  if (const std::optional<AttachRequest> request = scope_.request_for(path)) {
    loop_.post([this, request] { found_(*request); });
  }
}

// If one that keeps its processes in cgroups of its own did not count, it would not be paged, or
// would count as many containers, each with limits of its own.
bool ContainerDiscovery::is_container(const Path& path) const {
  if (!has_limit(path)) {
    return false;
  }
  if (first_member_of(path)) {
    return true;
  }
  const bool is_known = scope_.runtime_has_container_in(path);
  std::error_code gone;
  return !is_paged_only_beneath(path) &&
         any_beneath(fs::canonical(path, gone), 1, [&](pid_t member, const Path& inner, int depth) {
           return is_known || depth_in_cgroup_namespace(member, inner, "memory") == depth;
         });
}

// Should that fail, the unprompted search still finds the container, only later.
int ContainerDiscovery::watch(const Path& directory) {
  const int watched = ::inotify_add_watch(inotify_.get(), directory.c_str(), IN_CREATE | IN_MODIFY);
  watches_.insert(watched);
  return watched;
}

void ContainerDiscovery::wait_for_news() {
  const Instant deadline = monotonic_now() + kLongestRest;
  std::array waits = {pollfd{inotify_.get(), POLLIN}, pollfd{interruption_.get(), POLLIN}};
  while (!read_news() && waits[1].revents == 0) {
    const auto milliseconds = static_cast<int>((deadline - monotonic_now()) / 1ms);
    if (milliseconds <= 0) {
      return;
    }
    ::poll(waits.data(), waits.size(),
           recheck() ? static_cast<int>(kRecheckEvery / 1ms) : milliseconds);
  }
}

// Whether any container is to be looked at again soon.
bool ContainerDiscovery::recheck() {
  std::erase_if(touched_at_, [&](const auto& entry) {
    return monotonic_now() - entry.second > kRecheckFor || !containers_.contains(entry.first);
  });
  for (const auto& [watched, time] : touched_at_) {
    consider(Path(containers_.at(watched)));
  }
  return !touched_at_.empty();
}

// Whether anything has happened that could have made a container.
bool ContainerDiscovery::read_news() {
  alignas(inotify_event) std::array<char, 16 * kKiB> buffer;
  const ssize_t got = ::read(inotify_.get(), buffer.data(), buffer.size());
  bool has_news = false;
  for (ssize_t at = 0; at < got;) {
    const auto* event = reinterpret_cast<const inotify_event*>(&buffer[at]);
    if ((event->mask & (IN_CREATE | IN_Q_OVERFLOW)) != 0 ||
        (event->len > 0 && is_telling(event->name))) {
      touched_at_[event->wd] = monotonic_now();
      has_news |= !containers_.contains(event->wd) || (event->mask & IN_Q_OVERFLOW) != 0;
    }
    at += static_cast<ssize_t>(sizeof *event + event->len);
  }
  return has_news;
}

}  // namespace spillway
