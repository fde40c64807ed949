#include "container/procfs.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/kcmp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>

#include "base/size.h"
#include "base/text.h"
#include "container/thread_handle.h"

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

std::optional<TaskStat> read_stat(const Fd& file) {
  std::array<char, 1024> buffer;
  const ssize_t length = read_at(file, buffer.data(), buffer.size(), 0);
  const std::string_view text(buffer.data(), std::max<ssize_t>(length, 0));
  // The name, which is the second field, may hold anything.
  const auto fields = split(text.substr(text.rfind(')') + 1), ' ');
  constexpr size_t kFirst = 3;
  constexpr size_t kLast = 52;
  if (fields.size() <= kLast - kFirst) {
    return std::nullopt;
  }
  const auto field = [&](size_t number_in_manual) {
    return to_number(fields[number_in_manual - kFirst]);
  };
  return TaskStat{.state = fields[0][0],
                  .parent = static_cast<pid_t>(field(4)),
                  .flags = static_cast<uint32_t>(field(9)),
                  .page_faults = field(10),
                  .major_faults = field(12),
                  .user_ticks = field(14),
                  .system_ticks = field(15),
                  .threads = static_cast<uint32_t>(field(20)),
                  .virtual_bytes = field(23),
                  .resident_bytes = field(24) * kPageSize,
                  .cpu = static_cast<int>(field(39)),
                  .arguments = {field(48), field(49)},
                  .environment = {field(50), field(51)},
                  .wait_status = static_cast<int>(field(kLast))};
}

std::optional<TaskStat> process_stat(pid_t process) {
  return read_stat(open_or_nothing(proc_path(process, "stat"), O_RDONLY));
}

std::optional<TaskStat> thread_stat(pid_t thread) {
  return read_stat(open_thread_stat(thread));
}

Fd open_thread_stat(pid_t thread) {
  return open_or_nothing(fmt::format("/proc/{0}/task/{0}/stat", thread), O_RDONLY);
}

