// Preloaded into a pager, changes what its ioctls on a userfaultfd do:
//
//   REFUSE_COPIES=FILE    once that file exists, UFFDIO_COPY fails with EFAULT
//   BLOCK_COPIES=FILE     while that file exists, UFFDIO_COPY does not begin
//   BLOCK_REGISTERS=FILE  while that file exists, UFFDIO_REGISTER does not begin
//   SLOW_POISON=1         UFFDIO_POISON wakes the thread, and is slow to return
//
// A call that waits makes the file one byte long.

#include <fcntl.h>
#include <linux/ioctl.h>
#include <linux/userfaultfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <cstdlib>

namespace {

bool file_exists(const char* variable) {
  const char* const path = getenv(variable);
  return path != nullptr && access(path, F_OK) == 0;
}

void wait_while_file_exists(const char* variable) {
  if (file_exists(variable)) {
    (void)!truncate(getenv(variable), 1);
  }
  while (file_exists(variable)) {
    usleep(1000);
  }
}

// As if the thread had faulted again just then, and the pager had lost its processor.
int poison_slowly(int fd, unsigned long request, void* argument) {
  constexpr useconds_t kStall = 1'000'000;
  const auto result = static_cast<int>(syscall(SYS_ioctl, fd, request, argument));
  const int error = errno;
  syscall(SYS_ioctl, fd, UFFDIO_WAKE, argument);  // Both begin with the range.
  usleep(kStall);
  errno = error;
  return result;
}

// The pager's own pages are registered one by one, or without write protection.
bool is_for_the_program(const uffdio_register& call) {
  constexpr size_t kPage = 4096;
  return call.range.len > kPage && (call.mode & UFFDIO_REGISTER_MODE_WP) != 0;
}

}  // namespace

extern "C" int ioctl(int fd, unsigned long request, void* argument) {
  constexpr uint32_t kPoisonIoctl = 0xc020'aa08;
  if (static_cast<uint32_t>(request) == kPoisonIoctl && getenv("SLOW_POISON") != nullptr) {
    return poison_slowly(fd, request, argument);
  }
  if (request == UFFDIO_COPY) {
    wait_while_file_exists("BLOCK_COPIES");
    if (file_exists("REFUSE_COPIES")) {
      errno = EFAULT;
      return -1;
    }
  } else if (request == UFFDIO_REGISTER &&
             is_for_the_program(*static_cast<uffdio_register*>(argument))) {
    wait_while_file_exists("BLOCK_REGISTERS");
  }
  return static_cast<int>(syscall(SYS_ioctl, fd, request, argument));
}
