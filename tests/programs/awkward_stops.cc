// Preloaded into a pager, makes the worst of its stops for threads of certain names:
//
//   seized-early  runs on for a while after the pager has begun to trace it.
//   signalled     is sent SIGWINCH just after it is interrupted, and just before it is let go.
//   held-long     stays stopped for a second, once.
//   seen-late     does so too, before the pager has seen that it has stopped.

#include <dlfcn.h>
#include <linux/userfaultfd.h>
#include <signal.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <atomic>
#include <cerrno>
#include <chrono>
#include <fstream>
#include <string>
#include <thread>

namespace {

using namespace std::chrono_literals;

std::atomic<bool> has_stalled = false;
std::atomic<bool> stall_is_due = false;

std::string name_of(long thread) {
  std::string name;
  std::ifstream("/proc/" + std::to_string(thread) + "/comm") >> name;
  return name;
}

bool has_stopped(long thread) {
  std::string word;
  std::ifstream("/proc/" + std::to_string(thread) + "/stat") >> word >> word >> word;
  return word != "R" && word != "S" && word != "D";
}

// It is meant for that thread, but any other may take it, as with SIGCHLD.
void send_signal(long thread) {
  for (int looks = 0; looks < 5000 && !has_stopped(thread); ++looks) {
    std::this_thread::sleep_for(1ms);
  }
  std::this_thread::sleep_for(3ms);
  kill(static_cast<pid_t>(thread), SIGWINCH);
  std::this_thread::sleep_for(3ms);
}

}  // namespace

// Under another name, since unistd.h declares it with variable arguments.
extern "C" long intercept(long number, long a, long b, long c, long d, long e,
                          long f) asm("syscall");

long intercept(long number, long a, long b, long c, long d, long e, long f) {
  static const auto real = reinterpret_cast<decltype(&intercept)>(dlsym(RTLD_NEXT, "syscall"));
  const int request = number == SYS_ptrace ? static_cast<int>(a) : -1;
  const auto thread = static_cast<pid_t>(b);
  if (request == PTRACE_DETACH && name_of(thread) == "signalled") {
    send_signal(thread);
  }
  const std::string name = request == PTRACE_INTERRUPT ? name_of(thread) : "";
  if (name == "seized-early") {
    std::this_thread::sleep_for(5ms);
  }
  const long result = real(number, a, b, c, d, e, f);
  const int error = errno;
  if (name == "signalled") {
    send_signal(thread);
  } else if (name == "held-long" && !has_stalled.exchange(true)) {
    stall_is_due = true;
  } else if (name == "seen-late" && !has_stalled.exchange(true)) {
    std::this_thread::sleep_for(1s);
  }
  errno = error;
  return result;
}

extern "C" int ioctl(int descriptor, unsigned long request, void* argument) {
  if ((request >> 8 & 0xff) == UFFDIO && stall_is_due.exchange(false)) {
    std::this_thread::sleep_for(1s);
  }
  return static_cast<int>(intercept(SYS_ioctl, descriptor, static_cast<long>(request),
                                    reinterpret_cast<long>(argument), 0, 0, 0));
}
