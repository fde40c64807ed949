#include "container/cgroups/cgroup.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>

#include "base/clock.h"
#include "base/size.h"
#include "base/text.h"
#include "container/cgroups/cgroup_walk.h"
#include "container/cgroups/delegation.h"
#include "container/cgroups/hierarchy.h"
#include "container/procfs.h"

namespace spillway {
namespace {

namespace fs = std::filesystem;

// Version 1 writes "no limit" as a number a little below 2^63.
constexpr uint64_t kNoLimit = uint64_t{1} << 62;

constexpr Duration kClaimPatience = 100ms;

uint64_t read_number(const Fd& file) {
  std::array<char, 32> text;
  const ssize_t length = read_at(file, text.data(), text.size(), 0);
  return to_number({text.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))});
}

bool is_shortage(const Status& outcome) {
  const int code = outcome ? 0 : outcome.error().code;
  return code == EMFILE || code == ENFILE || code == ENOMEM;
}

ino_t inode_of(const Path& path) {
  struct stat status {};
  return ::stat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

// A claim is a lock on a file that nobody can read. Any user could lock the directory.
Result<Fd> open_claim(const Path& cgroup) {
  Result<Fd> file = open_file(cgroup / "memory.force_empty", O_WRONLY);
  return file || file.error().code != ENOENT ? std::move(file)
                                             : open_file(cgroup / "cgroup.kill", O_WRONLY);
}

// For a cgroup named PREFIX + unique_name_of(its maker), who claims it just after making it. Of a
// maker in another PID namespace, or one whose id has been reused, only the age can tell.
bool maker_has_had_its_chance(const Path& path, std::string_view prefix) {
  constexpr time_t kSecondsToClaim = 60;
  const std::string name = path.filename();
  const auto numbers = split(std::string_view(name).substr(prefix.size()), '-');
  const auto maker = numbers.size() == 2 ? parse_number<pid_t>(numbers[0]) : std::nullopt;
  if (!maker || !parse_number<uint64_t>(numbers[1])) {
    return false;
  }
  struct stat status {};
  return (name.substr(prefix.size()) == unique_name_of(*maker) && ::kill(*maker, 0) < 0 &&
          errno == ESRCH) ||
         (::stat(path.c_str(), &status) == 0 &&
          ::time(nullptr) - status.st_ctime > kSecondsToClaim);
}

}  // namespace

void Cgroup::remove_abandoned_siblings(std::string_view prefix) const {
  std::error_code gone;
  fs::directory_iterator entry(path_.parent_path(), gone);
  for (; !gone && entry != fs::directory_iterator(); entry.increment(gone)) {
    const Path& path = entry->path();
    if (path != path_ && path.filename().native().starts_with(prefix) &&
        maker_has_had_its_chance(path, prefix) && !is_claimed(path)) {
      if (const auto sibling = open(path);
          sibling && sibling->processes().empty() && !sibling->holds_swap()) {
        (void)remove_cgroups(path);
      }
    }
  }
}

Result<Cgroup> Cgroup::open(const Path& path) {
  Cgroup cgroup;
  cgroup.path_ = path;
  std::error_code absent;
  const bool v2 = fs::exists(path / "memory.current", absent);
  if (!v2 && !fs::exists(path / "memory.usage_in_bytes", absent)) {
    return failure("{} is not a cgroup with the memory controller", path.string());
  }
  TRY_ASSIGN(cgroup.folder_, open_file(path, O_PATH | O_DIRECTORY));
  cgroup.here_ = path_to(cgroup.folder_);
  cgroup.version_ = v2 ? 2 : 1;
  TRY_ASSIGN(cgroup.usage_,
             open_file(path / (v2 ? "memory.current" : "memory.usage_in_bytes"), O_RDONLY));
  TRY_ASSIGN(cgroup.stat_, open_file(path / "memory.stat", O_RDONLY));
  TRY_ASSIGN(cgroup.limit_, open_file(cgroup.limit_file(), O_RDWR));
  return cgroup;
}

