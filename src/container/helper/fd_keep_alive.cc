#include "container/helper/fd_keep_alive.h"

#include <linux/io_uring.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>

namespace spillway {
namespace {

constexpr rlim_t kMostPlaces = 1 << 17;  // Two for each process.
constexpr int kVacant = -1;

bool tell(const Fd& ring, unsigned operation, const void* argument, unsigned size) {
  return ::syscall(SYS_io_uring_register, ring.get(), operation, argument, size) >= 0;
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

bool FdKeepAlive::replace(int old_descriptor, int new_descriptor) {
  const std::lock_guard lock(mutex_);
  const size_t place = std::ranges::find(held_, old_descriptor) - held_.begin();
  held_.resize(std::max(held_.size(), place + 1));
  held_[place] = new_descriptor;
  const io_uring_files_update update{.offset = static_cast<uint32_t>(place),
                                     .fds = reinterpret_cast<uintptr_t>(&new_descriptor)};
  return tell(ring_, IORING_REGISTER_FILES_UPDATE, &update, 1);
}

void FdKeepAlive::add(const Fd& descriptor) {
  CHECK(replace(kVacant, descriptor.get()));
}

void FdKeepAlive::release(const Fd& descriptor) {
  replace(descriptor.get(), kVacant);
}

}  // namespace spillway
