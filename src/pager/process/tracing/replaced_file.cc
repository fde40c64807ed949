#include "pager/process/tracing/replaced_file.h"

#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "base/clock.h"
#include "container/procfs.h"
#include "pager/process/tracing/open_file.h"

namespace spillway {
namespace {

// Whoever makes room wakes the writer a moment later, and may have to wait for a processor first.
constexpr Duration kLongestWakeUp = 50ms;
constexpr Duration kPauseBetweenLooks = 200us;
// Time alone shows nothing: one look can wait that long for a pipe's lock.
constexpr int kFewestLooks = 100;
constexpr Duration kMostTime = 2s;
// The thread has yet to be stopped, and may have left its call.
constexpr Duration kLongestRun = 1ms;

// By the kernel's function in which the thread sleeps.
enum class Wait : uint8_t { kOther, kPipe, kSocketBuffer, kConnectionOrTerminal };

Wait wait_of(pid_t thread) {
  const std::string channel = wait_channel(thread);
  const auto is = [&](std::string_view name) { return channel.find(name) != channel.npos; };
  if (is("pipe_write")) {
    return Wait::kPipe;
  }
  if (is("sock_alloc_send_pskb")) {
    return Wait::kSocketBuffer;
  }
  return is("wait_woken") || is("sk_stream_wait_memory") ? Wait::kConnectionOrTerminal
                                                         : Wait::kOther;
}

// Nothing for a splice into a pipe, which may be waiting for its source, and is never completed.
std::optional<OpenFile> file_written_by(pid_t thread, const SleepingCall& call) {
  constexpr std::array kWrites = {SYS_write,  SYS_writev,  SYS_pwritev2,
                                  SYS_sendto, SYS_sendmsg, SYS_sendmmsg};
  if (std::ranges::count(kWrites, call.number) > 0) {
    return OpenFile::of(thread, call.arguments[0]);
  }
  if (call.number != SYS_splice && call.number != SYS_sendfile) {
    return std::nullopt;
  }
  const auto file = OpenFile::of(thread, call.arguments[call.number == SYS_splice ? 2 : 0]);
  return file && !file->is_pipe() ? file : std::nullopt;
}

// Whether a thread that waited so for this very file would have been woken.
bool would_end(Wait wait, const OpenFile& file) {
  // A reader wakes the writers only when it has finished, and may wait for a page until then.
  if (file.is_pipe()) {
    return wait != Wait::kPipe || ((file.events() & POLLOUT) != 0 && file.is_unlocked());
  }
  if (wait == Wait::kPipe) {
    return true;
  }
  // A connection also waits for the host's or the cgroup's memory, which poll() does not show.
  return (!file.is_socket() || file.is_unix_socket() || wait == Wait::kSocketBuffer) &&
         (file.events() & POLLOUT) != 0;
}

}  // namespace

bool may_wait_for_room(pid_t thread) {
  return wait_of(thread) != Wait::kOther;
}

bool waits_for_room_in_replaced_file(pid_t thread) {
  const auto call = sleeping_call(thread);
  const auto file = call ? file_written_by(thread, *call) : std::nullopt;
  if (!file) {
    return false;
  }
  const Wait wait = wait_of(thread);
  const Instant start = monotonic_now();
  int looks = 0;
  // It may wake now and then, as the other file's reader takes some more.
  for (Instant last_asleep = start; wait != Wait::kOther && would_end(wait, *file);
       std::this_thread::sleep_for(kPauseBetweenLooks)) {
    const Instant now = monotonic_now();
    const auto same = wait_of(thread) == wait ? sleeping_call(thread) : std::nullopt;
    if (now - start > kMostTime ||
        (same ? same->arguments != call->arguments : now - last_asleep > kLongestRun)) {
      return false;
    }
    last_asleep = same ? now : last_asleep;
    if (same && ++looks >= kFewestLooks && now - start > kLongestWakeUp) {
      return true;
    }
  }
  return false;
}

}  // namespace spillway
