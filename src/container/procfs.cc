#include "container/procfs.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "base/text.h"

namespace spillway {
namespace {

std::optional<uint64_t> last_status_number(pid_t thread, std::string_view label, int base = 10) {
  const std::string status = read_file(proc_path(thread, "status")).value_or("");
  for (const std::string_view line : split(status, '\n')) {
    if (line.starts_with(label)) {
      return to_number(split(line, '\t').back(), base);
    }
  }
  return std::nullopt;
}

std::vector<pid_t> numbers_in(const Path& folder) {
  std::vector<pid_t> numbers;
  for (const Path& entry : list_folder(folder).value_or({})) {
    if (const auto number = static_cast<pid_t>(to_number(entry.filename().native()))) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

bool lists_signal(pid_t thread, std::string_view label, int signal) {
  return (last_status_number(thread, label, 16).value_or(0) >> (signal - 1) & 1) != 0;
}

}  // namespace

Path proc_path(pid_t thread, std::string_view file) {
  return fmt::format("/proc/{}/{}", thread, file);
}

std::optional<TaskStat> thread_stat(pid_t thread) {
  const Fd file = open_or_nothing(fmt::format("/proc/{0}/task/{0}/stat", thread), O_RDONLY);
  std::array<char, 1024> buffer;
  const ssize_t length = read_at(file, buffer.data(), buffer.size(), 0);
  const std::string_view text(buffer.data(), std::max<ssize_t>(length, 0));
  // The name, which is the second field, may hold anything.
  const auto fields = split(text.substr(text.rfind(')') + 1), ' ');
  constexpr size_t kFirst = 3;
  constexpr size_t kLast = 23;
  if (fields.size() <= kLast - kFirst) {
    return std::nullopt;
  }
  const auto field = [&](size_t number_in_manual) {
    return to_number(fields[number_in_manual - kFirst]);
  };
  constexpr uint64_t kMemallocFlag = 0x800;  // PF_MEMALLOC
  return TaskStat{.state = fields[0][0],
                  .parent = static_cast<pid_t>(field(4)),
                  .virtual_bytes = field(kLast),
                  .faults = field(10) + field(12),
                  .is_reclaiming = (field(9) & kMemallocFlag) != 0};
}

std::string unique_name_of(pid_t process) {
  struct stat own {};
  (void)::stat("/proc/self/ns/pid", &own);
  return fmt::format("{}-{}", process, own.st_ino);
}

std::vector<pid_t> all_processes() {
  return numbers_in("/proc");
}

std::vector<pid_t> threads_of(pid_t process) {
  return numbers_in(proc_path(process, "task"));
}

std::optional<pid_t> live_thread_of(pid_t process) {
  for (const pid_t thread : threads_of(process)) {
    if (const auto stat = thread_stat(thread); stat && stat->virtual_bytes > 0) {
      return thread;
    }
  }
  return std::nullopt;
}

bool is_daemon_of_host(pid_t process) {
  std::error_code gone;
  return std::filesystem::equivalent(proc_path(process, "ns/pid"), "/proc/self/ns/pid", gone) &&
         (file_owner_of(process) == 0 || thread_stat(process).value_or(TaskStat()).parent == 1);
}

uid_t file_owner_of(pid_t thread) {
  return last_status_number(thread, "Uid:").value_or(~uid_t{0});
}

bool is_pending_for(pid_t thread, int signal) {
  return lists_signal(thread, "SigPnd:", signal) || lists_signal(thread, "ShdPnd:", signal);
}

std::optional<SleepingCall> sleeping_call(pid_t thread) {
  const Fd file = open_or_nothing(proc_path(thread, "syscall"), O_RDONLY);
  std::array<char, 256> text{};
  if (read_at(file, text.data(), text.size() - 1, 0) <= 0) {
    return SleepingCall{};
  }
  char* rest = nullptr;
  SleepingCall call{.number = std::strtol(text.data(), &rest, 10)};
  if (rest == text.data()) {
    return std::nullopt;
  }
  for (uint64_t& argument : call.arguments) {
    argument = std::strtoull(rest, &rest, 16);
  }
  return call;
}

}  // namespace spillway
