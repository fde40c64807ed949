#pragma once

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "container/procfs.h"
#include "pager/accounting/counters.h"
#include "pager/accounting/memory_budget.h"
#include "pager/dumps/core_ban.h"
#include "pager/eviction/splices.h"
#include "pager/limit/attach_gate.h"
#include "pager/limit/churn_exemptions.h"
#include "pager/limit/last_exits.h"
#include "pager/limit/mapping_slack.h"
#include "pager/limit/read_ahead_room.h"
#include "pager/process/watchdog/pager_record.h"
#include "pager/shared/shared_registrar.h"

namespace spillway::pager {

// What it takes to attach to the container's processes. Every part is thread-safe.
struct AttachPath {
  const Cgroup& cgroup;
  Tracer& tracer;
  SpaceRegistry& spaces;
  MemoryBudget& budget;
  CoreBan& core_ban;
  Counters& counters;
  SharedObjects& shared;
  call_ban::Rings rings;   // For a process that does not have the filter yet.
  CallListener* listener;  // Of the filter that the container started with, or null.
  Splices& splices;
  AttachGate& gate;
  const PagerRecord& record;
};

// The thread that scans the container's processes: it attaches to new ones, and registers their new
// mappings. That can mean waiting for a program's locks, which is why the LimitMonitor does not do
// it. Thread-safe.
class ProcessScanner {
 public:
  // `engage` is called before the first scan, and `on_news`, from any thread, when an attempt to
  // attach has ended.
  ProcessScanner(const AttachPath& path, std::function<void()> engage,
                 std::function<void()> on_attach_ended);
  ~ProcessScanner();

  // Asks for a scan. A routine one is skipped if the last was too recent for what it cost; a
  // pressing one also takes in processes that have only just started, and those whose size has not
  // changed.
  enum class Call : uint8_t { kNone, kRoutine, kPrompt, kPressing, kClose };
  void request(Call call);

  // Scans are numbered from one. One is settled once the attempts to attach that it or an earlier
  // one began have ended.
  uint64_t begun() const { return begun_; }
  uint64_t finished() const { return finished_; }
  uint64_t settled() const { return settled_; }

  // How many processes had a helper at the last scan.
  int64_t attached() const { return attached_; }

  // Whether nothing can be evicted, and no process is about to get a helper and change that.
  bool starved() const;
  // Whether something that is likely to pass may be keeping shared memory from being evicted.
  bool shared_memory_may_yet_leave() const;
  // For how long there has been no new process or mapping, and no untracked growth.
  Duration inactive_for() const { return monotonic_now() - last_activity_.load(); }

  // Whether an attempt to attach is waiting for a long system call to end.
  bool waits_for_a_call() const { return waits_for_a_call_; }

  // The processes that the pager could not attach to, for a reason that is not likely to pass.
  struct Refused {
    uint64_t resident_bytes = 0;  // Of them all.
    pid_t largest = 0;
    std::string reason;  // Of the largest. It gives the remedy.
  };
  Refused refused() const;

 private:
  struct Member {
    std::weak_ptr<PagedSpace> space;
    std::future<Result<SpaceRegistry::Pointer>> attaching;
    std::optional<Instant> helper_due;  // From the first attempt to attach until one succeeds.
    Instant attach_after{};
    Instant first_attempt_at{};
    int attempts = 0;
    uint64_t attempted_in_scan = 0;
    int failures = 0;
    std::string refusal;           // Why attaching fails, if that is known.
    uint64_t registered_size = 0;  // Its virtual size when all its mappings were last registered.
    Instant registered_at{};
    Duration registration_cost{};  // In processor time.
    uint64_t seen_size = 0;
    uint64_t found_bytes = 0;  // What the last look found unregistered.
    uint64_t last_size = 0;    // At the last scan, whether or not that registered anything.
    ChurnExemptions churn;
  };

  void work(const std::function<void()>& engage);
  void take(const MemoryBudget::Reading& reading);
  void drop_kept_slots();
  void update_members();
  void note_refusals();
  void review_churn(const MemoryBudget::Reading& reading);
  void visit(pid_t process, Member& member, const MemoryBudget::Reading& reading);
  void dismiss_if_alone(pid_t process, Helper& helper, Duration of_earlier_threads);
  bool registration_is_due(const Member& member, const TaskStat& stat,
                           const MemoryBudget::Reading& reading, Instant now) const;
  void consider_attaching(pid_t process, Member& member, const TaskStat& stat,
                          const MemoryBudget::Reading& reading);
  void finish_attaching(pid_t process, Member& member);
  static bool extend_patience(pid_t process, Member& member);
  size_t attaches_under_way() const;
  uint64_t oldest_scan_with_an_attempt() const;

  const AttachPath path_;
  const std::function<void()> on_attach_ended_;
  std::atomic<Call> call_ = Call::kNone;
  std::atomic<uint64_t> begun_ = 0;
  std::atomic<uint64_t> finished_ = 0;
  std::atomic<uint64_t> settled_ = 0;
  std::atomic<int64_t> attached_ = 0;
  std::atomic<bool> waits_for_a_call_ = false;
  std::atomic<Instant> last_activity_ = monotonic_now();
  std::atomic<Instant> routine_due_{};
  std::atomic<Instant> last_helper_due_{};
  mutable std::mutex refusals_mutex_;
  std::map<pid_t, std::string> refusals_;

  // Only the scanner's own thread touches these.
  std::map<pid_t, Member> members_;
  Instant shortage_met_{};
  MappingSlack slack_;
  ReadAheadRoom read_ahead_room_;
  LastExits last_exits_;
  SharedRegistrar shared_registrar_{path_.cgroup, path_.shared, path_.spaces, path_.budget};
  bool pressing_ = false;
  Instant new_memory_at_{};  // When it last gave the evictor something new to look at.

  std::thread thread_;
};

}  // namespace spillway::pager
