#include "adviser/reclaimers.h"

#include <fcntl.h>

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>

#include "base/size.h"
#include "os/swap_safety.h"
#include "os/threads.h"

namespace spillway::adviser {
namespace {

using CgroupPointer = std::shared_ptr<const Cgroup>;

constexpr int kInterruption = SIGURG;
// After this long a thread chooses again, so that containers share the threads.
constexpr Duration kLongestTurn = 50ms;
constexpr Duration kRestAfterFailure = 5ms;
constexpr uint64_t kReclaimAtOnce = 2 * kMiB;

// Unlike write_file(), a signal ends it. Gives the errno, or zero.
int write_once(const Path& path, std::string_view text) {
  const Fd file(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  return file && ::write(file.get(), text.data(), text.size()) >= 0 ? 0 : errno;
}

// Version 1 cannot be asked for an amount. It can be asked for everything, and then interrupted.
bool reclaim_some(const Cgroup& cgroup) {
  if (cgroup.version() == 1) {
    return write_once(cgroup.folder() / "memory.force_empty", "1") == EINTR;
  }
  const int error = write_once(cgroup.folder() / "memory.reclaim", std::to_string(kReclaimAtOnce));
  return error == 0 || error == EINTR;
}

void accept_interruptions() {
  sigset_t interruption;
  sigemptyset(&interruption);
  sigaddset(&interruption, kInterruption);
  ::pthread_sigmask(SIG_UNBLOCK, &interruption, nullptr);
}

}  // namespace

struct Reclaimers::Shared {
  struct Turn {
    CgroupPointer cgroup;
    Instant began;
  };

  std::mutex mutex;
  std::condition_variable changed;
  std::map<CgroupPointer, unsigned> assigned;
  std::map<pthread_t, Turn> turns;
  std::deque<std::packaged_task<void()>> tasks;
  bool stopping = false;

  // Of those that have fewer threads than they were assigned, the one with the fewest.
  CgroupPointer neediest() const {
    CgroupPointer chosen;
    int64_t fewest = INT64_MAX;
    for (const auto& [cgroup, wanted] : assigned) {
      const int64_t busy =
          std::ranges::count(turns, cgroup, [](const auto& turn) { return turn.second.cgroup; });
      if (busy < wanted && busy < fewest) {
        chosen = cgroup;
        fewest = busy;
      }
    }
    return chosen;
  }

  void work() {
    for (std::unique_lock lock(mutex); !stopping;) {
      if (!tasks.empty()) {
        std::packaged_task<void()> task = std::move(tasks.front());
        tasks.pop_front();
        lock.unlock();
        task();
        lock.lock();
      } else if (const CgroupPointer cgroup = neediest()) {
        turns[::pthread_self()] = {cgroup, monotonic_now()};
        lock.unlock();
        if (!reclaim_some(*cgroup)) {
          std::this_thread::sleep_for(kRestAfterFailure);
        }
        lock.lock();
        turns.erase(::pthread_self());
      } else {
        changed.wait(lock);
      }
    }
  }
};

Reclaimers::Reclaimers(size_t threads) : shared_(std::make_shared<Shared>()) {
  struct sigaction only_interrupt {};
  only_interrupt.sa_handler = [](int) {};
  ::sigaction(kInterruption, &only_interrupt, nullptr);
  for (size_t i = 0; i < threads; ++i) {
    start_thread_that_may_wait_for_swap("reclaimer", [shared = shared_] {
      accept_interruptions();
      shared->work();
    });
  }
}

Reclaimers::~Reclaimers() {
  const std::lock_guard lock(shared_->mutex);
  shared_->stopping = true;
  shared_->changed.notify_all();
  for (const auto& [thread, turn] : shared_->turns) {
    ::pthread_kill(thread, kInterruption);
  }
}

void Reclaimers::assign(const CgroupPointer& cgroup, unsigned threads) {
  const std::lock_guard lock(shared_->mutex);
  if (threads == 0) {
    shared_->assigned.erase(cgroup);
    return;
  }
  in_use_.insert(cgroup);
  for (unsigned woken = std::exchange(shared_->assigned[cgroup], threads); woken < threads;
       ++woken) {
    shared_->changed.notify_one();
  }
}

// A signal that comes just before the thread's system call is lost, so the next call repeats it.
bool Reclaimers::supervise() {
  const std::lock_guard lock(shared_->mutex);
  std::erase_if(in_use_, [](const CgroupPointer& cgroup) { return cgroup.use_count() == 1; });
  std::map<CgroupPointer, unsigned> places = shared_->assigned;
  for (const auto& [thread, turn] : shared_->turns) {
    if (places[turn.cgroup] == 0 || monotonic_now() - turn.began > kLongestTurn) {
      ::pthread_kill(thread, kInterruption);
    } else {
      --places[turn.cgroup];
    }
  }
  return !shared_->turns.empty();
}

std::future<void> Reclaimers::run(CgroupPointer cgroup, std::function<void(const Cgroup&)> task) {
  const std::lock_guard lock(shared_->mutex);
  in_use_.insert(cgroup);
  shared_->tasks.emplace_back(
      [cgroup = std::move(cgroup), task = std::move(task)] { task(*cgroup); });
  shared_->changed.notify_one();
  return shared_->tasks.back().get_future();
}

std::future<void> Reclaimers::lower_limit(CgroupPointer cgroup, std::string file, uint64_t bytes) {
  return run(std::move(cgroup), [file = std::move(file), bytes](const Cgroup& lowered) {
    write_once(lowered.folder() / file, std::to_string(bytes));
  });
}

}  // namespace spillway::adviser
