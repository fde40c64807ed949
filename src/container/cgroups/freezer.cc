#include "container/cgroups/freezer.h"

#include <sys/ptrace.h>
#include <sys/stat.h>

#include "base/text.h"
#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"
#include "os/threads.h"

namespace spillway {
namespace {

constexpr int kMostListings = 16;
// As cgroup_of() names their hierarchies.
constexpr std::string_view kVersion1 = "freezer";
constexpr std::string_view kVersion2;

std::string freezer_name_for(const Cgroup& cgroup) {
  return fmt::format("spillway-frozen-{}", cgroup.id());
}

// A host without version 1's freezer may have version 2's, with no controllers.
Status set_frozen_at(const Path& freezer, bool frozen) {
  return ::access((freezer / "freezer.state").c_str(), F_OK) == 0
             ? write_file(freezer / "freezer.state", frozen ? "FROZEN" : "THAWED")
             : write_file(freezer / "cgroup.freeze", frozen ? "1" : "0");
}

// They stay stopped until the calling thread exits. One that cannot be traced runs until it is
// frozen.
std::set<pid_t> interrupt_every_thread(const Cgroup& cgroup) {
  std::set<pid_t> processes;
  std::set<pid_t> threads;
  for (int listing = 0; listing < kMostListings; ++listing) {
    const size_t known = threads.size();
    for (const pid_t process : cgroup.processes()) {
      processes.insert(process);
      for (const pid_t thread : threads_of(process)) {
        // One that is dying is left to do that, since the kernel would give up on its core dump.
        if (threads.insert(thread).second && ::ptrace(PTRACE_SEIZE, thread, 0, 0) == 0 &&
            !thread_stat(thread).value_or(TaskStat{}).is_dying()) {
          ::ptrace(PTRACE_INTERRUPT, thread, 0, 0);
        }
      }
    }
    if (threads.size() == known) {
      break;
    }
  }
  return processes;
}

void move_back_from(const Path& freezer) {
  const std::string members = read_file(freezer / "cgroup.procs").value_or("");
  for (const std::string_view process : split(members, '\n')) {
    (void)write_file(freezer.parent_path() / "cgroup.procs", process);
  }
}

}  // namespace

Status Freezer::freeze() {
  if (cgroup_.version() == 2) {
    return cgroup_.set_frozen(true);
  }
  TRY(cgroup_of(::getpid(), kVersion1));
  pid_t tracer = 0;
  Status frozen;
  start_thread("freezer", [&] {
    tracer = ::gettid();
    if (root_of_cgroups(kVersion2).empty() || !move_and_freeze(kVersion2)) {
      frozen = move_and_freeze(kVersion1);
    }
  }).join();
  while (::tgkill(::getpid(), tracer, 0) == 0) {  // It lets go of its tracees last of all.
    std::this_thread::sleep_for(100us);
  }
  return frozen;
}

// The first move takes the kernel as long as a program needs to fill the whole reserve.
Status Freezer::move_and_freeze(std::string_view hierarchy) {
  const std::string name = freezer_name_for(cgroup_);
  std::set<pid_t> processes = interrupt_every_thread(cgroup_);
  for (int listing = 0; listing < 2; ++listing) {  // A fork may have been under way.
    for (const pid_t process : processes) {
      const Result<Path> usual = cgroup_of(process, hierarchy);
      if (!usual || usual->filename() == name) {
        continue;
      }
      const Path freezer = *usual / name;
      if (::mkdir(freezer.c_str(), 0755) < 0 && errno != EEXIST) {
        return errno_failure("create {}", freezer.string());
      }
      made_.insert(freezer);
      (void)write_file(freezer / "cgroup.procs", std::to_string(process));
      TRY(set_frozen_at(freezer, true));
    }
    const std::vector<pid_t> listed = cgroup_.processes();
    processes = {listed.begin(), listed.end()};
  }
  return {};
}

void Freezer::thaw() {
  if (cgroup_.version() == 2) {
    return (void)cgroup_.set_frozen(false);
  }
  const std::string name = freezer_name_for(cgroup_);
  for (const pid_t process : cgroup_.processes()) {
    for (const std::string_view hierarchy : {kVersion1, kVersion2}) {
      if (const Result<Path> found = cgroup_of(process, hierarchy)) {
        made_.insert(found->filename() == name ? *found : *found / name);
      }
    }
  }
  for (const Path& freezer : std::exchange(made_, {})) {
    move_back_from(freezer);  // That thaws them, so that none runs in this cgroup.
    (void)set_frozen_at(freezer, false);
    for (const Instant deadline = monotonic_now() + 1s;
         ::rmdir(freezer.c_str()) < 0 && errno == EBUSY && monotonic_now() < deadline;
         std::this_thread::sleep_for(100us)) {
      move_back_from(freezer);
    }
  }
}

}  // namespace spillway
