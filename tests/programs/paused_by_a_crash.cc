// Preloaded into a pager, pauses it just after it has passed SIGABRT on to a thread that it traces.

#include <dlfcn.h>
#include <signal.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

// Under another name, since unistd.h declares it with variable arguments.
extern "C" long intercept(long number, long a, long b, long c, long d, long e,
                          long f) asm("syscall");

long intercept(long number, long a, long b, long c, long d, long e, long f) {
  static const auto real = reinterpret_cast<decltype(&intercept)>(dlsym(RTLD_NEXT, "syscall"));
  const long result = real(number, a, b, c, d, e, f);
  const int request = static_cast<int>(a);
  if (number == SYS_ptrace && (request == PTRACE_CONT || request == PTRACE_DETACH) &&
      d == SIGABRT) {
    raise(SIGSTOP);
  }
  return result;
}