Result<Cgroup> Cgroup::create(std::string_view name, uint64_t limit) {
  TRY_ASSIGN(const Path own, path_of(::getpid()));
  TRY_ASSIGN(const Delegation delegation, Delegation::begin(own));
  const Path path = delegation.parent() / name;
  ::rmdir(path.c_str());  // In case a `run` with our pid was killed.
  if (::mkdir(path.c_str(), 0755) < 0) {
    return failure("{}; run as root, with the cgroup file system writable",
                   errno_failure("cannot create the cgroup {}", path.string()).message);
  }
  auto cgroup = open(path);
  const Status limited = cgroup ? cgroup->set_limit(limit) : Status(cgroup.error());
  if (!limited) {
    ::rmdir(path.c_str());
    return limited.error();
  }
  // A kernel without swap has no such file.
  (void)write_file(path / (cgroup->version_ == 2 ? "memory.swap.max" : "memory.swappiness"), "0");
  return cgroup;
}

Result<Path> Cgroup::path_of(pid_t process) {
  return cgroup_of(process, "memory");
}

Result<Path> Cgroup::find(const Path& path, uint64_t id) {
  if (id == 0 || inode_of(path) == id) {
    return path;
  }
  Path found;
  TRY(for_each_cgroup(root_of_cgroups("memory"), [&](const Path& cgroup) {
    if (std::error_code gone; inode_of(cgroup) == id) {
      found = fs::canonical(cgroup, gone);
    }
  }));
  if (found.empty()) {
    return failure("the cgroup {} has gone, or is outside the agent's view", path.string());
  }
  return found;
}

bool Cgroup::is_claimed(const Path& path) {
  const Result<Fd> lock = open_claim(path);
  return lock ? ::flock(lock->get(), LOCK_SH | LOCK_NB) < 0 : lock.error().code != ENOENT;
}

uint64_t Cgroup::id() const {
  return inode_of(here_);
}

Path Cgroup::limit_file() const {
  return here_ / (version_ == 2 ? "memory.max" : "memory.limit_in_bytes");
}

bool Cgroup::removed() const {
  char digit = 0;
  return read_at(usage_, &digit, 1, 0) < 0 && errno == ENODEV;
}

uint64_t Cgroup::usage() const {
  return read_number(usage_);
}

MemoryBreakdown Cgroup::breakdown() const {
  std::array<char, 4096> buffer;
  const ssize_t length = read_at(stat_, buffer.data(), buffer.size(), 0);
  const std::string_view text(buffer.data(), std::max<ssize_t>(length, 0));
  const auto field = [&](std::string_view v1_name, std::string_view v2_name) {
    const std::string_view name = version_ == 2 ? v2_name : v1_name;
    const size_t at = text.find(name);
    return at == text.npos ? 0 : to_number(text.substr(at + name.size()));
  };
  return {.anonymous = field("\ntotal_rss ", "anon "),
          .shared = field("\ntotal_shmem ", "\nshmem "),
          .unlocked = field("\ntotal_inactive_anon ", "\ninactive_anon ") +
                      field("\ntotal_active_anon ", "\nactive_anon "),
          .locked = field("\ntotal_unevictable ", "\nunevictable "),
          .page_cache = field("\ntotal_inactive_file ", "\ninactive_file ") +
                        field("\ntotal_active_file ", "\nactive_file "),
          .mapped_cache = field("\ntotal_mapped_file ", "\nfile_mapped "),
          .files = field("\ntotal_cache ", "\nfile "),
          .writeback = field("\ntotal_writeback ", "\nfile_writeback "),
          .swapped = field("\ntotal_swap ", "\nswap "),
          .swap_cache = field("\ntotal_swapcached ", "\nswapcached "),
          .compressed = field("\ntotal_zswap ", "\nzswap "),
          .swapped_in =
              kPageSize * field("\ntotal_workingset_refault_anon ", "\nworkingset_refault_anon "),
          .faults = field("\ntotal_pgfault ", "\npgfault "),
          .major_faults = field("\ntotal_pgmajfault ", "\npgmajfault "),
          .name_caches = field("\ntotal_slab_reclaimable ", "\nslab_reclaimable "),
          .kernel = field("\ntotal_kernel ", "\nkernel ") + field("\ntotal_sock ", "\nsock "),
          .sockets = field("\ntotal_sock ", "\nsock ")};
}

