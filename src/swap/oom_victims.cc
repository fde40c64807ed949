#include "swap/oom_victims.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include <csignal>
#include <map>

#include "base/size.h"
#include "base/text.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/hierarchy.h"
#include "os/file.h"
#include "os/pidfd.h"

namespace spillway::swap {
namespace {

constexpr size_t kVictimsHeldOpen = 32;

Fd open_oom_score(pid_t pid) {
  return open_or_nothing(fmt::format("/proc/{}/oom_score", pid), O_RDONLY);
}

// Zero for a process that the kernel would never kill, or whose memory has gone. Only a
// descriptor's first read has the kernel allocate.
uint64_t read_oom_score(const Fd& file) {
  std::array<char, 16> text{};
  const ssize_t length = ::pread(file.get(), text.data(), text.size(), 0);
  return length > 0 ? to_number({text.data(), static_cast<size_t>(length)}) : 0;
}

using Scores = std::map<pid_t, uint64_t>;

// The kernel's scores leave sockets out, so it kills everybody but the owner of a flood. These
// count a cgroup's sockets against each of its processes, on the same scale. Only version 2 knows
// them.
Scores scores_for_sockets() {
  constexpr uint64_t kScoreForAllMemory = 667;
  struct sysinfo host {};
  ::sysinfo(&host);
  const uint64_t bytes_per_point = (host.totalram + host.totalswap) / kScoreForAllMemory;
  const std::string sockets = read_file("/proc/net/sockstat").value_or("");
  Scores scores;
  if (number_after(sockets, " mem").value_or(0) * kPageSize < bytes_per_point) {
    return scores;
  }
  (void)for_each_cgroup(root_of_cgroups("memory"), [&](const Path& cgroup) {
    const std::string statistics = read_file(cgroup / "memory.stat").value_or("");
    const uint64_t score = number_after(statistics, "\nsock ").value_or(0) / bytes_per_point;
    // The root, which has no such file, counts the sockets of all.
    if (score == 0 || !read_file(cgroup / "memory.current")) {
      return;
    }
    Scores members;
    const std::string processes = read_file(cgroup / "cgroup.procs").value_or("");
    for (const std::string_view process : split(processes, '\n')) {
      members[static_cast<pid_t>(to_number(process))] = score;
    }
    if (!members.contains(::getpid())) {  // Our own are mostly a reserve, and no memory.
      scores.merge(members);
    }
  });
  return scores;
}

std::vector<std::pair<uint64_t, pid_t>> highest_oom_scores(
    Scores& for_sockets, const std::function<void()>& on_progress) {
  std::vector<std::pair<uint64_t, pid_t>> scores;
  for (const Path& entry : list_folder("/proc").value_or({})) {
    const pid_t pid = parse_number<pid_t>(entry.filename().native()).value_or(0);
    if (const uint64_t score = pid != 0 ? read_oom_score(open_oom_score(pid)) : 0) {
      scores.emplace_back(score + for_sockets[pid], pid);
    }
    on_progress();
  }
  std::ranges::sort(scores, std::greater());
  scores.resize(std::min(scores.size(), kVictimsHeldOpen));
  return scores;
}

}  // namespace

void OomVictims::choose(const std::function<void()>& on_progress) {
  std::vector<Victim> victims;
  Scores for_sockets = scores_for_sockets();
  for (const auto& [score, pid] : highest_oom_scores(for_sockets, on_progress)) {
    Result<Fd> process = open_pidfd(pid);
    Fd score_file = open_oom_score(pid);
    const Result<std::string> name = read_file(fmt::format("/proc/{}/comm", pid));
    if (process && name && read_oom_score(score_file) != 0) {
      victims.push_back({pid, printable(name->substr(0, name->size() - 1)), *std::move(process),
                         std::move(score_file), for_sockets[pid]});
    }
  }
  {
    const std::lock_guard lock(mutex_);
    victims_.swap(victims);
  }
  for (const Victim& former : victims) {
    if (former.is_killed) {
      spdlog::critical("the host was out of memory and no page could leave: killed process {} ({})",
                       former.pid, former.name);
    }
  }
}

void OomVictims::kill_one() {
  const std::lock_guard lock(mutex_);
  Victim* chosen = nullptr;
  uint64_t highest = 0;
  for (Victim& victim : victims_) {
    const uint64_t score = read_oom_score(victim.score);
    if (score != 0 && score + victim.score_for_sockets > highest && !victim.is_killed) {
      chosen = &victim;
      highest = score + victim.score_for_sockets;
    }
  }
  if (chosen != nullptr) {
    chosen->is_killed = true;
    // Not by send_signal(), whose error has a text.
    ::syscall(SYS_pidfd_send_signal, chosen->process.get(), SIGKILL, nullptr, 0);
    // It is probably waiting for the swap device, which no signal interrupts.
    ::syscall(SYS_process_mrelease, chosen->process.get(), 0);
  }
}

}  // namespace spillway::swap
