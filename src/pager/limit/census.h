#pragma once

#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "container/procfs.h"
#include "pager/limit/churn.h"
#include "pager/services/services.h"

namespace spillway::pager {

// The thread that keeps track of the container's processes: it adopts them, and watches their new
// mappings. That can mean waiting for a program's locks, which is why the warden does not do it.
// Thread-safe.
class Census {
 public:
  // `engage` is called before the first census, and `on_news`, from any thread, when an adoption
  // has ended.
  Census(Services& services, std::function<void()> engage, std::function<void()> on_news);
  ~Census();

  // Asks for a census. A routine one is skipped if the last was too recent for what it cost; a
  // pressing one overlooks no process for being young, or mapping for seeming unchanged.
  enum class Call : uint8_t { kNone, kRoutine, kPrompt, kPressing, kClose };
  void request(Call call);

  // Censuses are numbered from one. A settled census is one that left no adoption under way.
  uint64_t begun() const { return begun_; }
  uint64_t finished() const { return finished_; }
  uint64_t settled() const { return settled_; }

  // How many processes had a helper at the last one.
  int64_t adopted() const { return adopted_; }

  // Whether nothing can be evicted, and no process is about to get a helper and change that.
  bool starved() const;
  // For how long there has been no new process or mapping, and no growth to explain.
  Duration calm_for() const { return monotonic_now() - stirred_at_.load(); }

  // Whether an adoption is waiting for a long system call to end.
  bool waits_for_a_call() const { return waits_for_a_call_; }

  // The processes that could not be adopted, for a reason that is not likely to pass.
  struct Refused {
    uint64_t resident_bytes = 0;  // Of them all.
    pid_t largest = 0;
    std::string reason;  // Of the largest. It gives the remedy.
  };
  Refused refused() const;

 private:
  struct Member {
    std::weak_ptr<AddressSpace> space;
    std::future<Result<AddressSpaces::Pointer>> adoption;
    std::optional<Instant> helper_due;  // From the first attempt at adoption until one succeeds.
    Instant adopt_after{};
    Instant first_attempt_at{};
    int attempts = 0;
    int failures = 0;
    std::string refusal;        // Why it cannot be adopted, if that is known.
    uint64_t watched_size = 0;  // Its virtual size when all its mappings were last watched.
    Instant watched_at{};
    uint64_t seen_size = 0;
    Churn churn;
  };

  void work(const std::function<void()>& engage);
  void take(const Room::Reading& reading);
  void update_members();
  void note_refusals();
  void review_churn(const Room::Reading& reading);
  void visit(pid_t process, Member& member, const Room::Reading& reading);
  void consider_adopting(pid_t process, Member& member, const TaskStat& stat,
                         const Room::Reading& reading);
  void finish_adoption(pid_t process, Member& member);
  static bool extend_patience(pid_t process, Member& member);
  size_t adoptions_under_way() const;

  Services& services_;
  const std::function<void()> on_news_;
  std::atomic<Call> call_ = Call::kNone;
  std::atomic<uint64_t> begun_ = 0;
  std::atomic<uint64_t> finished_ = 0;
  std::atomic<uint64_t> settled_ = 0;
  std::atomic<int64_t> adopted_ = 0;
  std::atomic<bool> waits_for_a_call_ = false;
  std::atomic<Instant> stirred_at_ = monotonic_now();
  std::atomic<Instant> routine_due_{};
  std::atomic<Instant> last_helper_due_{};
  mutable std::mutex refusals_mutex_;
  std::map<pid_t, std::string> refusals_;

  // Only the census's own thread touches these.
  std::map<pid_t, Member> members_;
  bool pressing_ = false;
  Instant news_at_{};  // When it last gave the evictor something new to look at.

  std::thread thread_;
};

}  // namespace spillway::pager
