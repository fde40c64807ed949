#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <thread>

#include "pager/process/tracing/tracer.h"

namespace spillway {

// One process's stops, and the jobs for the thread that traces it. For tracer.cc only.
//
// Guarded by the tracer's mutex, except `threads`, which only the session's own thread touches.
class Tracer::Session {
 public:
  static constexpr Duration kShortestPause = 20us;
  static constexpr Duration kLongestPause = 5ms;

  Session(Tracer& owner, pid_t traced) : tracer(owner), process(traced), threads(traced) {}

  // Has the session's thread do something, and waits for it.
  Status call(std::function<Status()> job) {
    std::unique_lock lock(tracer.mutex_);
    std::future<Status> outcome = queue(std::move(job));
    lock.unlock();
    await(outcome);
    return outcome.get();
  }

  // These two need the lock.
  std::future<Status> queue(std::function<Status()> job) {
    changed.notify_one();
    return jobs.emplace_back(std::move(job)).get_future();
  }
  std::future<Status> queue_interruption() {
    return queue([this] { return threads.interrupt_all(spared); });
  }

  // Seizing a thread waits for an exec to end, and an exec waits for the tracer to reap the threads
  // that it kills. Whoever waits for the session breaks that circle.
  void await(const auto& future) const {
    while (future.wait_for(kLongestPause) == std::future_status::timeout) {
      threads.reap_killed();
    }
  }

  // Retries `attempt` on the session's thread until it has an answer.
  Status call_until(Duration patience, const std::function<std::optional<Status>()>& attempt) {
    return call([&]() -> Status {
      for (const Instant deadline = monotonic_now() + patience;
           monotonic_now() < deadline && !must_abandon;) {
        threads.collect();
        if (auto outcome = attempt()) {
          return *outcome;
        }
        std::this_thread::sleep_for(kShortestPause);
      }
      return Error{ETIMEDOUT, "its threads did not stop in time"};
    });
  }

  // Returns, with the lock held, when no PtraceStop on the process is left and all its threads have
  // been let go, or at once if they are to be abandoned.
  void serve(std::unique_lock<std::mutex>& lock) {
    Duration pause = kShortestPause;
    while ((stops > 0 || !threads.empty()) && !must_abandon) {
      changed.wait(lock,
                   [&] { return jobs.empty() || !tracer.not_to_be_stopped_.contains(process); });
      auto due = std::exchange(jobs, {});
      const bool unwanted = stops == 0;
      const bool releasing = unwanted && monotonic_now() >= linger_until;
      if (releasing) {
        stopped_since.reset();
      }
      lock.unlock();
      for (auto& job : due) {
        job();
      }
      threads.collect();
      if (releasing) {
        threads.release();
      }
      lock.lock();
      const bool news = changed.wait_for(lock, pause, [&] {
        return !jobs.empty() || must_abandon || unwanted != (stops == 0) ||
               (releasing && threads.empty());
      });
      pause = news ? kShortestPause : std::min(pause * 3 / 2, kLongestPause);
      if (tracer_closing && !threads.empty()) {
        threads.cut_remainders_short();
      }
    }
  }

  Tracer& tracer;
  const pid_t process;
  TracedThreads threads;
  std::condition_variable changed;
  std::deque<std::packaged_task<Status()>> jobs;
  std::shared_future<Status> interrupted;
  int stops = 0;
  std::vector<std::string_view> purposes;  // One for each PtraceStop, the oldest first.
  std::optional<Instant> stopped_since;
  Instant linger_until{};
  bool tracer_closing = false;
  std::atomic<bool> must_abandon = false;
  std::atomic<pid_t> spared = 0;
};

}  // namespace spillway
