#include "policy/readahead/read_ahead.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <mutex>

#include "container/cgroups/cgroup.h"
#include "os/poll_pacer.h"
#include "os/swap_safety.h"
#include "os/threads.h"
#include "policy/readahead/fault_feed.h"
#include "policy/readahead/predictor.h"
#include "policy/readahead/process_memory.h"

namespace spillway::policy {
namespace {

constexpr size_t kMostFetchers = 4;
// Minor faults wake nobody. While they show progress, they are looked for this often.
constexpr Duration kBusyWait = 300us;
constexpr int kWaitOverLook = 5;  // At least, so that a slow processor is not kept busy looking.
constexpr Duration kBusyFor = 20ms;
constexpr Duration kQuietWait = 10ms;
constexpr Duration kMembershipKeptFor = 1s;

// Hands each fault to the predictor of the container that took it, if any.
class Dispatcher {
 public:
  explicit Dispatcher(AdviceQueue& fetches) : fetches_(fetches) {}

  void serve(const Containers& containers) {
    bool has_changed = std::erase_if(served_, [&](const auto& entry) {
                         return !containers.contains(entry.first);
                       }) != 0;
    for (const auto& [cgroup, pressure] : containers) {
      const auto [entry, is_new] = served_.try_emplace(cgroup, cgroup, fetches_);
      entry->second.memory.follow(pressure);
      entry->second.predictor.set_pressure(pressure);
      has_changed |= is_new;
    }
    if (has_changed || monotonic_now() - owners_since_ > kMembershipKeptFor) {
      owners_.clear();
      owners_since_ = monotonic_now();
    }
  }

  // Whether the fault was on a container's page that had come from swap.
  bool note(const Fault& fault) {
    const auto [owner, is_new] = owners_.try_emplace(fault.process);
    if (is_new) {
      owner->second = find_owner(fault.process);
    }
    return owner->second != nullptr && owner->second->note(fault);
  }

 private:
  struct Served {
    Served(const Path& cgroup, AdviceQueue& fetches) : memory(cgroup, fetches) {}

    ProcessMemory memory;
    Predictor predictor{memory};
  };

  Predictor* find_owner(pid_t process) {
    for (Path cgroup = Cgroup::path_of(process).value_or("/"); cgroup.has_relative_path();
         cgroup = cgroup.parent_path()) {
      if (const auto found = served_.find(cgroup); found != served_.end()) {
        return &found->second.predictor;
      }
    }
    return nullptr;
  }

  AdviceQueue& fetches_;
  std::map<Path, Served> served_;
  std::unordered_map<pid_t, Predictor*> owners_;
  Instant owners_since_{};
};

}  // namespace

struct ReadAhead::Shared {
  std::mutex mutex;
  std::condition_variable changed;
  Containers containers;
  bool stopping = false;
  Status unreported;  // The thread has no descriptor to log to.

  bool await_containers() {
    std::unique_lock lock(mutex);
    changed.wait(lock, [this] { return stopping || !containers.empty(); });
    return !stopping;
  }

  bool update(Dispatcher& dispatcher) {
    const std::lock_guard lock(mutex);
    dispatcher.serve(containers);
    return !stopping && !containers.empty();
  }

  Status work() {
    run_promptly(0);
    const size_t threads = std::min(usable_cpus(), kMostFetchers);
    AdviceQueue fetches("fetcher", threads);
    while (await_containers()) {
      TRY_ASSIGN(FaultFeed feed, FaultFeed::open());
      Dispatcher dispatcher(fetches);
      Duration cpu_time = thread_cpu_time();
      PollPacer pacer;
      for (Instant busy_until{}; update(dispatcher);) {
        const Instant now = monotonic_now();
        const Duration before_last_look = std::exchange(cpu_time, thread_cpu_time());
        const Duration busy_wait =
            std::clamp((cpu_time - before_last_look) * kWaitOverLook, kBusyWait, kQuietWait);
        const Duration wait = now < busy_until ? busy_wait : kQuietWait;
        for (const Fault& fault : feed.take(std::max(wait, pacer.least_rest()))) {
          if (dispatcher.note(fault)) {
            busy_until = now + kBusyFor;
          }
        }
      }
    }
    return {};
  }
};

ReadAhead::ReadAhead() : shared_(std::make_shared<Shared>()) {
  start_thread_that_may_wait_for_swap("read-ahead", [shared = shared_] {
    const Status outcome = shared->work();
    const std::lock_guard lock(shared->mutex);
    shared->unreported = outcome;
  });
}

ReadAhead::~ReadAhead() {
  const std::lock_guard lock(shared_->mutex);
  shared_->stopping = true;
  shared_->changed.notify_one();
}

void ReadAhead::serve(Containers containers) {
  std::erase_if(containers, [](const auto& entry) { return entry.second.swapped_bytes == 0; });
  const std::lock_guard lock(shared_->mutex);
  if (const Status outcome = std::exchange(shared_->unreported, {}); !outcome) {
    spdlog::warn("paging will be slower, since nothing can be read ahead: {}",
                 outcome.error().message);
  }
  shared_->containers = std::move(containers);
  if (!shared_->containers.empty()) {
    shared_->changed.notify_one();
  }
}

}  // namespace spillway::policy
