#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string_view>

#include "pager/process/tracing/traced_threads.h"

namespace spillway {

// Stops processes with ptrace for a moment, in a way that they cannot notice. Thread-safe. ptrace
// ties a tracee to one thread, so each stopped process gets a thread of ours for as long as it
// takes.
class Tracer {
  class Session;

 public:
  // While any PtraceStop on a process exists, none of its threads begins a system call or runs
  // code.
  class PtraceStop {
   public:
    PtraceStop(PtraceStop&&) = default;
    ~PtraceStop();

    // Waits until no thread will begin another system call, but not for them to stop. False if
    // some thread could not be traced.
    bool wait_until_begun() const;
    // A thread that was inside clone() when the stop began has made one that is still running. This
    // stops that too.
    void include_newcomers() const;
    // Waits until no thread runs or is in the middle of changing the memory's layout.
    bool wait_until_quiet(Duration patience) const;
    // Waits briefly for the threads to be quiet, and gives TracedThreads::possible_futex_words().
    std::vector<uintptr_t> possible_futex_words() const;
    // Waits for a thread to stop, by preference the first, and has the tracing thread run `job` on
    // it.
    Status with_stopped_thread(Duration patience, const std::function<Status(pid_t)>& job) const;
    // The same for one particular thread. ESRCH if it has exited or cannot be traced.
    Status with_thread(pid_t thread, Duration patience,
                       const std::function<Status(pid_t)>& job) const;
    // The same, for a caller that goes on using the id afterwards. An exec that is under way in
    // another thread takes over the first thread's id, so this waits until there can be none. If
    // `job` succeeds in a ptrace call, the id names that thread for as long as this stop lasts.
    // Fails if another thread cannot be traced.
    Status with_lasting_thread(pid_t thread, Duration patience,
                               const std::function<Status(pid_t)>& job) const;
    // Waits for all the threads to stop, and runs `job` on each until it fails.
    Status with_each_thread(Duration patience, const std::function<Status(pid_t)>& job) const;
    // What the call has returned at whose end the thread stops. Nothing unless that is soon known.
    std::optional<long> result_of_call(pid_t thread) const;
    // See TracedThreads::finish_filling().
    void finish_filling(pid_t thread) const;
    // Keeps the process stopped for at least this long, even if every PtraceStop ends sooner.
    void linger(Duration duration) const;
    // Leaves a thread out of this stop and all later ones, until forget().
    void spare(pid_t thread) const;

   private:
    friend Tracer;
    PtraceStop(std::shared_ptr<Session> session, std::string_view purpose)
        : session_(std::move(session)), purpose_(purpose) {}

    std::shared_ptr<Session> session_;
    std::string_view purpose_;
  };

  struct StoppedProcess {
    pid_t process;
    Instant since;             // When it was last free to run.
    std::string_view purpose;  // Of the oldest PtraceStop on it.
  };

  // Waits until every process has been let go. No PtraceStop may be left.
  ~Tracer();

  // Does not wait at all. The holder must soon call wait_until_begun(). The purpose, a
  // literal, tells in the log why the process is stopped.
  PtraceStop begin_stop(pid_t process, std::string_view purpose);
  // Both at once.
  PtraceStop stop(pid_t process, std::string_view purpose = "while its pages or mappings change");
  // The processes that are stopped. It waits for none of them.
  std::vector<StoppedProcess> stopped_processes();
  // Whether a PtraceStop on it exists.
  bool is_stopping(pid_t process);
  // Runs `job`, which must be brief, and has any stop of the process wait until it has ended. False
  // instead if one is under way.
  bool between_stops(pid_t process, const std::function<void()>& job);
  // The process is dumping core, and another is to trace it. Soon after, its threads are let go as
  // they are, and the PtraceStops that are left fail.
  void abandon(pid_t process);
  // The process has ended.
  void forget(pid_t process);

 private:
  // Needs the lock.
  PtraceStop join_session(pid_t process, std::string_view purpose);
  void start_serving(const std::shared_ptr<Session>& session);

  std::mutex mutex_;
  std::condition_variable session_ended_;
  std::map<pid_t, std::shared_ptr<Session>> sessions_;
  std::map<pid_t, pid_t> spared_;
  std::multiset<pid_t> not_to_be_stopped_;
};

}  // namespace spillway
