#include "swap/oom_victims.h"

#include <fcntl.h>
#include <linux/oom.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include <csignal>
#include <set>

#include "base/size.h"
#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "os/file.h"
#include "os/pidfd.h"
#include "swap/socket_queues.h"

namespace spillway::swap {
namespace {

constexpr size_t kLargestHeldOpen = 32;
constexpr size_t kSocketOwnersHeldOpen = 16;  // Besides those.

Fd open_status_of(pid_t pid) {
  return open_or_nothing(fmt::format("/proc/{}/status", pid), O_RDONLY);
}

// What a process has in memory or in swap. Nothing for a thread of the kernel's, or a process that
// has been killed. Only a descriptor's first read has the kernel allocate.
std::optional<uint64_t> read_footprint(const Fd& status) {
  constexpr std::string_view kPendingSignals = "ShdPnd:\t";
  std::array<char, kPageSize> buffer{};
  std::ignore = ::pread(status.get(), buffer.data(), buffer.size() - 1, 0);
  const std::string_view text = buffer.data();
  const size_t pending = text.find(kPendingSignals);
  if (pending == std::string_view::npos || text.find("VmPTE:") == std::string_view::npos ||
      (to_number(text.substr(pending + kPendingSignals.size()), 16) & 1U << (SIGKILL - 1)) != 0) {
    return std::nullopt;
  }
  uint64_t bytes = 0;
  for (const char* label : {"RssAnon:\t", "RssShmem:\t", "VmSwap:\t", "VmPTE:\t"}) {
    bytes += number_after(text, label).value_or(0) * kKiB;
  }
  return bytes;
}

uint64_t read_cgroup_usage(const Fd& file) {
  std::array<char, 32> text{};
  return ::pread(file.get(), text.data(), text.size() - 1, 0) > 0 ? to_number(text.data())
                                                                  : UINT64_MAX;
}

// Most of what /proc lists are the kernel's own threads, the children of process 2.
std::set<pid_t> list_user_processes() {
  std::set<pid_t> processes;
  for (const Path& entry : list_folder("/proc").value_or({})) {
    if (const auto pid = parse_number<pid_t>(entry.filename().native())) {
      processes.insert(*pid);
    }
  }
  if (read_file("/proc/2/comm").value_or("") == "kthreadd\n") {
    const std::string children = read_file("/proc/2/task/2/children").value_or("");
    for (const std::string_view child : split(children, ' ')) {
      processes.erase(static_cast<pid_t>(to_number(child)));
    }
  }
  return processes;
}

}  // namespace

bool OomVictims::Victim::hold_open(const std::vector<Victim>& known) {
  Result<Fd> opened = open_pidfd(pid);
  const Result<std::string> comm = read_file(fmt::format("/proc/{}/comm", pid));
  if (!opened || !comm) {
    return false;
  }
  process = *std::move(opened);
  name = printable(comm->substr(0, comm->size() - 1));
  status = open_status_of(pid);
  // Finding a cgroup is the dearest step. A runtime moves a process before it runs another program.
  const auto same = std::ranges::find_if(
      known, [this](const Victim& one) { return one.pid == pid && one.name == name; });
  cgroup = same != known.end() ? same->cgroup : Cgroup::path_of(pid).value_or("/");
  cgroup_usage = open_or_nothing(cgroup / "memory.current", O_RDONLY);
  if (!cgroup_usage) {
    cgroup_usage = open_or_nothing(cgroup / "memory.usage_in_bytes", O_RDONLY);
  }
  // The agent's sockets carry other hosts' pages, and are soon read.
  static const Path own_cgroup = Cgroup::path_of(::getpid()).value_or("/");
  if (cgroup == own_cgroup && name == "spillway") {
    socket_bytes = 0;
  }
  return score(Kill::kMostMemory) != 0;
}

// A page on its way to swap counts as swapped, though it still takes memory. Only the cgroup tells
// those from the pages that have left, which a kill does not free.
int64_t OomVictims::Victim::score(Kill rule) const {
  if (rule == Kill::kMostInSockets) {
    return socket_bytes != 0 && read_footprint(status) ? static_cast<int64_t>(socket_bytes) : 0;
  }
  const std::optional<uint64_t> footprint = read_footprint(status);
  if (!footprint) {
    return 0;
  }
  const uint64_t held = std::min(*footprint, read_cgroup_usage(cgroup_usage)) + socket_bytes;
  return static_cast<int64_t>(held) + adjustment;
}

std::vector<OomVictims::Victim> OomVictims::survey(const std::function<void()>& on_progress) {
  const int64_t bytes_per_point = ::get_phys_pages() * int64_t{kPageSize} / OOM_SCORE_ADJ_MAX;
  SocketQueues sockets(bytes_per_point);
  std::vector<Victim> all;
  for (const pid_t pid : list_user_processes()) {
    on_progress();
    const std::string text = read_file(fmt::format("/proc/{}/oom_score_adj", pid)).value_or("");
    const int64_t points = std::strtol(text.c_str(), nullptr, 10) - OOM_SCORE_ADJ_MIN;
    if (points == 0 || pid == 1) {
      continue;
    }
    Victim victim{.pid = pid,
                  .adjustment = points * bytes_per_point,
                  .socket_bytes = sockets.take_bytes_of(pid),
                  .status = open_status_of(pid)};
    victim.first_score = victim.score(Kill::kMostMemory);
    victim.status.reset();
    all.push_back(std::move(victim));
  }
  for (Victim& victim : all) {
    victim.socket_bytes = sockets.memory_for(victim.socket_bytes);
  }
  return all;
}

void OomVictims::choose(const std::function<void()>& on_progress) {
  std::vector<Victim> all = survey(on_progress);
  std::ranges::sort(all, std::greater(), &Victim::first_score);
  std::ranges::sort(std::span(all).subspan(std::min(all.size(), kLargestHeldOpen)), std::greater(),
                    &Victim::socket_bytes);
  all.resize(std::min(all.size(), kLargestHeldOpen + kSocketOwnersHeldOpen));
  std::vector<Victim> victims;
  for (Victim& victim : all) {
    on_progress();
    if (victim.hold_open(victims_)) {
      victims.push_back(std::move(victim));
    }
  }
  {
    const std::lock_guard lock(mutex_);
    victims_.swap(victims);
  }
  for (const Victim& former : victims) {
    if (former.killed_for == Kill::kMostMemory) {
      spdlog::critical("the host was out of memory and no page could leave: killed process {} ({})",
                       former.pid, former.name);
    } else if (former.killed_for == Kill::kMostInSockets) {
      spdlog::critical("the host was out of memory: killed process {} ({}), with {} in its sockets",
                       former.pid, former.name, format_size(former.socket_bytes));
    }
  }
}

uint64_t OomVictims::socket_bytes() {
  const std::lock_guard lock(mutex_);
  uint64_t bytes = 0;
  for (const Victim& victim : victims_) {
    bytes += victim.score(Kill::kMostInSockets);
  }
  return bytes;
}

void OomVictims::kill(Kill whom) {
  const std::lock_guard lock(mutex_);
  Victim* chosen = nullptr;
  int64_t highest = 0;
  for (Victim& victim : victims_) {
    if (const int64_t score = victim.score(whom); score > highest) {
      chosen = &victim;
      highest = score;
    }
  }
  if (chosen != nullptr) {
    chosen->killed_for = whom;
    // Not by send_signal(), whose error has a text.
    ::syscall(SYS_pidfd_send_signal, chosen->process.get(), SIGKILL, nullptr, 0);
    // It is probably waiting for the swap device, which no signal interrupts.
    ::syscall(SYS_process_mrelease, chosen->process.get(), 0);
  }
}

}  // namespace spillway::swap
