#pragma once

#include <sys/types.h>

#include <array>
#include <optional>
#include <string_view>
#include <vector>

#include "container/range.h"
#include "os/file.h"

// What /proc says of a process or thread. One that has gone gives nothing, never an error.
namespace spillway {

Path proc_path(pid_t thread, std::string_view file);

struct TaskStat {
  char state = '?';
  pid_t parent = 0;
  uint64_t virtual_bytes = 0;
  uint64_t faults = 0;
  bool is_reclaiming = false;  // In the kernel, from any cgroup and through whatever call.
};

std::optional<TaskStat> thread_stat(pid_t thread);

// Its pid and the caller's PID namespace: unique on the host, as a pid alone is not.
std::string unique_name_of(pid_t process);

std::vector<pid_t> all_processes();
std::vector<pid_t> threads_of(pid_t process);
// A thread through which to see the process's memory: the first may have exited.
std::optional<pid_t> live_thread_of(pid_t process);
// Whose the files are that it makes.
uid_t file_owner_of(pid_t thread);
// Whether it is in our PID namespace, and is root's or a child of init.
bool is_daemon_of_host(pid_t process);

bool is_pending_for(pid_t thread, int signal);

struct SleepingCall {
  long number = -1;  // So for a thread that sleeps outside any, or has gone.
  std::array<uint64_t, 6> arguments{};
};
// The system call in which the thread sleeps; nothing if it runs. One that is falling asleep is
// waited for.
std::optional<SleepingCall> sleeping_call(pid_t thread);

}  // namespace spillway
