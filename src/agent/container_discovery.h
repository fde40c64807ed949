#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <thread>

#include "agent/attach_scope.h"
#include "os/event_loop.h"
#include "os/file.h"

namespace spillway {

// Finds the containers beneath a cgroup that are not paged. A container is a cgroup with a memory
// limit and processes of its own, together with all beneath it; so a pod, which has a limit but
// keeps its processes in its containers, is not one. A container that manages cgroups of its own
// may keep its processes in those. It is one all the same if it is the root of their cgroup
// namespace, or if its runtime says so.
//
// It has a thread, because reading a cgroup can block, and the agent's loop serves page-ins.
class ContainerDiscovery {
 public:
  // From the loop, again and again for as long as the container is not paged.
  using Found = std::function<void(const AttachRequest&)>;

  // `root` need not exist yet. The loop must outlive this object, and not turn after it.
  static Result<std::unique_ptr<ContainerDiscovery>> start(EventLoop& loop, Path root,
                                                           AttachScope scope, Found found);

 private:
  ContainerDiscovery(EventLoop& loop, Path root, AttachScope scope, Found found)
      : loop_(loop), root_(std::move(root)), scope_(std::move(scope)), found_(std::move(found)) {}

  void work(const std::stop_token& stop);
  void search();
  void search_beneath(const Path& cgroup);
  void consider(const Path& cgroup);
  bool is_container(const Path& cgroup) const;
  int watch(const Path& directory);
  void wait_for_news();
  bool read_news();
  bool recheck();

  EventLoop& loop_;
  const Path root_;
  const AttachScope scope_;
  const Found found_;
  Fd inotify_;
  Fd interruption_;
  std::set<int> watches_;
  std::map<int, Path> containers_;  // By watch, like the next.
  std::map<int, Instant> touched_at_;
  std::jthread thread_;
};

}  // namespace spillway
