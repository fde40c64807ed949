#include "container/thread_handle.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

#include <cstring>

#include "container/process_memory.h"
#include "os/descriptors.h"

namespace spillway {

Result<ThreadHandle> ThreadHandle::open(pid_t id) {
  constexpr int kPidfdOfThread = O_EXCL;
  ThreadHandle handle;
  handle.id_ = id;
  handle.pidfd_.reset(static_cast<int>(
      despite_shortage([&] { return ::syscall(SYS_pidfd_open, id, kPidfdOfThread); })));
  if (!handle.pidfd_) {
    return errno_failure("open thread {}", id);
  }
  return handle;
}

bool ThreadHandle::lives() const {
  pollfd exited{pidfd_.get(), POLLIN};
  while (::poll(&exited, 1, 0) < 0 && errno == EINTR) {
  }
  return exited.revents == 0;
}

Status ThreadHandle::read(uintptr_t address, std::span<std::byte> into) const {
  return gather(std::array{Range{address, address + into.size()}}, into.data());
}

Status ThreadHandle::gather(std::span<const Range> ranges, std::byte* into) const {
  if (lives()) {
    Status gathered = gather_memory(id_, ranges, into);
    if (lives()) {
      return gathered;
    }
    for (const Range range : ranges) {
      std::memset(std::exchange(into, into + range.bytes()), 0, range.bytes());
    }
  }
  return Error{ESRCH, fmt::format("thread {} has exited", id_)};
}

Result<Fd> ThreadHandle::borrow_descriptor(int descriptor) const {
  Fd copy(static_cast<int>(
      despite_shortage([&] { return ::syscall(SYS_pidfd_getfd, pidfd_.get(), descriptor, 0); })));
  if (!copy) {
    return errno_failure("take descriptor {} from thread {}", descriptor, id_);
  }
  return copy;
}

}  // namespace spillway
