#include "pager/process/helper/fd_keep_alive.h"

#include <linux/io_uring.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>

#include "base/text.h"
#include "container/procfs.h"
#include "os/descriptors.h"
#include "pager/process/memory/memory_view.h"

namespace spillway {
namespace {

constexpr rlim_t kMostPlaces = 1 << 17;  // Two for each process.
constexpr int kVacant = -1;

bool tell(const Fd& ring, unsigned operation, const void* argument, unsigned size) {
  return despite_shortage([&] {
           return ::syscall(SYS_io_uring_register, ring.get(), operation, argument, size);
         }) >= 0;
}

}  // namespace

Result<std::shared_ptr<FdKeepAlive>> FdKeepAlive::create() {
  io_uring_params parameters{.flags = IORING_SETUP_R_DISABLED};
  Fd ring(static_cast<int>(::syscall(SYS_io_uring_setup, 1, &parameters)));
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  const io_uring_rsrc_register table{
      .nr = static_cast<uint32_t>(std::min(descriptors.rlim_cur, kMostPlaces)),
      .flags = IORING_RSRC_REGISTER_SPARSE};
  // A program that is denied io_uring must gain nothing if it gets hold of this one.
  const io_uring_restriction only_updates{.opcode = IORING_RESTRICTION_REGISTER_OP,
                                          .register_op = IORING_REGISTER_FILES_UPDATE};
  const io_uring_restriction no_flags{.opcode = IORING_RESTRICTION_SQE_FLAGS_ALLOWED};
  const std::array restrictions = {only_updates, no_flags};
  if (!ring || !tell(ring, IORING_REGISTER_FILES2, &table, sizeof table) ||
      !tell(ring, IORING_REGISTER_RESTRICTIONS, restrictions.data(), restrictions.size()) ||
      !tell(ring, IORING_REGISTER_ENABLE_RINGS, nullptr, 0)) {
    return failure(
        "{}; allow it to root with `sysctl kernel.io_uring_disabled=1`, and run outside any "
        "seccomp profile that denies it",
        errno_failure("cannot create an io_uring").message);
  }
  return std::shared_ptr<FdKeepAlive>(new FdKeepAlive(std::move(ring)));
}

bool FdKeepAlive::put(size_t place, int descriptor) {
  held_.resize(std::max(held_.size(), place + 1), kVacant);
  held_[place] = descriptor;
  const io_uring_files_update update{.offset = static_cast<uint32_t>(place),
                                     .fds = reinterpret_cast<uintptr_t>(&descriptor)};
  return tell(ring_, IORING_REGISTER_FILES_UPDATE, &update, 1);
}

void FdKeepAlive::add(const Fd& descriptor) {
  const std::lock_guard lock(mutex_);
  const size_t place = std::ranges::find(held_, kVacant) - held_.begin();
  if (!retired_ && !put(place, descriptor.get())) {
    spdlog::warn("{}; that process now relies on the watchdog alone, should the pager be killed",
                 errno_failure("cannot keep a userfaultfd open").message);
  }
}

void FdKeepAlive::release(const Fd& descriptor) {
  const std::lock_guard lock(mutex_);
  if (const auto found = std::ranges::find(held_, descriptor.get()); found != held_.end()) {
    put(found - held_.begin(), kVacant);
  }
}

void FdKeepAlive::retire() {
  const std::lock_guard lock(mutex_);
  retired_ = true;
  for (size_t place = 0; place < held_.size(); ++place) {
    put(place, kVacant);
  }
}

uint64_t FdKeepAlive::id() const {
  struct stat status {};
  ::fstat(ring_.get(), &status);
  return status.st_ino;
}

std::vector<pid_t> FdKeepAlive::holders_of(uint64_t id) {
  const auto is_the_ring = [id](std::string_view line) {
    // Range, protection, offset, device, inode and name.
    const std::vector<std::string_view> columns = split(line, ' ');
    return columns.size() == 6 && columns[5] == kRingName && to_number(columns[4]) == id;
  };
  std::vector<pid_t> holders = all_processes();
  std::erase_if(holders, [&](pid_t process) {
    const std::string maps =
        read_file(proc_path(live_thread_of(process).value_or(0), "maps")).value_or("");
    return std::ranges::none_of(split(maps, '\n'), is_the_ring);
  });
  return holders;
}

}  // namespace spillway
