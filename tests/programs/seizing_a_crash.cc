// Preloaded into a pager and its watchdog. Once the file $STALL_TRIGGER exists, the next process
// that is to be stopped crashes just before that, and the pager is paused just after.

#include <dlfcn.h>
#include <signal.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <mutex>
#include <string>
#include <thread>

namespace {

void await_end_of(long thread, const std::string& line_of_status) {
  for (int tries = 0; tries < 10'000; ++tries) {
    std::string status;
    std::getline(std::ifstream("/proc/" + std::to_string(thread) + "/status"), status, '\0');
    if (status.find(line_of_status) == std::string::npos) {
      return;
    }
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  }
}

}  // namespace

// Under another name, since unistd.h declares it with variable arguments.
extern "C" long intercept(long number, long a, long b, long c, long d, long e,
                          long f) asm("syscall");

long intercept(long number, long a, long b, long c, long d, long e, long f) {
  static const auto real = reinterpret_cast<decltype(&intercept)>(dlsym(RTLD_NEXT, "syscall"));
  const bool seizes = number == SYS_ptrace && static_cast<int>(a) == PTRACE_SEIZE;
  const auto thread = static_cast<pid_t>(b);
  if (seizes && d == PTRACE_O_TRACEEXIT) {  // Whoever would hold the dump comes second.
    static std::once_flag first_try;
    std::call_once(first_try, await_end_of, thread, "TracerPid:\t0\n");
  } else if (seizes && std::remove(std::getenv("STALL_TRIGGER")) == 0) {
    kill(thread, SIGABRT);
    await_end_of(thread, "CoreDumping:\t0\n");
    const long result = real(number, a, b, c, d, e, f);
    raise(SIGSTOP);
    return result;
  }
  return real(number, a, b, c, d, e, f);
}