uint64_t status_number(pid_t thread, std::string_view name) {
  const std::string status = read_file(proc_path(thread, "status")).value_or("");
  const size_t digits = status.find_first_of("0123456789", status.find(fmt::format("\n{}:", name)));
  return digits == status.npos ? 0 : to_number(std::string_view(status).substr(digits));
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

// They are listed oldest first, after "." and "..", and the folder has a link for each entry.
std::optional<pid_t> newest_thread_of(pid_t process) {
  const Fd folder = open_or_nothing(proc_path(process, "task"), O_RDONLY);
  struct stat status {};
  dirent64 last{};
  if (::fstat(folder.get(), &status) < 0 ||
      ::lseek(folder.get(), static_cast<off_t>(status.st_nlink - 1), SEEK_SET) < 0) {
    return std::nullopt;
  }
  if (const ssize_t length = ::getdents64(folder.get(), &last, sizeof last);
      length <= 0 || length != last.d_reclen) {
    return std::nullopt;
  }
  return static_cast<pid_t>(to_number(last.d_name));
}

std::optional<pid_t> live_thread_of(pid_t process) {
  for (const pid_t thread : threads_of(process)) {
    if (const auto stat = thread_stat(thread); stat && stat->virtual_bytes > 0) {
      return thread;
    }
  }
  return std::nullopt;
}

std::optional<pid_t> inner_id_of(pid_t thread) {
  return last_status_number(thread, "NSpid:");
}

uid_t file_owner_of(pid_t thread) {
  return last_status_number(thread, "Uid:").value_or(~uid_t{0});
}

uint64_t capabilities_of(pid_t thread, std::string_view set) {
  return last_status_number(thread, set, 16).value_or(0);
}

bool has_capability(pid_t thread, int capability) {
  return (capabilities_of(thread, "CapEff") >> capability & 1) != 0;
}

bool has_seccomp_filter(pid_t thread) {
  return read_file(proc_path(thread, "status")).value_or("").find("\nSeccomp:\t2") !=
         std::string::npos;
}

bool has_pending_signal(pid_t thread) {
  const auto set = [&](std::string_view label) {
    return last_status_number(thread, label, 16).value_or(0);
  };
  return ((set("SigPnd:") | set("ShdPnd:")) & ~set("SigBlk:")) != 0;
}

bool is_pending_for(pid_t thread, int signal) {
  return lists_signal(thread, "SigPnd:", signal) || lists_signal(thread, "ShdPnd:", signal);
}

bool ignores_signal(pid_t thread, int signal) {
  const auto listed = [&](std::string_view label) { return lists_signal(thread, label, signal); };
  const bool by_default =
      signal == SIGCHLD || signal == SIGCONT || signal == SIGURG || signal == SIGWINCH;
  return listed("SigIgn:") || (by_default && !listed("SigCgt:"));
}

// The first process of a namespace ignores these, if they come while it is traced.
bool is_crashed_by(pid_t process, int signal) {
  constexpr std::array kDumpCore = {SIGQUIT, SIGILL,  SIGTRAP, SIGABRT, SIGBUS,
                                    SIGFPE,  SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS};
  return std::ranges::count(kDumpCore, signal) > 0 && !ignores_signal(process, signal) &&
         !lists_signal(process, "SigCgt:", signal) && inner_id_of(process) != 1;
}

bool SleepingCall::maps_over() const {
  return number == SYS_mmap && (arguments[3] & MAP_FIXED) != 0;
}

std::optional<SleepingCall> sleeping_call(pid_t thread) {
  return read_sleeping_call(open_sleeping_call(thread));
}

Fd open_sleeping_call(pid_t thread) {
  return open_or_nothing(proc_path(thread, "syscall"), O_RDONLY);
}

std::optional<SleepingCall> read_sleeping_call(const Fd& file) {
  std::array<char, 256> text{};
  if (read_at(file, text.data(), text.size() - 1, 0) <= 0) {
    return SleepingCall{.gone = true};
  }
  char* rest = nullptr;
  SleepingCall call{.number = std::strtol(text.data(), &rest, 10)};
  if (rest == text.data()) {
    return std::nullopt;
  }
  for (uint64_t& argument : call.arguments) {
    argument = std::strtoull(rest, &rest, 16);
  }
  call.stack = std::strtoull(rest, &rest, 16);
  return call;
}

std::string wait_channel(pid_t thread) {
  return read_file(proc_path(thread, "wchan")).value_or("");
}

bool is_wait_for_vfork_child(std::string_view channel) {
  return channel.starts_with("kernel_clone") || channel.starts_with("wait_for_vfork_done");
}

bool is_seen_forking(pid_t thread) {
  const std::string stack = read_file(proc_path(thread, "stack")).value_or("");
  return stack.find("] copy_process") != std::string::npos;
}

bool has_busy_thread(pid_t process) {
  return std::ranges::any_of(threads_of(process), [](pid_t thread) {
    const char state = thread_stat(thread).value_or(TaskStat{}).state;
    const long call =
        state == 'D' ? sleeping_call(thread).value_or(SleepingCall{SYS_read}).number : -1;
    return state == 'R' ||
           (call >= 0 && call != SYS_vfork && call != SYS_clone && call != SYS_clone3);
  });
}

std::optional<uintptr_t> thread_record_of(pid_t thread) {
  uintptr_t head = 0;
  size_t length = 0;
  if (::syscall(SYS_get_robust_list, thread, &head, &length) < 0 || head == 0) {
    return std::nullopt;
  }
  return head;
}

bool share_memory(pid_t first, pid_t second) {
  return ::syscall(SYS_kcmp, first, second, KCMP_VM, 0, 0) == 0;
}

bool share_root(pid_t first, pid_t second) {
  return ::syscall(SYS_kcmp, first, second, KCMP_FS, 0, 0) == 0;
}

bool has_descriptor(pid_t thread, std::string_view ending) {
  const std::vector<Path> links = list_folder(proc_path(thread, "fd")).value_or({});
  return std::ranges::any_of(links, [&](const Path& link) {
    std::error_code closed;
    return read_symlink(link, closed).native().ends_with(ending);
  });
}

Result<Fd> borrow_descriptor(pid_t thread, int descriptor) {
  TRY_ASSIGN(const ThreadHandle handle, ThreadHandle::open(thread));
  return handle.borrow_descriptor(descriptor);
}

}  // namespace spillway
