#include <elf.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/stat.h>

#include <map>

#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"
#include "pager/checks/checks.h"
#include "pager/process/helper/helper.h"
#include "pager/process/helper/obstacles.h"
#include "pager/process/memory/memory_view.h"

namespace spillway::pager::checks {
namespace {

// Memory that must stay resident is worth a warning from a quarter of the limit, and leaves too
// little to page in from nine tenths.
constexpr double kShareToWarnOf = 0.25;
constexpr double kShareThatFails = 0.9;

std::string name_of(pid_t thread) {
  const std::string line = read_file(proc_path(thread, "comm")).value_or("");
  return line.substr(0, line.find('\n'));
}

bool has_helper(pid_t process) {
  return std::ranges::any_of(threads_of(process), [](pid_t thread) {
    return name_of(thread) == Helper::kThreadName.data();
  });
}

bool is_32_bit(pid_t thread) {
  const auto program = open_file(proc_path(thread, "exe"), O_RDONLY);
  std::array<unsigned char, EI_NIDENT> header{};
  return program && ::read(program->get(), header.data(), header.size()) > EI_CLASS &&
         header[EI_CLASS] == ELFCLASS32;
}

bool is_at_pids_max(pid_t thread) {
  Path cgroup = cgroup_of(thread, "pids").value_or({});
  for (std::error_code absent; exists(cgroup / "cgroup.procs", absent) && !cgroup.empty();
       cgroup = cgroup.parent_path()) {
    const std::string most = read_file(cgroup / "pids.max").value_or("max");
    const uint64_t present = to_number(read_file(cgroup / "pids.current").value_or(""));
    if (!most.starts_with("max") && present >= to_number(most)) {
      return true;
    }
  }
  return false;
}

// The limit is on all the threads of the process's user, and does not bind root.
bool is_at_thread_limit(pid_t thread) {
  constexpr std::string_view kRow = "Max processes";
  const uint64_t user = status_number(thread, "Uid");
  const std::string limits = read_file(proc_path(thread, "limits")).value_or("");
  const size_t row = limits.find(kRow);
  const auto most = row == std::string::npos
                        ? std::nullopt
                        : parse_number<uint64_t>(
                              split(std::string_view(limits).substr(row + kRow.size()), ' ')[0]);
  if (user == 0 || !most) {
    return false;
  }
  uint64_t threads = 0;
  for (const pid_t process : all_processes()) {
    threads += status_number(process, "Uid") == user ? status_number(process, "Threads") : 0;
  }
  return threads >= *most;
}

bool has_differing_filters(pid_t thread) {
  const uint64_t own = status_number(thread, "Seccomp_filters");
  const auto differs = [own](pid_t other) {
    return status_number(other, "Seccomp_filters") != own && thread_stat(other).has_value();
  };
  return std::ranges::any_of(threads_of(thread), differs);
}

// A pager's own ptrace stops are over in a moment.
Status check_untraced(pid_t thread) {
  const auto tracer = static_cast<pid_t>(status_number(thread, "TracerPid"));
  if (tracer != 0 && name_of(tracer) != "tracer") {
    return failure("it is traced by {} (process {}); detach that", name_of(tracer), tracer);
  }
  return {};
}

Status check_process(pid_t thread) {
  if (is_32_bit(thread)) {
    return failure("it is a 32-bit program");
  }
  TRY(check_untraced(thread));
  TRY(obstacles::check_page_tables_unread(thread));
  TRY(obstacles::check_pid_namespace(thread));
  TRY(obstacles::check_memory_unshared(thread));
  TRY(obstacles::check_no_userfaultfd(thread));
  if (has_differing_filters(thread)) {
    return obstacles::differing_filters();
  }
  if (is_at_pids_max(thread) ||
      (is_at_thread_limit(thread) && !has_capability(::gettid(), CAP_SYS_RESOURCE))) {
    return obstacles::no_room_for_a_thread();
  }
  return {};
}

Status check_rings(pid_t thread) {
  const bool matter =
      call_ban::on_this_kernel(call_ban::Rings::kDenied) == call_ban::Rings::kDenied;
  return matter ? obstacles::check_no_visible_ring(thread) : Status();
}

// A process that cannot be paged fails the container if such processes hold most of its memory.
Findings check_processes(const std::vector<pid_t>& processes, bool has_pager) {
  Findings refusals;
  uint64_t all_bytes = 0;
  uint64_t refused_bytes = 0;
  size_t attached = 0;
  size_t doubtful = 0;
  for (const pid_t process : processes) {
    const pid_t thread = live_thread_of(process).value_or(process);
    const uint64_t bytes = status_number(thread, "RssAnon") * kKiB;
    all_bytes += bytes;
    if (has_helper(process)) {
      ++attached;
      continue;
    }
    const Status rings = check_rings(thread);
    // /proc does not tell a ring that the pager has restricted from any other.
    const Status able = rings || has_pager ? check_process(thread) : rings;
    if (!live_thread_of(process)) {
      continue;
    }
    doubtful += able && !rings ? 1 : 0;
    if (!able) {
      refused_bytes += bytes;
      refusals.push_back(warning(fmt::format("{} (process {}, {}) cannot be paged",
                                             name_of(process), process, format_size(bytes)),
                                 able.error().message));
    }
  }
  for (Finding& refusal : refusals) {
    refusal.verdict = 2 * refused_bytes > all_bytes ? Verdict::kFailure : Verdict::kWarning;
  }
  if (refusals.size() < processes.size()) {
    refusals.push_back(good(fmt::format("{} of its {} processes can be paged, and {} now",
                                        processes.size() - refusals.size(), processes.size(),
                                        attached == 1 ? "1 is" : fmt::format("{} are", attached))));
  }
  if (doubtful != 0) {
    refusals.push_back(warning(fmt::format("io_uring is in use by {} of those", doubtful),
                               "that is no obstacle under `run`, or under the hook except after "
                               "`exec` into the container; "
                               "otherwise the pager needs --trust-io-uring (see docs/limits.md)"));
  }
  return refusals;
}

// Of the kinds of shared memory, only this one is paged. Each mapping's file says how much it
// holds.
uint64_t anonymous_shared_bytes(const std::vector<pid_t>& processes) {
  std::map<uint64_t, uint64_t> bytes_by_inode;
  for (const pid_t process : processes) {
    const pid_t thread = live_thread_of(process).value_or(process);
    const Result<MemoryView> view = MemoryView::open(thread);
    for (const Mapping& mapping :
         view ? view->anonymous_shared_mappings() : std::vector<Mapping>()) {
      const Path file = proc_path(
          thread, fmt::format("map_files/{:x}-{:x}", mapping.range.start, mapping.range.end));
      if (struct stat status{}; ::stat(file.c_str(), &status) == 0) {
        bytes_by_inode[mapping.shared_inode] = status.st_blocks * S_BLKSIZE;
      }
    }
  }
  uint64_t all = 0;
  for (const auto& [inode, bytes] : bytes_by_inode) {
    all += bytes;
  }
  return all;
}

Findings check_resident_memory(const Cgroup& cgroup, const std::vector<pid_t>& processes,
                               uint64_t limit) {
  const uint64_t shared =
      minus_or_zero(cgroup.breakdown().shared, anonymous_shared_bytes(processes));
  uint64_t locked = 0;
  for (const pid_t process : processes) {
    // A locked range need not have been touched.
    locked += kKiB * std::min(status_number(process, "VmLck") + status_number(process, "VmPin"),
                              status_number(process, "RssAnon"));
  }
  const double share = static_cast<double>(shared + locked) / static_cast<double>(limit);
  if (share < kShareToWarnOf) {
    return {};
  }
  return {
      {share < kShareThatFails ? Verdict::kWarning : Verdict::kFailure,
       fmt::format("{} in tmpfs, memfds or System V segments and {} that is locked stay resident",
                   format_size(shared), format_size(locked)),
       "keep the limit well above that: a container that fills it with such memory is killed"}};
}

}  // namespace

Findings check_container(const Cgroup& cgroup, uint64_t limit) {
  const bool has_pager = Cgroup::is_claimed(cgroup.path());
  Findings findings = {
      good(fmt::format("it uses {} of its limit of {}, and has {}", format_size(cgroup.usage()),
                       format_size(limit), has_pager ? "a pager" : "no pager yet"))};
  const std::vector<pid_t> processes = cgroup.processes();
  if (processes.empty()) {
    findings.push_back(warning("it has no process to examine", "ask again once it is running"));
  }
  std::ranges::move(check_processes(processes, has_pager), std::back_inserter(findings));
  std::ranges::move(check_resident_memory(cgroup, processes, limit), std::back_inserter(findings));
  return findings;
}

}  // namespace spillway::pager::checks
