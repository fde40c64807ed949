#include "pager/process/watchdog/pager_record.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <csignal>

#include "base/size.h"
#include "base/text.h"
#include "container/cgroups/freezer.h"
#include "container/procfs.h"
#include "os/process_identity.h"
#include "os/threads.h"
#include "pager/process/helper/fd_keep_alive.h"

namespace spillway {
namespace {

std::string this_boot() {
  return read_file("/proc/sys/kernel/random/boot_id").value_or("");
}

template <size_t kSize>
void store_text(std::array<char, kSize>& field, std::string_view text) {
  text.copy(field.data(), kSize - 1);
}

// It has no name until it is locked and filled in.
Result<Fd> make_record_file(const Path& folder) {
  TRY(make_private_directory(folder));
  TRY_ASSIGN(Fd file, open_file(folder, O_RDWR | O_TMPFILE, 0600));
  if (::flock(file.get(), LOCK_EX) < 0 ||
      ::fallocate(file.get(), 0, 0, sizeof(PagerRecord::Contents)) < 0) {
    return errno_failure("make a file in {}", folder.string());
  }
  return file;
}

}  // namespace

Status PagerRecord::map(int flags) {
  void* const start =
      ::mmap(nullptr, sizeof(Contents), PROT_READ | PROT_WRITE, MAP_SHARED | flags, file_.get(), 0);
  if (start == MAP_FAILED) {
    return errno_failure("map a pager's record");
  }
  contents_.reset(static_cast<Contents*>(start),
                  [](Contents* mapped) { ::munmap(mapped, sizeof(Contents)); });
  return {};
}

Result<PagerRecord> PagerRecord::create(const Path& folder, const Cgroup& cgroup,
                                        Afterwards afterwards) {
  PagerRecord record;
  if (Result<Fd> file = make_record_file(folder)) {
    record.file_ = *std::move(file);
  } else {
    spdlog::warn("nobody will clean up if this pager is killed with its watchdog: {}",
                 file.error().message);
  }
  TRY(record.map(record.file_ ? 0 : MAP_ANONYMOUS));
  new (record.contents_.get()) Contents{.afterwards = afterwards, .cgroup_id = cgroup.id()};
  std::error_code gone;
  store_text(record->boot, this_boot());
  store_text(record->cgroup, std::filesystem::canonical(cgroup.path(), gone).native());
  store_text(record->unthrottled, cgroup.unthrottled());
  const Path path = folder / fmt::format("{}-{}", cgroup.id(), unique_name_of(::getpid()));
  if (record.file_ && ::linkat(AT_FDCWD, path_to(record.file_).c_str(), AT_FDCWD, path.c_str(),
                               AT_SYMLINK_FOLLOW) == 0) {
    record.path_ = path;
  }
  return record;
}

void PagerRecord::clean_up_abandoned(const Path& folder, const Path& only_cgroup) {
  for (const Path& path : files_in_private_directory(folder)) {
    PagerRecord record;
    record.path_ = path;
    record.file_ = open_or_nothing(path, O_RDWR | O_NOFOLLOW);
    struct stat status {};
    if (::flock(record.file_.get(), LOCK_EX | LOCK_NB) < 0 ||
        ::fstat(record.file_.get(), &status) < 0 || status.st_nlink == 0) {
      continue;
    }
    std::error_code gone;
    if (status.st_size != sizeof(Contents) || !record.map(0) ||
        record->format != Contents().format || record->boot.data() != this_boot() ||
        ((only_cgroup.empty() || equivalent(only_cgroup, record->cgroup.data(), gone)) &&
         record.clean_up())) {
      record.remove();
    }
  }
}

std::optional<pid_t> PagerRecord::pager_of(const Path& folder, const Cgroup& cgroup) {
  const std::string prefix = fmt::format("{}-", cgroup.id());
  for (const Path& path : files_in_private_directory(folder)) {
    const std::string name = path.filename();
    const auto pager = static_cast<pid_t>(to_number(name.substr(name.find('-') + 1)));
    if (name == prefix + unique_name_of(pager)) {
      const Fd file = open_or_nothing(path, O_RDONLY | O_NOFOLLOW);
      if (::flock(file.get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK) {
        return pager;
      }
    }
  }
  return std::nullopt;
}

void PagerRecord::note_members(std::span<const pid_t> processes) const {
  bool changed = false;
  for (size_t i = 0; i <= processes.size() && i < contents_->members.size(); ++i) {
    if (const pid_t process = i < processes.size() ? processes[i] : 0;
        contents_->members[i] != process) {
      contents_->members[i] = process;
      changed = true;
    }
  }
  if (changed) {
    const std::chrono::duration<double> since_boot = read_cpu_clock(CLOCK_BOOTTIME);
    contents_->listed_at =
        static_cast<uint64_t>(since_boot.count() * static_cast<double>(::sysconf(_SC_CLK_TCK)));
  }
}

// Those that the pager saw in the cgroup, and their descendants there.
std::vector<pid_t> PagerRecord::paged_job_among(std::vector<pid_t> processes) const {
  std::set<pid_t> members;
  for (size_t i = 0; i < contents_->members.size() && contents_->members[i] != 0; ++i) {
    members.insert(contents_->members[i]);
  }
  const std::set<pid_t> present(processes.begin(), processes.end());
  std::erase_if(processes, [&](pid_t heir) {
    for (; present.contains(heir); heir = thread_stat(heir).value_or(TaskStat{}).parent) {
      if (members.contains(heir) && ProcessIdentity::of(heir).started <= contents_->listed_at) {
        return false;
      }
    }
    return true;
  });
  return processes;
}

// A container whose pager never entered it has lost nothing, and runs on. So does a later job in
// the same cgroup.
bool PagerRecord::clean_up() const {
  const bool had_strays = contents_->engaged && kill_strays();
  const Result<Cgroup> cgroup = Cgroup::open(contents_->cgroup.data());
  if (!cgroup || cgroup->id() != contents_->cgroup_id) {
    return !had_strays;
  }
  const Result<Fd> claim = cgroup->claim();
  if (!claim) {
    return !had_strays;  // Another pager has taken it over.
  }
  thaw(*cgroup);
  const uint64_t limit = contents_->configured_limit;
  const bool fits =
      limit == 0 || minus_or_zero(cgroup->usage(), cgroup->breakdown().page_cache) <= limit;
  const std::vector<pid_t> processes = cgroup->processes();
  const bool is_own = contents_->engaged && contents_->afterwards == Afterwards::kRemoveCgroup;
  std::vector<pid_t> doomed = is_own ? processes : paged_job_among(processes);
  if (doomed.empty() && !had_strays && !fits) {
    doomed = processes;
  }
  for (const pid_t process : doomed) {
    ::kill(process, SIGKILL);
  }
  if (!doomed.empty() || (had_strays && !processes.empty())) {
    return false;
  }
  restore(*cgroup);
  if (contents_->afterwards == Afterwards::kRemoveCgroup && processes.empty()) {
    (void)cgroup->remove();
  }
  spdlog::warn("cleaned up {}, whose pager died together with its watchdog",
               cgroup->path().string());
  return !had_strays;
}

void PagerRecord::leave_owners_pause() const {
  pollfd written{contents_->freeze_writes, POLLIN};
  if (contents_->frozen == Frozen::kYes && ::poll(&written, 1, 0) > 0 &&
      written.revents == POLLIN) {
    contents_->frozen = Frozen::kNo;
  }
}

void PagerRecord::thaw(const Cgroup& cgroup) const {
  if (contents_->frozen != Frozen::kNo) {
    Freezer(cgroup).thaw();
    contents_->frozen = Frozen::kNo;
  }
}

void PagerRecord::restore(const Cgroup& cgroup) const {
  cgroup.unthrottle_to(contents_->unthrottled.data());
  if (const uint64_t limit = contents_->configured_limit; limit != 0) {
    (void)cgroup.set_limit(limit);
  }
}

bool PagerRecord::kill_strays() const {
  bool found = false;
  if (const uint64_t ring = contents_->ring; ring != 0) {
    for (const pid_t process : FdKeepAlive::holders_of(ring)) {
      found |= ::kill(process, SIGKILL) == 0;
    }
  }
  return found;
}

void PagerRecord::remove() const {
  ::unlink(path_.c_str());
}

}  // namespace spillway
