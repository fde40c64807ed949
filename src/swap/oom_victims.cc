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
#include "container/procfs.h"
#include "os/file.h"
#include "os/pidfd.h"
#include "os/process_identity.h"
#include "swap/file_end.h"
#include "swap/socket_queues.h"

namespace spillway::swap {
namespace {

constexpr size_t kLargestHeldOpen = 32;
constexpr size_t kSocketOwnersHeldOpen = 16;  // Besides those.

Fd open_status_of(pid_t pid) {
  return open_or_nothing(fmt::format("/proc/{}/status", pid), O_RDONLY);
}

// What a thread's process has in memory or in swap. Nothing if the thread is the kernel's, has
// ended, or has been killed. Only a descriptor's first read has the kernel allocate.
std::optional<uint64_t> read_footprint(const Fd& status) {
  constexpr std::string_view kPendingSignals = "ShdPnd:\t";
  std::array<char, 16 * kKiB> buffer{};
  const std::string_view text = read_end_of(status, buffer);  // Any number of groups comes first.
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

// A page on its way to swap counts as swapped, though it still takes memory. Only the cgroup tells
// those from the pages that have left, which a kill does not free.
int64_t OomVictims::Victim::held_bytes(Kill rule) const {
  const bool only_sockets = rule == Kill::kMostInSockets;
  if (only_sockets && (socket_bytes == 0 || process->is_the_agent)) {
    return 0;  // The agent's carry other hosts' pages, and are soon read.
  }
  const std::optional<uint64_t> pages = read_footprint(process->status);
  if (!pages) {
    return 0;
  }
  const uint64_t in_memory =
      only_sockets ? 0 : std::min(*pages, read_cgroup_usage(process->cgroup_usage));
  return static_cast<int64_t>(in_memory + socket_bytes);
}

std::vector<OomVictims::Victim> OomVictims::survey() {
  const int64_t bytes_per_point = ::get_phys_pages() * int64_t{kPageSize} / OOM_SCORE_ADJ_MAX;
  SocketQueues sockets(bytes_per_point);
  std::vector<Victim> all;
  for (const pid_t pid : list_user_processes()) {
    const std::string text = read_file(fmt::format("/proc/{}/oom_score_adj", pid)).value_or("");
    const int64_t points = std::strtol(text.c_str(), nullptr, 10) - OOM_SCORE_ADJ_MIN;
    if (points == 0 || pid == 1) {
      continue;
    }
    pid_t thread = pid;
    std::optional<uint64_t> footprint = read_footprint(open_status_of(thread));
    if (!footprint) {
      thread = live_thread_of(pid).value_or(pid);
      footprint = read_footprint(open_status_of(thread));
    }
    if (footprint) {
      all.push_back(
          {pid, thread, points * bytes_per_point, *footprint, sockets.take_bytes_of(thread)});
    }
  }
  for (Victim& victim : all) {
    victim.socket_bytes = sockets.memory_for(victim.socket_bytes);
  }
  return all;
}

std::shared_ptr<const OomVictims::OpenProcess> OomVictims::hold_open(pid_t pid,
                                                                     pid_t thread) const {
  const std::string line = read_file(fmt::format("/proc/{}/comm", pid)).value_or("\n");
  const std::string name = printable(line.substr(0, line.size() - 1));
  const Path cgroup = Cgroup::path_of(thread).value_or("/");
  const auto known = std::ranges::find(victims_, pid, &Victim::pid);
  if (known != victims_.end() && known->thread == thread && known->process->name == name &&
      known->process->cgroup == cgroup && !await_exit(known->process->pidfd, 0s)) {
    return known->process;
  }
  Result<Fd> pidfd = open_pidfd(pid);
  if (!pidfd) {
    return nullptr;
  }
  Fd usage = open_or_nothing(cgroup / "memory.current", O_RDONLY);
  auto process = std::make_shared<const OpenProcess>(OpenProcess{
      .name = name,
      .cgroup = cgroup,
      .started = ProcessIdentity::of(pid).started,
      .is_the_agent = name == "spillway" && cgroup == Cgroup::path_of(::getpid()).value_or({}),
      .pidfd = *std::move(pidfd),
      .status = open_status_of(thread),
      .cgroup_usage =
          usage ? std::move(usage) : open_or_nothing(cgroup / "memory.usage_in_bytes", O_RDONLY)});
  read_cgroup_usage(process->cgroup_usage);  // Both first reads are made here.
  return read_footprint(process->status) ? process : nullptr;
}

void OomVictims::choose() {
  std::vector<Victim> victims = survey();
  std::ranges::sort(victims, std::greater(), [](const Victim& victim) {
    return victim.adjustment + static_cast<int64_t>(victim.footprint + victim.socket_bytes);
  });
  std::ranges::sort(std::span(victims).subspan(std::min(victims.size(), kLargestHeldOpen)),
                    std::greater(), &Victim::socket_bytes);
  victims.resize(std::min(victims.size(), kLargestHeldOpen + kSocketOwnersHeldOpen));
  for (Victim& victim : victims) {
    victim.process = hold_open(victim.pid, victim.thread);
  }
  std::erase_if(victims, [](const Victim& victim) { return !victim.process; });
  {
    const std::lock_guard lock(mutex_);
    victims_.swap(victims);
  }
  for (const Victim& former : victims) {
    if (former.killed_for == Kill::kMostMemory) {
      spdlog::critical("the host was out of memory and no page could leave: killed process {} ({})",
                       former.pid, former.process->name);
    } else if (former.killed_for == Kill::kMostInSockets) {
      spdlog::critical("the host was out of memory: killed process {} ({}), with {} in its sockets",
                       former.pid, former.process->name, format_size(former.socket_bytes));
    }
  }
}

uint64_t OomVictims::socket_bytes() {
  const std::lock_guard lock(mutex_);
  uint64_t bytes = 0;
  for (const Victim& victim : victims_) {
    bytes += victim.held_bytes(Kill::kMostInSockets);
  }
  return bytes;
}

// The youngest of those that hold at least half as much as the foremost. It loses the least work,
// and the host had enough before it came.
OomVictims::Victim* OomVictims::pick(Kill rule) {
  const auto score = [rule](const Victim& victim, int64_t held) {
    return held + (rule == Kill::kMostMemory ? victim.adjustment : 0);
  };
  std::array<int64_t, kLargestHeldOpen + kSocketOwnersHeldOpen> held{};
  int64_t bar = 0;
  for (size_t i = 0; i < victims_.size(); ++i) {
    held[i] = victims_[i].held_bytes(rule);
    bar = std::max(bar, held[i] != 0 ? score(victims_[i], held[i] / 2) : 0);
  }
  Victim* chosen = nullptr;
  for (size_t i = 0; i < victims_.size(); ++i) {
    Victim& victim = victims_[i];
    if (held[i] != 0 && score(victim, held[i]) >= bar &&
        (chosen == nullptr || victim.process->started > chosen->process->started)) {
      chosen = &victim;
    }
  }
  return chosen;
}

void OomVictims::kill(Kill whom) {
  const std::lock_guard lock(mutex_);
  if (Victim* const chosen = pick(whom)) {
    chosen->killed_for = whom;
    // Not by send_signal(), whose error has a text.
    ::syscall(SYS_pidfd_send_signal, chosen->process->pidfd.get(), SIGKILL, nullptr, 0);
    // It is probably waiting for the swap device, which no signal interrupts.
    ::syscall(SYS_process_mrelease, chosen->process->pidfd.get(), 0);
  }
}

}  // namespace spillway::swap
