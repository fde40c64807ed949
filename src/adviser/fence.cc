#include "adviser/fence.h"

#include <sys/stat.h>
#include <sys/xattr.h>

#include <climits>
#include <set>
#include <thread>

#include "adviser/record.h"
#include "adviser/settings.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/hierarchy.h"

namespace spillway::adviser {
namespace {

// On the root: the agent that keeps the fence up.
constexpr const char* kKeeperAttribute = "trusted.spillway.fence";
// On the root: it differs each time that the fence is raised. The agent removes it once its upkeep
// has ended, and it has noticed the last bans.
constexpr const char* kRaisingAttribute = "trusted.spillway.raising";
// On each cgroup that the fence has closed: the setting that it had.
constexpr const char* kOwnSettingAttribute = "trusted.spillway.closed";
constexpr Duration kPatienceWithKeeper = 1s;

std::optional<std::string> read_attribute(const Path& cgroup, const char* name) {
  std::array<char, PATH_MAX> text{};
  const ssize_t length = ::getxattr(cgroup.c_str(), name, text.data(), text.size());
  return length < 0 ? std::nullopt : std::optional(std::string(text.data(), length));
}

Status write_attribute(const Path& cgroup, const char* name, std::string_view text) {
  if (::setxattr(cgroup.c_str(), name, text.data(), text.size(), 0) < 0) {
    return errno_failure("set the attribute {} of {}", name, cgroup.string());
  }
  return {};
}

// The same by whichever mount it is reached.
std::pair<dev_t, ino_t> identity_of(const Path& cgroup) {
  struct stat status {};
  ::stat(cgroup.c_str(), &status);
  return {status.st_dev, status.st_ino};
}

// It reads the setting once, so that another closer's zero is never taken for the owner's.
Status close_swap(const Path& cgroup, std::string_view file) {
  const std::string own = read_setting(cgroup / file);
  if (own.empty() || (own == "0" && file == kSwapMax)) {
    return {};
  }
  TRY(write_attribute(cgroup, kOwnSettingAttribute, own));
  return write_file(cgroup / file, "0");
}

// What its owner has written since stays.
void reopen_swap(const Path& cgroup, const char* file) {
  if (const std::optional<std::string> own = read_attribute(cgroup, kOwnSettingAttribute)) {
    if (read_setting(cgroup / file) == "0") {
      (void)write_file(cgroup / file, *own);
    }
    ::removexattr(cgroup.c_str(), kOwnSettingAttribute);
  }
}

// On version 1, a cgroup that was made behind the fence has copied its parent's zero.
void inherit_swappiness_anew(const Path& cgroup) {
  if (!read_attribute(cgroup, kOwnSettingAttribute) && read_setting(cgroup / kSwappiness) == "0") {
    (void)write_file(cgroup / kSwappiness, read_setting(cgroup / ".." / kSwappiness));
  }
}

}  // namespace

bool host_has_cgroup_v2() {
  return read_setting(root_of_cgroups("memory") / kSwappiness).empty();
}

struct Fence::Openings {
  std::set<std::pair<dev_t, ino_t>> containers;
  std::set<std::pair<dev_t, ino_t>> their_ancestors;
};

Fence::Fence(const Path& agent_socket)
    : agent_(agent_name(agent_socket)),
      root_(root_of_cgroups("memory")),
      is_version1_(!host_has_cgroup_v2()) {}

// The upkeep starts last, or the agent would close the same cgroups meanwhile.
Status Fence::raise() const {
  TRY(write_attribute(root_, kRaisingAttribute,
                      std::to_string(monotonic_now().time_since_epoch().count())));
  if (is_version1_) {
    TRY(for_each_cgroup(root_, [](const Path& cgroup) { (void)close_swap(cgroup, kSwappiness); }));
  } else {
    TRY_ASSIGN(const std::vector<Path> entries, list_folder(root_));
    for (const Path& child : entries) {
      (void)close_swap(child, kSwapMax);
    }
  }
  return start_upkeep();
}

void Fence::lift() const {
  const Instant deadline = monotonic_now() + kPatienceWithKeeper;
  while (!is_version1_ && read_attribute(root_, kRaisingAttribute) && monotonic_now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
  ::removexattr(root_.c_str(), kRaisingAttribute);
  const bool was_inherited = is_version1_ && read_attribute(root_, kOwnSettingAttribute);
  (void)for_each_cgroup(root_, [&](const Path& cgroup) {
    if (was_inherited) {
      inherit_swappiness_anew(cgroup);
    }
    reopen_swap(cgroup, is_version1_ ? kSwappiness : kSwapMax);
  });
}

Status Fence::start_upkeep() const {
  return write_attribute(root_, kKeeperAttribute, agent_);
}

void Fence::end_upkeep() const {
  ::removexattr(root_.c_str(), kKeeperAttribute);
}

bool Fence::has_upkeep() const {
  return read_attribute(root_, kKeeperAttribute) == agent_;
}

// Version 1 needs none: a cgroup's setting does not bind those beneath it, and new ones copy it.
void Fence::keep(const std::vector<Path>& containers) {
  const bool is_kept_up = !is_version1_ && has_upkeep();
  notice_bans(is_kept_up);
  if (!is_kept_up) {
    return;
  }
  Openings openings;
  for (Path cgroup : containers) {
    openings.containers.insert(identity_of(cgroup));
    do {
      cgroup = cgroup.parent_path();
    } while (openings.their_ancestors.insert(identity_of(cgroup)).second);
  }
  (void)close_beneath(root_, openings);
  std::erase_if(closed_, [](const auto& entry) { return !entry.second.is_seen; });
}

void Fence::admit(const Path& newcomer, std::vector<Path> containers) {
  if (!is_version1_ && has_upkeep()) {
    (void)for_each_cgroup(newcomer, [](const Path& cgroup) { reopen_swap(cgroup, kSwapMax); });
    containers.push_back(newcomer);
    keep(containers);
  }
}

// An ancestor is opened only once its other children are closed. Any of them may go meanwhile.
Status Fence::close_beneath(const Path& parent, const Openings& openings) {
  TRY_ASSIGN(const std::vector<Path> entries, list_folder(parent));
  for (const Path& child : entries) {
    const std::string most = read_setting(child / kSwapMax);
    if (most.empty() || openings.containers.contains(identity_of(child))) {
      continue;
    }
    if (openings.their_ancestors.contains(identity_of(child))) {
      (void)close_beneath(child, openings);
      reopen_swap(child, kSwapMax);
    } else {
      keep_closed(child, /*is_open=*/most != "0");
    }
  }
  return {};
}

void Fence::keep_closed(const Path& cgroup, bool is_open) {
  const auto [entry, is_new] = closed_.try_emplace(identity_of(cgroup), cgroup, kSwapMax);
  entry->second.is_seen = true;
  entry->second.was_just_opened = is_open && !is_new;
  if (is_open && has_upkeep()) {
    (void)close_swap(cgroup, kSwapMax);
    entry->second.writes.take();
  }
}

// Whoever lifts the fence, or raises it again, writes those files too.
void Fence::notice_bans(bool is_kept_up) {
  const std::string raising = read_attribute(root_, kRaisingAttribute).value_or("");
  if (std::exchange(raising_, raising) != raising) {
    closed_.clear();
  }
  for (auto& [identity, closed] : closed_) {
    if (closed.writes.take() && !closed.was_just_opened &&
        read_setting(closed.path / kSwapMax) == "0") {
      ::removexattr(closed.path.c_str(), kOwnSettingAttribute);
    }
    closed.is_seen = false;
  }
  if (!is_kept_up && !closed_.empty()) {
    closed_.clear();
    ::removexattr(root_.c_str(), kRaisingAttribute);
  }
}

}  // namespace spillway::adviser
