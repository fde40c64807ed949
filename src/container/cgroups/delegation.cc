#include "container/cgroups/delegation.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/text.h"

namespace spillway {
namespace {

constexpr const char* kLeaf = "spillway-callers";
constexpr const char* kPin = "spillway-pin";
constexpr const char* kControl = "cgroup.subtree_control";
// The processes may fork while they are being moved.
constexpr int kAttempts = 20;

// On a file that nobody can read, or any user could take the lock and keep it.
Result<Fd> lock_controllers(const Path& parent) {
  TRY_ASSIGN(Fd file, open_file(parent / "memory.reclaim", O_WRONLY));
  if (::flock(file.get(), LOCK_EX) < 0) {
    return errno_failure("lock the cgroup {}", parent.string());
  }
  return file;
}

void move_processes(const Path& from, const Path& to) {
  const std::string processes = read_file(from / "cgroup.procs").value_or("");
  for (const std::string_view process : split(processes, '\n')) {
    (void)write_file(to / "cgroup.procs", process);
  }
}

void move_back(const Path& parent) {
  const Path leaf = parent / kLeaf;
  for (int attempt = 0; attempt < kAttempts && ::rmdir(leaf.c_str()) < 0 && errno == EBUSY;
       ++attempt) {
    move_processes(leaf, parent);
  }
}

Status pass_memory_controller_down(const Path& parent) {
  Status enabled = write_file(parent / kControl, "+memory");
  for (int attempt = 0; attempt < kAttempts && !enabled && enabled.error().code == EBUSY;
       ++attempt) {
    ::mkdir((parent / kLeaf).c_str(), 0755);
    move_processes(parent, parent / kLeaf);
    enabled = write_file(parent / kControl, "+memory");
  }
  if (!enabled) {
    move_back(parent);
    return failure("{}; give Spillway a cgroup of its own: systemd-run --scope -p Delegate=yes ...",
                   enabled.error().message);
  }
  return {};
}

// At every reload, systemd takes the controllers from the children of a unit that has no Delegate=,
// and their limits with them. The kernel refuses that while a child passes the controller on.
Status pin_memory_controller(const Path& parent) {
  ::mkdir((parent / kPin).c_str(), 0755);
  return write_file(parent / kPin / kControl, "+memory");
}

}  // namespace

Result<Delegation> Delegation::begin(const Path& own_cgroup) {
  const Path parent = own_cgroup.filename() == kLeaf ? own_cgroup.parent_path() : own_cgroup;
  if (!std::filesystem::exists(parent / kControl)) {
    return Delegation(parent, Fd());
  }
  TRY_ASSIGN(Fd lock, lock_controllers(parent));
  TRY(pass_memory_controller_down(parent));
  TRY(std::filesystem::exists(parent / kLeaf) ? pin_memory_controller(parent) : Status());
  return Delegation(parent, std::move(lock));
}

void Delegation::end_if_unused(const Path& parent) {
  constexpr nlink_t kLinksWithOneChild = 3;
  const auto lock = lock_controllers(parent);
  const nlink_t pins = std::filesystem::exists(parent / kPin) ? 1 : 0;
  struct stat status {};
  if (lock && std::filesystem::exists(parent / kLeaf) && ::stat(parent.c_str(), &status) == 0 &&
      status.st_nlink == kLinksWithOneChild + pins) {
    ::rmdir((parent / kPin).c_str());
    if (write_file(parent / kControl, "-memory")) {
      move_back(parent);
    }
  }
}

}  // namespace spillway
