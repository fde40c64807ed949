#include "swap/renewal.h"

#include <sys/prctl.h>
#include <sys/swap.h>
#include <sys/sysinfo.h>

#include <atomic>
#include <csignal>
#include <span>
#include <thread>

#include "base/text.h"
#include "os/pid_file.h"
#include "os/swap_safety.h"
#include "os/threads.h"
#include "swap/folder.h"
#include "swap/kernel_swap.h"

namespace spillway::swap {
namespace {

std::atomic<bool> renewal_must_stop = false;

// The signal also interrupts swapoff, which then leaves the area on.
void stop_renewal_on_signal() {
  struct sigaction action {};
  action.sa_handler = [](int) { renewal_must_stop = true; };
  ::sigaction(SIGTERM, &action, nullptr);
  ::sigaction(SIGINT, &action, nullptr);
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
}

// With room to spare, since containers go on paging out meanwhile.
bool pages_fit_in(uint64_t bytes) {
  struct sysinfo host {};
  ::sysinfo(&host);
  return (host.totalswap - host.freeswap) * 2 < bytes;
}

Status renew_area(const Path& node) {
  // Cgroup v1 refuses a page to a container that is waiting at its limit.
  constexpr int kMostRefusals = 50;
  constexpr Duration kRestAfterRefusal = 20ms;
  for (int refusals = 0; !renewal_must_stop; ++refusals) {
    if (::swapoff(node.c_str()) == 0) {
      return swap_on(node, Contents::kDiscard);
    }
    if (errno != EINTR && (errno != ENOMEM || refusals == kMostRefusals)) {
      return errno_failure("empty {}", node.string());
    }
    std::this_thread::sleep_for(kRestAfterRefusal);
  }
  return failure("the renewal of the swap areas was called off");
}

// Each swapoff reads only a few pages at a time, so several are quicker than one.
Status renew_together(std::span<const std::string_view> nodes) {
  std::vector<std::thread> threads;
  std::vector<Status> outcomes(nodes.size());
  std::atomic<size_t> unfinished = nodes.size();
  for (size_t i = 0; i < nodes.size(); ++i) {
    threads.push_back(start_thread("renew-area", [&, i] {
      outcomes[i] = renew_area(nodes[i]);
      --unfinished;
    }));
  }
  for (; unfinished != 0; std::this_thread::sleep_for(10ms)) {
    for (size_t i = 0; renewal_must_stop && i < threads.size(); ++i) {
      ::pthread_kill(threads[i].native_handle(), SIGINT);
    }
  }
  std::ranges::for_each(threads, &std::thread::join);
  for (const Status& outcome : outcomes) {
    TRY(outcome);
  }
  return {};
}

}  // namespace

Status renew_areas() {
  stop_renewal_on_signal();
  allow_waiting_for_swap();  // It makes room in a container for each page that it brings back.
  TRY_ASSIGN(Fd lock, folder::lock());
  if (!folder::has(folder::kOn) || !folder::has_server()) {
    return failure("the swap is not on");
  }
  TRY_ASSIGN(const Settings settings, folder::read_settings());
  TRY_ASSIGN(const std::string nodes, read_file(folder::kOn));
  TRY_ASSIGN(const Fd claim, claim_pid_file(folder::kRenewalPid));
  lock.reset();
  const std::vector<std::string_view> all = split(nodes, '\n');
  const size_t half = all.size() / 2;
  if (!pages_fit_in(half * settings.area_size())) {
    return failure("half of the areas lack room for all pages; raise swap_size or swap_areas");
  }
  TRY(renew_together(std::span(all).first(half)));
  return renew_together(std::span(all).subspan(half));
}

bool is_renewing() {
  return pid_file_owner(folder::kRenewalPid).has_value();
}

Status end_renewal() {
  constexpr Duration kPatience = 10s;
  const Instant deadline = monotonic_now() + kPatience;
  while (const std::optional<pid_t> renewal = pid_file_owner(folder::kRenewalPid)) {
    if (monotonic_now() > deadline) {
      return Error{ETIMEDOUT, fmt::format("an area is being renewed, and no page has come for {} s",
                                          kPatience / 1s)};
    }
    if (*renewal > 0) {  // Zero stands for a process in a PID namespace that we cannot see.
      ::kill(*renewal, SIGTERM);
    }
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

}  // namespace spillway::swap
