#include "swap/kernel_swap.h"

#include <sys/prctl.h>
#include <sys/swap.h>
#include <sys/wait.h>

#include <sstream>
#include <thread>

#include "base/size.h"
#include "os/pidfd.h"

namespace spillway::swap {
namespace {

// Has the kernel discard only clusters that become free. The C library lacks the name.
constexpr int kSwapFlagDiscardPages = 0x40000;
constexpr int kHighestPriority = SWAP_FLAG_PRIO_MASK;
constexpr Duration kSwapOffPollInterval = 5ms;

// Gives zero or an errno. The kernel says EINVAL while an earlier call for the area, perhaps a
// killed one, is still waiting for a page.
int swap_off_when_free(const Path& node) {
  while (::swapoff(node.c_str()) != 0) {
    if (errno != EINVAL) {
      return errno;
    }
    if (const auto used = used_bytes(node); used && !*used) {
      break;
    }
    std::this_thread::sleep_for(kSwapOffPollInterval);
  }
  return 0;
}

}  // namespace

Result<std::optional<uint64_t>> used_bytes(const Path& node) {
  TRY_ASSIGN(const std::string table, read_file("/proc/swaps"));
  std::istringstream lines(table);
  for (std::string line; std::getline(lines, line);) {
    Path name;
    std::string type;
    uint64_t size = 0;
    uint64_t used = 0;
    // Seen from another mount namespace than that of swapon, the path lacks its folder.
    if (std::istringstream(line) >> name >> type >> size >> used && type == "partition" &&
        name.filename() == node.filename()) {
      return std::optional(used * kKiB);
    }
  }
  return std::optional<uint64_t>();
}

size_t count_areas() {
  return std::ranges::count(read_file("/proc/swaps").value_or("\n"), '\n') - 1;
}

Status swap_on(const Path& node, Contents contents) {
  TRY_ASSIGN(const std::optional<uint64_t> used, used_bytes(node));
  const int flags = SWAP_FLAG_PREFER | kHighestPriority | SWAP_FLAG_DISCARD |
                    (contents == Contents::kDiscard ? 0 : kSwapFlagDiscardPages);
  if (!used && ::swapon(node.c_str(), flags) != 0) {
    return errno_failure("turn on swap on {}", node.string());
  }
  return {};
}

// All at once, so that no page which comes back from one area is sent to another.
Result<SwapOff> SwapOff::begin(std::vector<Path> nodes) {
  SwapOff swap_off;
  for (Path& node : nodes) {
    const pid_t child = ::fork();
    if (child < 0) {
      return errno_failure("start to turn off {}", node.string());
    }
    if (child == 0) {
      // Or the area could go off after a later command had found it on.
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::closefrom(0);  // It may outlive its parent, and must not hold that one's locks or pipes.
      ::_exit(swap_off_when_free(node));
    }
    TRY_ASSIGN(Fd process, open_pidfd(child));
    swap_off.children_.push_back({std::move(node), std::move(process)});
  }
  return swap_off;
}

SwapOff::~SwapOff() {
  for (const Child& child : children_) {
    (void)send_signal(child.process, SIGKILL);
  }
}

uint64_t SwapOff::bytes_left() const {
  uint64_t left = 0;
  for (const Child& child : children_) {
    left += used_bytes(child.node).value_or({}).value_or(0);
  }
  return left;
}

Status SwapOff::wait(Duration patience) {
  uint64_t least_left = UINT64_MAX;
  Instant deadline;
  while (!children_.empty()) {
    siginfo_t ended{};
    ::waitid(P_PIDFD, children_.back().process.get(), &ended, WEXITED | WNOHANG);
    if (ended.si_pid != 0) {
      const Path node = children_.back().node;
      children_.pop_back();
      // When the host runs out of memory, the kernel kills a process that is in swapoff first.
      if (const int problem = ended.si_code == CLD_EXITED ? ended.si_status : ENOMEM) {
        return error_from_errno(problem, fmt::format("turn off swap on {}", node.string()));
      }
      continue;
    }
    if (const uint64_t left = bytes_left(); left < least_left) {
      least_left = left;
      deadline = monotonic_now() + patience;
    } else if (monotonic_now() > deadline) {
      return Error{ETIMEDOUT, fmt::format("{} is still paged out, and none has come back for {} s",
                                          format_size(left), patience / 1s)};
    }
    std::this_thread::sleep_for(kSwapOffPollInterval);
  }
  return {};
}

}  // namespace spillway::swap
