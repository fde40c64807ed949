#pragma once

#include <sys/types.h>

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "container/range.h"
#include "os/file.h"

// What /proc says of a process or thread. One that has gone gives nothing, never an error. In a
// pager, a shortage of descriptors is never the cause of that: see os/descriptors.h.
namespace spillway {

Path proc_path(pid_t thread, std::string_view file);

struct TaskStat {
  static constexpr uint32_t kIoWorker = 0x10;
  static constexpr uint32_t kSignaled = 0x400;
  static constexpr uint32_t kUserWorker = 0x4000;

  char state = '?';
  pid_t parent = 0;
  uint32_t flags = 0;  // The kernel's PF_ bits.
  uint64_t page_faults = 0;
  uint64_t major_faults = 0;  // Not among those. One that had to wait for a pager is such.
  uint64_t user_ticks = 0;
  uint64_t system_ticks = 0;
  uint32_t threads = 0;
  uint64_t virtual_bytes = 0;
  uint64_t resident_bytes = 0;
  int cpu = 0;
  Range arguments;
  Range environment;
  int wait_status = 0;  // Once it has exited.

  bool exited() const { return state == 'Z' || state == 'X'; }
  // It has taken a fatal signal, and may be dumping core.
  bool is_dying() const { return (flags & kSignaled) != 0; }
  // A thread that the kernel has added to the process, and that runs only the kernel's code.
  bool is_worker() const { return (flags & (kIoWorker | kUserWorker)) != 0; }
  bool is_io_worker() const { return (flags & kIoWorker) != 0; }
};

// Counts faults over all threads.
std::optional<TaskStat> process_stat(pid_t process);
std::optional<TaskStat> thread_stat(pid_t thread);
// The same in two steps, to read it again and again.
Fd open_thread_stat(pid_t thread);
std::optional<TaskStat> read_stat(const Fd& file);

// A line of /proc/THREAD/status, such as "VmHWM"; zero if there is none.
uint64_t status_number(pid_t thread, std::string_view name);

// Its pid and the caller's PID namespace: unique on the host, as a pid alone is not.
std::string unique_name_of(pid_t process);

std::vector<pid_t> all_processes();
std::vector<pid_t> threads_of(pid_t process);
// Much cheaper than listing them all. Nothing if one comes or goes at that moment.
std::optional<pid_t> newest_thread_of(pid_t process);
// A thread through which to see the process's memory: the first may have exited.
std::optional<pid_t> live_thread_of(pid_t process);
// The thread's number inside its own PID namespace.
std::optional<pid_t> inner_id_of(pid_t thread);
// Whose the files are that it makes.
uid_t file_owner_of(pid_t thread);
// `set` is "CapEff", "CapPrm" or "CapInh".
uint64_t capabilities_of(pid_t thread, std::string_view set);
bool has_capability(pid_t thread, int capability);
bool has_seccomp_filter(pid_t thread);
// One that it does not block.
bool has_pending_signal(pid_t thread);
bool is_pending_for(pid_t thread, int signal);
bool ignores_signal(pid_t thread, int signal);
// Whether the signal, which a thread of it has just taken, ends the process as a crash does.
bool is_crashed_by(pid_t process, int signal);

struct SleepingCall {
  long number = -1;  // So for a thread that sleeps outside any.
  std::array<uint64_t, 6> arguments{};
  uintptr_t stack = 0;
  bool gone = false;

  // For a call whose first arguments are an address and a length.
  Range range() const { return {arguments[0], arguments[0] + round_up(arguments[1], kPageSize)}; }
  // A thread that the kernel has added to the process shows a call of the one that it came from.
  bool is_of_a_worker() const { return stack == 0; }
  bool maps_over() const;  // Whether it is mmap(MAP_FIXED).
};
// The system call in which the thread sleeps; nothing if it runs. One that is falling asleep is
// waited for.
std::optional<SleepingCall> sleeping_call(pid_t thread);
// The same in two steps.
Fd open_sleeping_call(pid_t thread);
std::optional<SleepingCall> read_sleeping_call(const Fd& file);

// The kernel's function in which it sleeps, if the kernel tells.
std::string wait_channel(pid_t thread);
// Such a thread sleeps until its child exits or calls exec, which may take for ever.
bool is_wait_for_vfork_child(std::string_view channel);
// Whether it is making a child or a thread. The kernel tells that only to CAP_SYS_ADMIN, and only
// while the thread is not on a processor.
bool is_seen_forking(pid_t thread);

// Whether a thread is running, or is in a system call that no signal interrupts, other than a wait
// for a child of vfork.
bool has_busy_thread(pid_t process);

// Where the C library keeps this thread's own record, if it has told the kernel.
std::optional<uintptr_t> thread_record_of(pid_t thread);

bool share_memory(pid_t first, pid_t second);
// And their working directory, by CLONE_FS.
bool share_root(pid_t first, pid_t second);

// Whether it has a file open whose name ends so.
bool has_descriptor(pid_t thread, std::string_view ending);
// A copy of one of the thread's descriptors.
Result<Fd> borrow_descriptor(pid_t thread, int descriptor);

}  // namespace spillway
