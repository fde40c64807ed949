#include "engine/attaching.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/sysinfo.h>

#include <csignal>

#include "control/client.h"
#include "engine/ending.h"
#include "engine/left_files.h"
#include "engine/swap_in.h"
#include "limits/fit.h"
#include "limits/meter.h"
#include "limits/opt_in.h"

namespace spillway::engine {
namespace {

// Container engines name things by 64 hexadecimal digits, and show people the first twelve.
std::string shorten_ids(std::string name) {
  constexpr size_t kIdDigits = 64;
  constexpr size_t kDigitsShown = 12;
  for (size_t at = 0; at + kIdDigits <= name.size(); ++at) {
    if (name.find_first_not_of("0123456789abcdef", at) >= at + kIdDigits) {
      name.erase(at + kDigitsShown, kIdDigits - kDigitsShown);
    }
  }
  return name;
}

sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  // A signal that is blocked is kept even if it is ignored, as this one is under nohup.
  if (struct sigaction hangup{};
      ::sigaction(SIGHUP, nullptr, &hangup) == 0 && hangup.sa_handler != SIG_IGN) {
    sigaddset(&signals, SIGHUP);
  }
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  return signals;
}

// One round misses what the program forks or moves meanwhile, and can then seem to find nothing.
Status swap_all_in(const Cgroup& cgroup) {
  constexpr int kMostRounds = 32;
  constexpr int kEmptyRoundsNeeded = 3;
  int empty = 0;
  for (int round = 0; round < kMostRounds && empty < kEmptyRoundsNeeded; ++round) {
    empty = std::ranges::count_if(cgroup.processes(), swap_in) == 0 ? empty + 1 : 0;
  }
  return empty != 0 ? Status() : failure("its processes go on having pages there");
}

// The kernel's figures can be stale.
uint64_t settled_bytes_in_swap(const limits::Meter& meter, uint64_t tolerated) {
  const Instant deadline = monotonic_now() + 3s;
  while (meter.usage().swapped > tolerated && monotonic_now() < deadline) {
    std::this_thread::sleep_for(100ms);
  }
  return meter.usage().swapped;
}

// Or two containers could count on the same room under a limit that they share. The lock is on
// a folder that the agent has made, and that no other user can open.
Result<Fd> await_turn_to_bring_pages_home(const Path& agent) {
  TRY_ASSIGN(Fd lock, open_file(enrolments_beside(agent), O_RDONLY | O_DIRECTORY));
  if (TEMP_FAILURE_RETRY(::flock(lock.get(), LOCK_EX)) != 0) {
    return errno_failure("wait for other containers to be let go");
  }
  return lock;
}

// A resident size must go first, so the agent lets go before the pages come back.
Status let_go(const Cgroup& cgroup, const Path& agent, const AttachRequest& request) {
  TRY_ASSIGN(const limits::Meter meter, limits::Meter::open(cgroup));
  TRY_ASSIGN(const Fd turn,
             meter.charges().swap == 0 ? Fd() : await_turn_to_bring_pages_home(agent));
  TRY(limits::check_pages_fit_own_limit(cgroup));
  TRY(limits::check_pages_fit_limits_around(cgroup.path()));
  TRY(ask_restarting_agent<Detached>(agent, DetachRequest{request.cgroup, request.cgroup_id}));
  Status home = swap_all_in(cgroup);
  // Slots that have been freed can stay charged, up to this much.
  const uint64_t uncertainty = 2 * limits::kKernelCountBatch * ::get_nprocs();
  if (const uint64_t left = settled_bytes_in_swap(meter, uncertainty); left > uncertainty) {
    TRY(ask_restarting_agent<Attached>(agent, request));
    return failure("{} is still in swap, probably in files of a tmpfs that no process has mapped",
                   format_size(left));
  }
  const uint64_t doubtful = std::min(meter.charges().swap, uncertainty);
  if (home && doubtful != 0) {
    home = swap_in_tmpfs_files(cgroup.processes(), doubtful);
  }
  if (home || meter.charges().swap == 0) {
    spdlog::info("every page is resident again; letting go");
  } else {
    spdlog::warn(
        "letting go, but up to {} of it may need the donors until `spillway swap off`, "
        "since it is charged for that much swap, and {}",
        format_size(doubtful), home.error().message);
  }
  return {};
}

// Returns when the container has ended, or has been let go. A refusal stands until the next signal.
void serve(const Cgroup& cgroup, const std::function<Status()>& try_to_let_go,
           const sigset_t& stop_signals) {
  const timespec interval{.tv_nsec = Duration(250ms).count()};
  bool awaits_agent = false;
  for (bool inhabited = false; true;) {
    const bool empty = cgroup.is_empty();
    if (empty && (inhabited || cgroup.removed())) {
      spdlog::info("the container has ended");
      return;
    }
    inhabited |= !empty;
    if (::sigtimedwait(&stop_signals, nullptr, &interval) <= 0 && !awaits_agent) {
      continue;
    }
    const Status outcome = try_to_let_go();
    if (outcome) {
      return;
    }
    const Error& error = outcome.error();
    const bool is_away = error.code == kAgentAway || error.code == kAgentSilent;
    if (!std::exchange(awaits_agent, is_away) || !is_away) {
      spdlog::error("cannot let go of the container{}: {}", is_away ? " yet" : "", error.message);
    }
  }
}

}  // namespace

std::string container_name(std::string given, const PodContainer& pod, const Path& cgroup) {
  std::string name = std::move(given);
  if (name.empty() && !pod.empty()) {
    name = pod.full_name();
  } else if (name.empty()) {
    std::error_code gone;
    const Path path = std::filesystem::canonical(cgroup, gone);
    // That is what crun calls a cgroup that it makes inside the one with the container's name.
    name = (path.filename() == "container" ? path.parent_path() : path).filename();
  }
  return shorten_ids(name.ends_with(".scope") ? Path(name).stem().string() : name);
}

Result<uint64_t> limit_of(const Cgroup& cgroup) {
  if (const std::optional<uint64_t> limit = cgroup.limit()) {
    return *limit;
  }
  return failure("{} has no memory limit; set one first", cgroup.path().string());
}

Status attach(const AttachOptions& options, const std::function<void()>& attached) {
  const Path& agent = options.borrower.agent_socket;
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(options.cgroup));
  TRY_ASSIGN(const Fd claim, cgroup.claim());
  AttachRequest request = request_for(cgroup, options.borrower, Supervisor::kAttach);
  request.resident = options.sizes.resident;
  request.total = options.sizes.total;
  request.total_multiple = options.sizes.total_multiple;

  const sigset_t stop_signals = block_stop_signals();
  TRY(ask_restarting_agent<Attached>(agent, request));
  spdlog::info("attached to {}", options.cgroup.string());
  attached();
  serve(
      cgroup, [&] { return let_go(cgroup, agent, request); }, stop_signals);

  drop_dead_swap_cache(cgroup);
  // It may have been removed, or be too full. But no later agent is to take it up.
  const Result<Detached> answer =
      ask_agent<Detached>(agent, DetachRequest{request.cgroup, request.cgroup_id});
  if (!answer && answer.error().code == kAgentAway) {
    (void)limits::opt_out(cgroup);
  }
  return {};
}

}  // namespace spillway::engine
