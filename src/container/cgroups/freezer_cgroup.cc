#include "container/cgroups/freezer_cgroup.h"

#include <sys/stat.h>
#include <unistd.h>

#include <map>
#include <mutex>
#include <thread>

#include "base/clock.h"
#include "base/text.h"
#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"

namespace spillway {
namespace {

constexpr Duration kEmptyingPatience = 1s;
constexpr Duration kMovesRemembered = 1min;

struct Use {
  int forks = 0;
  bool was_frozen = false;
};

std::mutex uses_mutex;
std::map<Path, Use> uses;

// A mutex of its own, since a move takes milliseconds, and nobody who lists processes should wait
// for it.
std::mutex moves_mutex;
std::map<pid_t, Instant> moved_by;

// Marks a process as on the move for as long as it exists.
class Journey {
 public:
  explicit Journey(pid_t process) : process_(process) { ends_by(Instant::max()); }
  ~Journey() { ends_by(monotonic_now()); }

 private:
  void ends_by(Instant end) const {
    const Instant long_ago = monotonic_now() - kMovesRemembered;
    const std::lock_guard lock(moves_mutex);
    std::erase_if(moved_by, [&](const auto& entry) { return entry.second < long_ago; });
    moved_by[process_] = end;
  }

  const pid_t process_;
};

// A first thread that has exited stays behind when its process moves.
Result<Path> whereabouts_of(pid_t process) {
  const pid_t thread = live_thread_of(process).value_or(process);
  const Result<Path> unified = cgroup_of(thread);
  return unified && ::access(unified->c_str(), W_OK) == 0 ? unified : cgroup_of(thread, "freezer");
}

Status set_frozen(const Path& cgroup, bool frozen) {
  const Path version_1 = cgroup / "freezer.state";
  return ::access(version_1.c_str(), F_OK) == 0
             ? write_file(version_1, frozen ? "FROZEN" : "THAWED")
             : write_file(cgroup / "cgroup.freeze", frozen ? "1" : "0");
}

Result<Path> place_for(pid_t parent) {
  TRY_ASSIGN(const Path own, whereabouts_of(parent));
  const std::string name = "spillway-freezer-" + unique_name_of(parent);
  return own.filename() == name ? own : own / name;
}

Status move_to(const Path& cgroup, std::string_view process) {
  return write_file(cgroup / "cgroup.procs", process);
}

// Both need the lock.
Status begin_use(const Path& cgroup) {
  if (!uses.contains(cgroup)) {
    const bool was_frozen = read_file(cgroup / "cgroup.freeze").value_or("").starts_with('1');
    TRY(set_frozen(cgroup, true));
    uses[cgroup].was_frozen = was_frozen;
  }
  ++uses[cgroup].forks;
  return {};
}

void end_use(const Path& cgroup, bool ours) {
  if (--uses[cgroup].forks > 0) {
    return;
  }
  const bool was_frozen = uses.extract(cgroup).mapped().was_frozen;
  if (ours) {
    FreezerCgroup::remove(cgroup);
  } else if (!was_frozen) {
    (void)set_frozen(cgroup, false);
  }
}

}  // namespace

Status FreezerCgroup::check_support() {
  TRY_ASSIGN(const Path own, whereabouts_of(::getpid()));
  return ::access(own.c_str(), W_OK) < 0 ? errno_failure("cannot write in {}", own.string())
                                         : Status();
}

Result<FreezerCgroup> FreezerCgroup::around(pid_t parent) {
  const std::lock_guard lock(uses_mutex);
  TRY_ASSIGN(const Path path, place_for(parent));
  if (::mkdir(path.c_str(), 0755) < 0 && errno != EEXIST) {
    return errno_failure("cannot create the cgroup {}", path.string());
  }
  TRY(begin_use(path));
  const Journey journey(parent);
  if (const Status moved = move_to(path, std::to_string(parent)); !moved) {
    end_use(path, true);
    return moved.error();
  }
  return FreezerCgroup(path, parent);
}

Result<FreezerCgroup> FreezerCgroup::in(const Path& cgroup) {
  const std::lock_guard lock(uses_mutex);
  TRY(begin_use(cgroup));
  return FreezerCgroup(cgroup, 0);
}

std::vector<pid_t> FreezerCgroup::moved_since(Instant start) {
  const std::lock_guard lock(moves_mutex);
  std::vector<pid_t> moved;
  for (const auto& [process, by] : moved_by) {
    if (by >= start) {
      moved.push_back(process);
    }
  }
  return moved;
}

std::vector<Path> FreezerCgroup::places_for(std::span<const pid_t> parents) {
  std::vector<Path> places;
  for (const pid_t parent : parents) {
    if (const auto place = place_for(parent)) {
      places.push_back(*place);
    }
  }
  return places;
}

void FreezerCgroup::remove(const Path& place) {
  // A process that has left the list may still be on its way out.
  for (const Instant until = monotonic_now() + kEmptyingPatience;
       ::rmdir(place.c_str()) < 0 && errno == EBUSY && monotonic_now() < until;
       std::this_thread::yield()) {
    // Only a process whose first thread is here is in cgroup.procs. Any thread takes the others
    // along.
    for (const char* list : {"cgroup.procs", "cgroup.threads"}) {
      const std::string members = read_file(place / list).value_or("");
      for (const std::string_view member : split(members, '\n')) {
        (void)move_to(place.parent_path(), member);
      }
    }
  }
  (void)set_frozen(place, false);
}

FreezerCgroup::~FreezerCgroup() {
  if (!path_.empty()) {
    const std::lock_guard lock(uses_mutex);
    const auto journey = parent_ != 0 ? std::make_optional<Journey>(parent_) : std::nullopt;
    end_use(path_, parent_ != 0);
  }
}

bool FreezerCgroup::has(pid_t child) const {
  std::error_code gone;
  return equivalent(whereabouts_of(child).value_or({}), path_, gone);
}

void FreezerCgroup::release_parent() const {
  if (parent_ != 0 && has(parent_)) {
    const std::lock_guard lock(uses_mutex);
    const Journey journey(parent_);
    (void)move_to(path_.parent_path(), std::to_string(parent_));
  }
}

}  // namespace spillway
