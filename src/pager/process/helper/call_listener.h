#pragma once

#include <sys/types.h>

#include <array>
#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/result.h"
#include "os/fd.h"

namespace spillway {

// Hears the system calls that a seccomp filter refers to its listener, on a thread of its own. The
// calling thread sleeps until it is answered. A signal or a ptrace stop withdraws the call, which
// then usually comes again. Once this is destroyed, such calls fail with ENOSYS. Thread-safe.
class CallListener {
 public:
  struct Call {
    uint64_t id;
    pid_t thread;
    uint32_t architecture;
    long number;  // In that architecture.
    std::array<uint64_t, 6> arguments;
  };
  // Called on the listener's thread, so it must not block.
  using Handler = std::function<void(const Call&)>;

  // Without a handler, calls other than those of hand_over() are refused.
  explicit CallListener(Fd listener, Handler handler = {});
  ~CallListener();

  bool is_waiting(const Call& call) const;
  // These do nothing if the call has been withdrawn.
  void let_through(const Call& call) const;
  void refuse(const Call& call, int error) const;

  // Puts a copy of `descriptor` into the thread's table. `make_call` must have that thread make a
  // call that is referred here, and return its result, which is the copy's number.
  Result<uint64_t> hand_over(const Fd& descriptor, pid_t thread,
                             const std::function<Result<uint64_t>()>& make_call);

  // Lets through the calls that the thread makes during `make_call`, in which it must run nothing
  // but what its tracer gives it.
  Result<uint64_t> admit(pid_t thread, const std::function<Result<uint64_t>()>& make_call);

 private:
  void listen();
  // False unless it is the call of a hand_over() or an admit().
  bool answer_expected(const Call& call);

  const Fd listener_;
  const Fd closing_;
  const Handler handler_;
  std::mutex mutex_;
  std::map<pid_t, int> to_hand_over_;
  std::set<pid_t> admitted_;
  std::thread thread_;
};

}  // namespace spillway
