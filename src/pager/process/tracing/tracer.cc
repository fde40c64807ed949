#include "pager/process/tracing/tracer.h"

#include <sys/prctl.h>

#include <algorithm>
#include <future>
#include <thread>

#include "container/ptrace_calls.h"
#include "os/threads.h"
#include "pager/process/tracing/tracer_session.h"

namespace spillway {
namespace {

constexpr Duration kFirstThreadPatience = 500ms;
constexpr Duration kNewcomerPatience = 100ms;
// A thread shows its registers only once it has had a processor to stop on.
constexpr Duration kRegistersPatience = 50ms;
constexpr Duration kResultPatience = 2s;

}  // namespace

Tracer::~Tracer() {
  std::unique_lock lock(mutex_);
  for (const auto& [process, session] : sessions_) {
    session->tracer_closing = true;
  }
  session_ended_.wait(lock, [&] { return sessions_.empty(); });
}

// A thread that is running can be let go only by the exit of its tracer.
void Tracer::start_serving(const std::shared_ptr<Session>& session) {
  std::thread tracing = start_thread("tracer", [this, session] {
    ::prctl(PR_SET_TIMERSLACK, 1000);
    std::unique_lock held(mutex_);
    session->serve(held);
    if (session->must_abandon.exchange(false)) {
      session->threads.abandon();
      return start_serving(session);
    }
    sessions_.erase(session->process);
    session_ended_.notify_all();
  });
  run_first(tracing.native_handle());  // A stop often races the process.
  tracing.detach();
}

void Tracer::abandon(pid_t process) {
  const std::lock_guard lock(mutex_);
  if (const auto found = sessions_.find(process); found != sessions_.end()) {
    found->second->must_abandon = true;
    found->second->changed.notify_one();
  }
}

Tracer::PtraceStop Tracer::join_session(pid_t process, std::string_view purpose) {
  std::shared_ptr<Session>& entry = sessions_[process];
  if (!entry) {
    entry = std::make_shared<Session>(*this, process);
    start_serving(entry);
  }
  const std::shared_ptr<Session> session = entry;
  if (const auto spared = spared_.find(process); spared != spared_.end()) {
    session->spared = spared->second;
  }
  if (session->stops++ == 0) {
    session->interrupted = {};
  }
  session->purposes.push_back(purpose);
  session->stopped_since = session->stopped_since.value_or(monotonic_now());
  return {session, purpose};
}

Tracer::PtraceStop Tracer::begin_stop(pid_t process, std::string_view purpose) {
  const std::lock_guard lock(mutex_);
  PtraceStop stop = join_session(process, purpose);
  // Only the first PtraceStop queues a job: a later one must not wait behind a job that takes long.
  if (!stop.session_->interrupted.valid()) {
    stop.session_->interrupted = stop.session_->queue_interruption();
  }
  return stop;
}

Tracer::PtraceStop Tracer::stop(pid_t process, std::string_view purpose) {
  PtraceStop stop = begin_stop(process, purpose);
  stop.wait_until_begun();
  return stop;
}

std::vector<Tracer::StoppedProcess> Tracer::stopped_processes() {
  const std::lock_guard lock(mutex_);
  std::vector<StoppedProcess> all;
  for (const auto& [process, session] : sessions_) {
    if (session->stops > 0 && session->stopped_since) {
      all.push_back({process, *session->stopped_since, session->purposes.front()});
    }
  }
  return all;
}

bool Tracer::is_stopping(pid_t process) {
  const std::lock_guard lock(mutex_);
  const auto found = sessions_.find(process);
  return found != sessions_.end() && found->second->stops > 0;
}

bool Tracer::between_stops(pid_t process, const std::function<void()>& job) {
  std::unique_lock lock(mutex_);
  if (const auto found = sessions_.find(process);
      found != sessions_.end() && found->second->stops > 0) {
    return false;
  }
  const auto entry = not_to_be_stopped_.insert(process);
  lock.unlock();
  job();
  lock.lock();
  not_to_be_stopped_.erase(entry);
  if (const auto found = sessions_.find(process); found != sessions_.end()) {
    found->second->changed.notify_one();
  }
  return true;
}

void Tracer::forget(pid_t process) {
  const std::lock_guard lock(mutex_);
  spared_.erase(process);
}

Tracer::PtraceStop::~PtraceStop() {
  if (session_) {
    const std::lock_guard lock(session_->tracer.mutex_);
    --session_->stops;
    session_->purposes.erase(std::ranges::find(session_->purposes, purpose_));
    session_->changed.notify_one();
  }
}

bool Tracer::PtraceStop::wait_until_begun() const {
  std::unique_lock lock(session_->tracer.mutex_);
  const std::shared_future<Status> interrupted = session_->interrupted;
  lock.unlock();
  session_->await(interrupted);
  return static_cast<bool>(interrupted.get());
}

void Tracer::PtraceStop::include_newcomers() const {
  std::unique_lock lock(session_->tracer.mutex_);
  const std::future<Status> done = session_->queue_interruption();
  lock.unlock();
  done.wait_for(kNewcomerPatience);  // An earlier job may be waiting for our caller.
}

bool Tracer::PtraceStop::wait_until_quiet(Duration patience) const {
  TracedThreads& threads = session_->threads;
  return static_cast<bool>(session_->call_until(patience, [&]() -> std::optional<Status> {
    if (!threads.quiet()) {
      return std::nullopt;
    }
    // A thread that was inside clone() has made one that nobody interrupted.
    const Status complete = threads.interrupt_all(session_->spared);
    return !complete || threads.quiet() ? std::optional(complete) : std::nullopt;
  }));
}

std::vector<uintptr_t> Tracer::PtraceStop::possible_futex_words() const {
  wait_until_quiet(kRegistersPatience);
  std::vector<uintptr_t> words;
  (void)session_->call([&] {
    session_->threads.collect();
    words = session_->threads.possible_futex_words();
    return Status();
  });
  return words;
}

Status Tracer::PtraceStop::with_stopped_thread(Duration patience,
                                               const std::function<Status(pid_t)>& job) const {
  TracedThreads& threads = session_->threads;
  const Instant choosy_until = monotonic_now() + kFirstThreadPatience;
  return session_->call_until(patience, [&]() -> std::optional<Status> {
    if (const auto thread = threads.stopped_thread(monotonic_now() > choosy_until)) {
      return job(*thread);
    }
    if (!threads.empty()) {
      return std::nullopt;
    }
    const Status traced = threads.interrupt_all(session_->spared);
    return traced ? Error{ESRCH, "it has exited"} : traced.error();
  });
}

Status Tracer::PtraceStop::with_thread(pid_t thread, Duration patience,
                                       const std::function<Status(pid_t)>& job) const {
  TracedThreads& threads = session_->threads;
  return session_->call_until(patience, [&]() -> std::optional<Status> {
    if (!threads.has(thread)) {
      (void)threads.interrupt_all(session_->spared);  // It may be newer than the stop.
    }
    if (!threads.has(thread)) {
      return Error{ESRCH, fmt::format("thread {} cannot be traced", thread)};
    }
    return threads.is_stopped(thread) ? std::optional(job(thread)) : std::nullopt;
  });
}

Status Tracer::PtraceStop::with_lasting_thread(pid_t thread, Duration patience,
                                               const std::function<Status(pid_t)>& job) const {
  if (thread != session_->process) {
    return with_thread(thread, patience, job);
  }
  TracedThreads& threads = session_->threads;
  return session_->call_until(patience, [&]() -> std::optional<Status> {
    if (!threads.none_can_exec()) {
      return std::nullopt;
    }
    const size_t known = threads.size();
    TRY(threads.interrupt_all(session_->spared));  // For those just cloned, which may clone more.
    if (!threads.has(thread)) {
      return Error{ESRCH, fmt::format("thread {} cannot be traced", thread)};
    }
    const bool ready =
        threads.size() == known && threads.is_stopped(thread) && threads.none_can_exec();
    return ready ? std::optional(job(thread)) : std::nullopt;
  });
}

Status Tracer::PtraceStop::with_each_thread(Duration patience,
                                            const std::function<Status(pid_t)>& job) const {
  TracedThreads& threads = session_->threads;
  return session_->call_until(patience, [&]() -> std::optional<Status> {
    if (!threads.all_stopped()) {
      return std::nullopt;
    }
    Status outcome = threads.interrupt_all(session_->spared);  // For those just cloned.
    const auto all = threads.all_stopped();
    if (outcome && !all) {
      return std::nullopt;
    }
    for (size_t i = 0; outcome && i < all->size(); ++i) {
      outcome = job((*all)[i]);
    }
    return outcome;
  });
}

std::optional<long> Tracer::PtraceStop::result_of_call(pid_t thread) const {
  const auto result = std::make_shared<long>();
  std::unique_lock lock(session_->tracer.mutex_);
  std::future<Status> done =
      session_->queue([&threads = session_->threads, thread, result]() -> Status {
        for (const Instant deadline = monotonic_now() + kResultPatience;
             threads.has(thread) && monotonic_now() < deadline;
             std::this_thread::sleep_for(Session::kShortestPause)) {
          threads.collect();
          if (Registers registers{};
              threads.is_stopped(thread) && trace(PTRACE_GETREGS, thread, 0, &registers)) {
            *result = call_result(registers);
            return {};
          }
        }
        return failure("it has not stopped");
      });
  lock.unlock();
  // An earlier job may be waiting for our caller.
  const bool known = done.wait_for(kResultPatience) == std::future_status::ready && done.get();
  return known ? std::optional(*result) : std::nullopt;
}

void Tracer::PtraceStop::finish_filling(pid_t thread) const {
  const std::lock_guard lock(session_->tracer.mutex_);
  session_->queue([&threads = session_->threads, thread] {
    threads.finish_filling(thread);
    return Status();
  });
}

void Tracer::PtraceStop::linger(Duration duration) const {
  const std::lock_guard lock(session_->tracer.mutex_);
  session_->linger_until = monotonic_now() + duration;
}

void Tracer::PtraceStop::spare(pid_t thread) const {
  const std::lock_guard lock(session_->tracer.mutex_);
  session_->tracer.spared_[session_->process] = thread;
  session_->spared = thread;
}

}  // namespace spillway
