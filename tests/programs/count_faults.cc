// Leaves a process behind that keeps a counter of each kind of page fault open for ever. The kernel
// rewrites its fault handler when the first such counter opens and when the last closes, so with
// these open, other counters can come and go without that.

#include <linux/perf_event.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "kit/expect.h"

int main() {
  perf_event_attr faults{};
  faults.size = sizeof faults;
  faults.type = PERF_TYPE_SOFTWARE;
  for (const auto kind :
       {PERF_COUNT_SW_PAGE_FAULTS, PERF_COUNT_SW_PAGE_FAULTS_MIN, PERF_COUNT_SW_PAGE_FAULTS_MAJ}) {
    faults.config = kind;
    SYS(syscall(SYS_perf_event_open, &faults, 0, -1, -1, 0));
  }
  SYS(daemon(0, 0));
  pause();
}
