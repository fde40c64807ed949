#include "pager/process/tracing/errand.h"

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>

#include "os/threads.h"
#include "pager/process/cgroups/net_class.h"

namespace spillway {
namespace {

constexpr Duration kPatience = 100ms;
constexpr Duration kPatienceWhileOneIsStuck = 5ms;

std::atomic<int> stuck_runners = 0;

// A thread that runs one job at a time. If it is in one when this goes, it is left behind.
class Runner {
 public:
  Runner() {
    std::thread thread([desk = desk_] { serve(*desk); });
    run_first(thread.native_handle());
    thread.detach();
  }
  Runner(const Runner&) = delete;
  ~Runner() {
    const std::lock_guard lock(desk_->mutex);
    desk_->dismissed = true;
    stuck_runners += desk_->busy ? 1 : 0;
    desk_->changed.notify_all();
  }

  bool run(std::function<void()> job, Duration patience) {
    std::unique_lock lock(desk_->mutex);
    desk_->job.swap(job);
    desk_->busy = true;
    desk_->changed.notify_all();
    return desk_->changed.wait_for(lock, patience, [&] { return !desk_->busy; });
  }

 private:
  struct Desk {
    std::mutex mutex;
    std::condition_variable changed;
    std::function<void()> job;
    bool busy = false;
    bool dismissed = false;
  };

  static void serve(Desk& desk) {
    ::pthread_setname_np(::pthread_self(), "errands");
    for (std::unique_lock lock(desk.mutex); true;) {
      desk.changed.wait(lock, [&] { return desk.busy || desk.dismissed; });
      if (!desk.busy) {
        return;
      }
      lock.unlock();
      desk.job();
      desk.job = nullptr;
      lock.lock();
      desk.busy = false;
      stuck_runners -= desk.dismissed ? 1 : 0;
      desk.changed.notify_all();
    }
  }

  std::shared_ptr<Desk> desk_ = std::make_shared<Desk>();
};

bool run_on(std::unique_ptr<Runner>& runner, std::function<void()> job) {
  try {
    if (!runner) {
      runner = std::make_unique<Runner>();
    }
  } catch (const std::system_error&) {
    return false;
  }
  if (!runner->run(std::move(job), stuck_runners > 0 ? kPatienceWhileOneIsStuck : kPatience)) {
    runner.reset();
  }
  return runner != nullptr;
}

}  // namespace

bool run_errand(std::function<void()> job) {
  thread_local std::unique_ptr<Runner> runner;
  return run_on(runner, std::move(job));
}

bool run_errand_in(const std::string& net_class, pid_t member, std::function<void()> job) {
  thread_local std::map<std::string, std::unique_ptr<Runner>> runners;
  std::unique_ptr<Runner>& runner = runners[net_class];
  return run_on(runner, [is_new = !runner, member, job = std::move(job)] {
    if (is_new) {
      join_net_class_of(member);
    }
    job();
  });
}

}  // namespace spillway
