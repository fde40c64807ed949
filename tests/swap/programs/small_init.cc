// small_init COMMAND...: runs it as a container's init would. It takes its signals by sigwait(),
// and ends with the command, or on SIGTERM.

#include <unistd.h>

#include <csignal>

#include "kit/expect.h"

int main(int count, char** words) {
  EXPECT(count > 1, "usage: small_init COMMAND...");
  sigset_t awaited;
  sigset_t usual;
  sigemptyset(&awaited);
  sigaddset(&awaited, SIGTERM);
  sigaddset(&awaited, SIGCHLD);
  SYS(sigprocmask(SIG_BLOCK, &awaited, &usual));
  const auto child = static_cast<pid_t>(SYS(fork()));
  if (child == 0) {
    SYS(setpgid(0, 0));
    SYS(sigprocmask(SIG_SETMASK, &usual, nullptr));
    SYS(execvp(words[1], words + 1));
  }
  int taken = 0;
  sigwait(&awaited, &taken);
  kill(-child, SIGKILL);
}
