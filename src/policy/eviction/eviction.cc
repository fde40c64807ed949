#include "policy/eviction/eviction.h"

#include <spdlog/spdlog.h>

#include "os/poll_pacer.h"
#include "os/threads.h"
#include "policy/eviction/container_evictor.h"

namespace spillway::policy {
namespace {

constexpr size_t kMostEvictorThreads = 4;
constexpr size_t kMostUpkeepThreads = 2;
constexpr Duration kLongestSleep = 20ms;
constexpr int kRestOverWork = 2;  // At least, however many containers and slow the processor.

// The evictors of all containers, on one thread.
class Evictors {
 public:
  explicit Evictors(EvictionTools& tools) : tools_(tools) {}

  // Gives the time at which to call it again.
  Instant step(const Containers& containers) {
    std::erase_if(served_, [&](const auto& entry) { return !containers.contains(entry.first); });
    Instant next = monotonic_now() + kLongestSleep;
    for (const auto& [path, pressure] : containers) {
      Served& served = served_[path];
      if (const Instant now = monotonic_now(); served.due <= now) {
        if (!served.evictor || served.evictor->is_removed()) {
          Result<Cgroup> cgroup = Cgroup::open(path);
          served.evictor =
              cgroup ? std::make_unique<ContainerEvictor>(*std::move(cgroup), tools_) : nullptr;
        }
        served.due = served.evictor ? served.evictor->step(pressure, now) : now + kLongestSleep;
      }
      next = std::min(next, served.due);
    }
    return next;
  }

 private:
  struct Served {
    std::unique_ptr<ContainerEvictor> evictor;
    Instant due{};
  };

  EvictionTools& tools_;
  std::map<Path, Served> served_;
};

}  // namespace

Eviction::Eviction() {
  const SignalsBlocked blocked;
  thread_ = start_thread("eviction", [this] {
    if (const Status outcome = work(); !outcome) {
      spdlog::warn("paging will be slower, since the kernel alone chooses what leaves: {}",
                   outcome.error().message);
    }
  });
}

Eviction::~Eviction() {
  std::unique_lock lock(mutex_);
  stopping_ = true;
  changed_.notify_one();
  lock.unlock();
  thread_.join();
}

void Eviction::serve(Containers containers) {
  const std::lock_guard lock(mutex_);
  containers_ = std::move(containers);
  if (!containers_.empty()) {
    changed_.notify_one();
  }
}

bool Eviction::await_containers() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return stopping_ || !containers_.empty(); });
  return !stopping_;
}

// None once it is stopping.
Containers Eviction::containers() {
  const std::lock_guard lock(mutex_);
  return stopping_ ? Containers{} : containers_;
}

Status Eviction::work() {
  run_promptly(0);
  AdviceQueue page_outs("evictor", std::min(usable_cpus(), kMostEvictorThreads));
  AdviceQueue upkeep("ager", std::min(usable_cpus(), kMostUpkeepThreads));
  if (!await_containers()) {
    return {};
  }
  TRY_ASSIGN(PageTables tables, PageTables::open());
  TRY_ASSIGN(Frames frames, Frames::open());
  EvictionTools tools{std::move(tables), std::move(frames), page_outs, upkeep};
  PollPacer pacer;
  while (await_containers()) {
    Evictors evictors(tools);
    for (Containers served; !(served = containers()).empty();) {
      const Duration before = thread_cpu_time();
      const Instant next = evictors.step(served);
      const Duration rest =
          std::max((thread_cpu_time() - before) * kRestOverWork, pacer.least_rest());
      std::this_thread::sleep_until(std::max(next, monotonic_now() + rest));
    }
  }
  return {};
}

Status Eviction::check() {
  TRY(PageTables::open());
  TRY(Frames::open());
  return {};
}

}  // namespace spillway::policy
