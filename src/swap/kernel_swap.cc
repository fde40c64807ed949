#include "swap/kernel_swap.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/swap.h>
#include <sys/wait.h>

#include <sstream>
#include <thread>

#include "base/size.h"
#include "base/text.h"
#include "os/pidfd.h"
#include "swap/folder.h"

namespace spillway::swap {
namespace {

// Has the kernel discard only clusters that become free. The C library lacks the name.
constexpr int kSwapFlagDiscardPages = 0x40000;
constexpr int kHighestPriority = SWAP_FLAG_PRIO_MASK;
constexpr Duration kSwapOffPollInterval = 5ms;
constexpr Duration kProgressCheckInterval = 100ms;
// The kernel walks the tables of every process that shares a page, and reads it only for the first.
constexpr int kPatienceWithTheKernel = 12;  // Times that with the devices.
constexpr Duration kSwapOnCheckInterval = 1s;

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

struct ListedArea {
  Path name;
  std::string type;
  uint64_t size_kib = 0;
  uint64_t used_kib = 0;

  // Seen from another mount namespace than that of swapon, the path lacks its folder. The file by
  // which it was turned on may have been deleted since.
  bool is(const Path& node) const {
    return type == "partition" && (name.filename() == node.filename() ||
                                   name.filename() == (node.filename() += "\\040(deleted)"));
  }
};

Result<std::vector<ListedArea>> list_areas() {
  TRY_ASSIGN(const std::string table, read_file("/proc/swaps"));
  std::istringstream lines(table);
  std::vector<ListedArea> areas;
  for (std::string line; std::getline(lines, line);) {
    ListedArea area;
    if (std::istringstream(line) >> area.name >> area.type >> area.size_kib >> area.used_kib) {
      areas.push_back(std::move(area));
    }
  }
  return areas;
}

std::string counts_of(const Path& node, const char* file) {
  return read_file(Path("/sys/class/block") / node.filename() / file).value_or("");
}

// Gives the pidfd of a child that exits with what `call` returns. It has no descriptor but `kept`.
Result<Fd> call_in_child(const std::function<int()>& call, const Fd& kept = {}) {
  const pid_t child = ::fork();
  if (child < 0) {
    return errno_failure("start a process to switch a swap area");
  }
  if (child == 0) {
    // Or the area could go off after a later command had found it on.
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    // It may outlive its parent, and must not hold that one's locks or pipes.
    ::closefrom(::dup2(kept.get(), 0) == 0 ? 1 : 0);
    ::_exit(call());
  }
  return open_pidfd(child);
}

// Nothing while it runs, and then zero or an errno.
std::optional<int> outcome_of(const Fd& child) {
  siginfo_t ended{};
  ::waitid(P_PIDFD, child.get(), &ended, WEXITED | WNOHANG);
  if (ended.si_pid == 0) {
    return std::nullopt;
  }
  // When the host runs out of memory, the kernel kills a process that is in swapoff first.
  return ended.si_code == CLD_EXITED ? ended.si_status : ENOMEM;
}

}  // namespace

Result<std::optional<uint64_t>> used_bytes(const Path& node) {
  TRY_ASSIGN(const std::vector<ListedArea> areas, list_areas());
  const auto area = std::ranges::find_if(areas, [&](const auto& each) { return each.is(node); });
  return area == areas.end() ? std::nullopt : std::optional(area->used_kib * kKiB);
}

size_t count_areas() {
  return list_areas().value_or({}).size();
}

Occupancy occupancy_of(const std::vector<Path>& nodes) {
  Occupancy sum;
  for (const ListedArea& area : list_areas().value_or({})) {
    if (std::ranges::any_of(nodes, [&](const Path& node) { return area.is(node); })) {
      sum.used += area.used_kib * kKiB;
    } else {
      sum.free_elsewhere += minus_or_zero(area.size_kib, area.used_kib) * kKiB;
    }
  }
  return sum;
}

bool has_requests_under_way(const Path& node) {
  return counts_of(node, "inflight").find_first_of("123456789") != std::string::npos;
}

// Up to Linux 6.12 the call turns the area on, and then waits for any swapoff of another, which may
// be waiting for a silent donor.
Status swap_on(const Path& node, Contents contents) {
  TRY_ASSIGN(const std::optional<uint64_t> used, used_bytes(node));
  if (used) {
    return {};
  }
  const int flags = SWAP_FLAG_PREFER | kHighestPriority | SWAP_FLAG_DISCARD |
                    (contents == Contents::kDiscard ? 0 : kSwapFlagDiscardPages);
  TRY_ASSIGN(const Fd mark, open_file(folder::kComingOn, O_RDONLY | O_CREAT, 0600));
  if (TEMP_FAILURE_RETRY(::flock(mark.get(), LOCK_SH)) != 0) {
    return errno_failure("lock {}", folder::kComingOn.string());
  }
  TRY_ASSIGN(const Fd child,
             call_in_child([&] { return ::swapon(node.c_str(), flags) == 0 ? 0 : errno; }, mark));
  while (!await_exit(child, kSwapOnCheckInterval) && !used_bytes(node).value_or({})) {
  }
  const int problem = outcome_of(child).value_or(0);
  return problem == 0 ? Status()
                      : error_from_errno(problem, fmt::format("turn on swap on {}", node.string()));
}

bool is_an_area_coming_on() {
  const Result<Fd> mark = open_file(folder::kComingOn, O_RDONLY);
  return mark ? ::flock(mark->get(), LOCK_EX | LOCK_NB) != 0 : mark.error().code != ENOENT;
}

// All at once, so that no page which comes back from one area is sent to another.
Result<SwapOff> SwapOff::begin(std::vector<Path> nodes) {
  SwapOff swap_off;
  for (Path& node : nodes) {
    TRY_ASSIGN(Fd process, call_in_child([&] { return swap_off_when_free(node); }));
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

uint64_t SwapOff::reads_ended() const {
  uint64_t reads = 0;
  for (const Child& child : children_) {
    reads += number_after(counts_of(child.node, "stat"), "").value_or(0);
  }
  return reads;
}

// A slot that processes share is in use until the kernel has been through the last of them. So the
// areas can be as full as ever while all their pages are read.
Status SwapOff::wait(Duration patience, const std::function<bool()>& are_devices_awaited,
                     const std::function<Status()>& meanwhile) {
  uint64_t least_left = UINT64_MAX;
  uint64_t reads = 0;
  // Counted in steps, so that neither a pause nor `meanwhile` uses them up.
  Duration waited{};
  Duration waited_for_devices{};
  while (!children_.empty()) {
    if (const std::optional<int> problem = outcome_of(children_.back().process)) {
      const Path node = children_.back().node;
      children_.pop_back();
      if (*problem != 0) {
        return error_from_errno(*problem, fmt::format("turn off swap on {}", node.string()));
      }
      continue;
    }
    const uint64_t left = bytes_left();
    if (const uint64_t before = std::exchange(reads, reads_ended());
        reads != before || left < least_left) {
      least_left = std::min(least_left, left);
      waited = waited_for_devices = {};
    } else if (waited_for_devices > patience) {
      return Error{ETIMEDOUT, fmt::format("{} is still paged out, and none has come back for {} s",
                                          format_size(left), patience / 1s)};
    } else if (waited > kPatienceWithTheKernel * patience) {
      return Error{EBUSY, fmt::format("{} is still paged out, and the kernel has not asked for it "
                                      "for {} s; look for a process that hangs",
                                      format_size(left), waited / 1s)};
    }
    if (!await_exit(children_.back().process, kProgressCheckInterval)) {
      waited += kProgressCheckInterval;
      waited_for_devices = are_devices_awaited() ? waited_for_devices + kProgressCheckInterval : 0s;
      TRY(meanwhile());
    }
  }
  return {};
}

}  // namespace spillway::swap