bool Cgroup::has_pages_in_swap() const {
  constexpr uint64_t kUncertainPerProcessor = 128 * kPageSize;
  // The count of swap in memory.stat can be 2 s old, however much has changed.
  const Path file = here_ / (version_ == 1 ? "memory.memsw.usage_in_bytes" : "memory.swap.current");
  const uint64_t charged = to_number(read_file(file).value_or(""));
  const uint64_t in_memory = version_ == 1 ? usage() : breakdown().swap_cache;
  return minus_or_zero(charged, in_memory) > kUncertainPerProcessor * ::get_nprocs();
}

bool Cgroup::has_unmapped_swap_cache() const {
  constexpr uint64_t kUncertainPerProcessor = 64 * kPageSize;
  const MemoryBreakdown memory = breakdown();
  const uint64_t unmapped = minus_or_zero(memory.private_or_swap_cache(), memory.anonymous);
  return std::min(unmapped, usage()) > kUncertainPerProcessor * ::get_nprocs();
}

std::optional<uint64_t> Cgroup::limit() const {
  const uint64_t bytes = read_number(limit_);
  return bytes == 0 || bytes >= kNoLimit ? std::nullopt : std::optional(bytes);
}

Status Cgroup::set_limit(uint64_t bytes) const {
  const std::string text = bytes < kUnlimited ? std::to_string(bytes)
                           : version_ == 2    ? "max"
                                              : "-1";
  while (::pwrite(limit_.get(), text.data(), text.size(), 0) < 0) {
    if (errno != EINTR) {  // Version 1 gives that even to a thread that was only stopped or frozen.
      return errno_failure("set the limit of {}", path_.string());
    }
  }
  return {};
}

Result<Fd> Cgroup::claim() const {
  TRY_ASSIGN(Fd lock, open_claim(here_));
  // is_claimed() holds the lock for a moment.
  for (const Instant deadline = monotonic_now() + kClaimPatience;
       ::flock(lock.get(), LOCK_EX | LOCK_NB) < 0; std::this_thread::sleep_for(1ms)) {
    if (monotonic_now() > deadline) {
      return failure("{} has a `spillway run` or `attach` already", path_.string());
    }
  }
  return lock;
}

Result<Fd> Cgroup::open_entrance() const {
  // Moving one thread, rather than a process, spares the kernel a lock that takes milliseconds.
  return open_file(here_ / (version_ == 2 ? "cgroup.procs" : "tasks"), O_WRONLY);
}

// A list that lacked a process for want of descriptors or memory would pass for the truth.
std::vector<pid_t> Cgroup::processes() const {
  for (;; std::this_thread::sleep_for(1ms)) {
    std::vector<pid_t> all;
    bool complete = true;
    const Status walked = for_each_cgroup(here_, [&](const Path& path) {
      const Result<std::string> listed = read_file(path / "cgroup.procs");
      complete &= listed || !is_shortage(listed.error());
      const std::string text = listed.value_or("");
      for (const std::string_view line : split(text, '\n')) {
        // A process outside our PID namespace is listed as zero.
        if (const uint64_t process = to_number(line); process != 0) {
          all.push_back(static_cast<pid_t>(process));
        }
      }
    });
    if (complete && !is_shortage(walked)) {
      return all;
    }
  }
}

bool Cgroup::is_empty() const {
  constexpr int kListings = 5;
  for (int listing = 1; processes().empty(); ++listing) {
    if (listing == kListings) {
      return true;
    }
    std::this_thread::sleep_for(1ms);
  }
  return false;
}

bool Cgroup::signal_all(int signal) const {
  const std::vector<pid_t> all = processes();
  for (const pid_t process : all) {
    ::kill(process, signal);
  }
  return !all.empty();
}

Status Cgroup::remove(Duration patience) const {
  for (const Instant deadline = monotonic_now() + patience; true;
       std::this_thread::sleep_for(1ms)) {
    Status removed = remove_cgroups(path_);
    if (removed) {
      Delegation::end_if_unused(path_.parent_path());
    }
    if (removed || removed.error().code != EBUSY || monotonic_now() > deadline) {
      return removed;
    }
  }
}

}  // namespace spillway
