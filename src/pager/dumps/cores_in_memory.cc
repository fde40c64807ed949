#include "pager/dumps/cores_in_memory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>

#include "base/size.h"
#include "base/text.h"

namespace spillway::pager {
namespace {

// The container must be able to go on in the rest.
constexpr uint64_t kLimitOverMostForCores = 2;
constexpr uint64_t kAvailableOverMostOutside = 4;

uint64_t available_on_host() {
  constexpr std::string_view kName = "MemAvailable:";
  const std::string text = read_file("/proc/meminfo").value_or("");
  const size_t at = text.find_first_of("0123456789", text.find(kName));
  return at == std::string::npos ? 0 : to_number(std::string_view(text).substr(at)) * kKiB;
}

// The kernel grants a lease only on a file that nobody else has open or mapped. Emptying the file
// leaves nothing for somebody who could open it again, through a descriptor with O_PATH.
bool empty_if_abandoned(const Fd& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 && status.st_nlink == 0 &&
         ::fcntl(file.get(), F_SETSIG, SIGURG) == 0 &&  // Unlike SIGIO, it kills nobody.
         ::fcntl(file.get(), F_SETLEASE, F_WRLCK) == 0 && ::ftruncate(file.get(), 0) == 0;
}

}  // namespace

Status CoresInMemory::account_for(CoreFile& core, const std::function<Status()>& complete) {
  if (!core.is_in_memory()) {
    return complete();
  }
  const std::lock_guard lock(mutex_);
  release_deleted_locked();
  TRY_ASSIGN(Fd file, core.open_again());
  const uint64_t room =
      minus_or_zero(budget_.limit() / kLimitOverMostForCores, budget_.core_bytes());
  const bool may_lie_outside = !has_total_ && std::ranges::count(cores_, 0U, &Core::bytes) == 0;
  core.limit_writes_to(
      may_lie_outside ? std::max(room, available_on_host() / kAvailableOverMostOutside) : room);
  Status completed = complete();
  if (!completed) {
    core.discard_memory();
  } else if (const uint64_t written = core.bytes_written(); written > 0) {
    const uint64_t counted = written <= room ? written : 0;
    budget_.add_core_bytes(static_cast<int64_t>(counted));
    cores_.push_back({std::move(file), counted});
  }
  return completed;
}

void CoresInMemory::release_deleted() {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    release_deleted_locked();
  }
}

void CoresInMemory::release_deleted_locked() {
  cores_.remove_if([this](const Core& core) {
    const bool freed = empty_if_abandoned(core.file);
    budget_.add_core_bytes(freed ? -static_cast<int64_t>(core.bytes) : 0);
    return freed;
  });
}

}  // namespace spillway::pager
