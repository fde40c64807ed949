#include "os/swap_safety.h"

#include <link.h>
#include <malloc.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <climits>
#include <cstring>
#include <span>

#include "base/drop_pages.h"
#include "base/size.h"
#include "os/file.h"
#include "os/threads.h"

namespace spillway {
namespace {

// For the requests in flight, several times over. The kernel's reserve is far smaller than those.
constexpr size_t kHeapInAdvance = 40 * kMiB;

// All threads share one heap, which never shrinks.
void set_heap_aside() {
  ::mallopt(M_ARENA_MAX, 1);
  ::mallopt(M_MMAP_MAX, 0);
  ::mallopt(M_TRIM_THRESHOLD, INT_MAX);
  Buffer heap(kHeapInAdvance);
  ::explicit_bzero(heap.data(), heap.size());
}

// lock_all_memory() locks a page only once it is used, and some code is first used in a shortage.
void load_all_code() {
  const auto load = [](dl_phdr_info* object, size_t, void*) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type == PT_LOAD) {
        ::syscall(SYS_mlock, object->dlpi_addr + segment.p_vaddr, segment.p_memsz);
      }
    }
    return 0;
  };
  ::dl_iterate_phdr(load, nullptr);
}

}  // namespace

// Under a limit, an allocation would one day fail. With a limit of zero the call itself does,
// unless this process is exempt.
Status lock_all_memory() {
  if (!can_drop_locked_pages()) {
    return failure("holding swap needs Linux 5.18 or later");
  }
  rlimit usual{};
  ::getrlimit(RLIMIT_MEMLOCK, &usual);
  const rlimit trial{usual.rlim_cur == RLIM_INFINITY ? RLIM_INFINITY : 0, usual.rlim_max};
  const bool locked = ::setrlimit(RLIMIT_MEMLOCK, &trial) == 0 &&
                      ::mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) == 0;
  ::setrlimit(RLIMIT_MEMLOCK, &usual);
  return locked ? Status() : failure("holding swap needs CAP_IPC_LOCK");
}

Status never_wait_for_swap() {
  if (::prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0) < 0) {
    return failure("holding swap needs CAP_SYS_RESOURCE, for PR_SET_IO_FLUSHER");
  }
  return {};
}

void allow_waiting_for_swap() {
  ::prctl(PR_SET_IO_FLUSHER, 0, 0, 0, 0);
}

void start_thread_that_may_wait_for_swap(const char* name, std::function<void()> body) {
  const SignalsBlocked blocked;
  start_thread(name, [body = std::move(body)] {
    ::close_range(0, ~0U, CLOSE_RANGE_UNSHARE);
    allow_waiting_for_swap();
    body();
  }).detach();
}

Status become_able_to_serve_swap() {
  set_heap_aside();
  load_all_code();
  const Status is_flusher = never_wait_for_swap();
  // With its heap it may be the largest process, and all of the swap would die with it.
  Status spared = write_file("/proc/self/oom_score_adj", "-1000");
  // The kernel lets only real-time threads allocate below its lowest watermark.
  constexpr sched_param kLowestPriority{.sched_priority = 1};
  const bool is_real_time = ::sched_setscheduler(0, SCHED_RR, &kLowestPriority) == 0;
  TRY(is_flusher);
  if (!is_real_time) {
    return errno_failure("take the real-time priority that holding swap needs");
  }
  return spared;
}

}  // namespace spillway
