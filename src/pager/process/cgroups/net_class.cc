#include "pager/process/cgroups/net_class.h"

#include <unistd.h>

#include "base/text.h"
#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"

namespace spillway {
namespace {

std::string net_class_of(pid_t thread) {
  const std::string memberships = read_file(proc_path(thread, "cgroup")).value_or("");
  std::string named;
  for (const std::string_view line : split(memberships, '\n')) {
    if (line.substr(0, line.find('/')).find("net_") != line.npos) {
      named += line;
    }
  }
  return named;
}

}  // namespace

std::string foreign_net_class_of(pid_t thread) {
  static const bool host_has_classes = !net_class_of(::getpid()).empty();
  const std::string named = host_has_classes ? net_class_of(thread) : "";
  return named.empty() || named == net_class_of(::getpid()) ? "" : named;
}

void join_net_class_of(pid_t thread) {
  const std::array cgroups = {cgroup_of(thread, "net_cls"), cgroup_of(thread, "net_prio")};
  if (::close_range(0, ~0U, CLOSE_RANGE_UNSHARE) < 0) {
    return;
  }
  for (const Result<Path>& cgroup : cgroups) {
    // Version 2 has no such file.
    if (const Fd tasks(cgroup ? ::open((*cgroup / "tasks").c_str(), O_WRONLY) : -1); tasks) {
      (void)!::write(tasks.get(), "0", 1);
    }
  }
}

}  // namespace spillway
