#pragma once

#include <sys/types.h>

#include <future>
#include <optional>

#include "base/clock.h"
#include "pager/process/tracing/next_transfer.h"
#include "pager/process/tracing/registers.h"

namespace spillway {

// A recvmmsg() that is cut short leaves the interruption in its socket, as the error of the next
// call. This takes that out, and must do so as soon as the thread has stopped, since it would take
// a true error as well. False if it has.
bool take_interruption_from_socket(pid_t thread, const Registers& stopped);

// What is left of a system call that a stop has cut short, and that cannot simply start again. The
// thread's tracer has it make further calls, the steps, until the program can be given what Linux
// would have returned. Every method needs the thread stopped.
class Remainder {
 public:
  static std::optional<Remainder> of(pid_t thread, const Registers& stopped);
  // For an mremap() that was kept from filling all that it has added to a locked mapping.
  static std::optional<Remainder> of_filling(pid_t thread, const Registers& stopped);

  // The thread's registers for when it leaves the call now. It has these between steps.
  const Registers& outcome() const { return outcome_; }
  // False if the thread has since been given something else to do.
  bool belongs_to(const Registers& stopped) const;

  // Goes on putting a step's count into the program's memory. While this is true, the thread must
  // stay stopped, and it must be called again.
  bool is_writing();

  // The registers with which to make the next step. Nothing if the call is over.
  std::optional<Registers> begin_step();
  // The thread has entered the kernel for the step. Makes that fail if its descriptor has since
  // been given to another file.
  void enter_step() const;
  // `stopped_again` is whether another stop has begun meanwhile. A step that was never entered
  // needs no end.
  void end_step(long result, bool stopped_again);
  // Leaves the call as far as it has come, as a signal does.
  void abandon() { over_ = true; }

 private:
  enum class Step : uint8_t { kWait, kTransfer, kConnect, kTouchMutex, kRepeat, kFill };

  Remainder(pid_t thread, const Registers& stopped) : thread_(thread), outcome_(stopped) {}

  bool begin_transfer();
  uint64_t descriptor() const;
  void start_timeout();
  std::optional<SystemCall> choose_step();
  std::optional<SystemCall> wait_for(int16_t event) const;
  void add_to_count(long result);

  pid_t thread_;
  Registers outcome_;
  bool over_ = false;
  std::optional<OpenFile::Identity> file_;  // What descriptor() named when the call was stopped.
  std::optional<Instant> deadline_;
  long result_at_deadline_ = 0;

  // Of the step under way.
  Step step_ = Step::kTransfer;
  // Past the deadline. Linux looks once more, however late the thread runs. So the step is made all
  // the same, but with an interruption pending, which ends it only if it would wait.
  bool is_overdue_ = false;
  uintptr_t count_address_ = 0;
  bool replaces_result_ = false;
  bool timeout_is_per_wait_ = false;
  bool takes_socket_error_ = false;
  bool has_waited_ = false;
  bool keeps_looking_ = false;
  uint64_t uncounted_ = 0;  // What has yet to be added at `count_address_`.
  int faults_left_ = 0;
  std::shared_future<void> faulted_in_;
};

}  // namespace spillway
