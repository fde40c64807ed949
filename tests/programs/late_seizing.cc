// Preloaded into a pager, has a process that is named "about-to-exec" do that just before the pager
// begins to trace it. The process waits for SIGUSR1.

#include <dlfcn.h>
#include <signal.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <chrono>
#include <fstream>
#include <string>
#include <thread>

namespace {

bool is_about_to_exec(long process) {
  std::string name;
  std::ifstream("/proc/" + std::to_string(process) + "/comm") >> name;
  return name == "about-to-exec";
}

}  // namespace

// Under another name, since unistd.h declares it with variable arguments.
extern "C" long intercept(long number, long a, long b, long c, long d, long e,
                          long f) asm("syscall");

long intercept(long number, long a, long b, long c, long d, long e, long f) {
  static const auto real = reinterpret_cast<decltype(&intercept)>(dlsym(RTLD_NEXT, "syscall"));
  while (number == SYS_ptrace && static_cast<int>(a) == PTRACE_SEIZE &&
         is_about_to_exec(static_cast<pid_t>(b))) {
    kill(static_cast<pid_t>(b), SIGUSR1);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return real(number, a, b, c, d, e, f);
}
