// Preloaded into a pager, makes it slow between deciding on a cgroup's limit and writing it.
// If the file that STALL_TRIGGER names exists, it is removed, and the stall lasts a second.

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <string_view>

extern "C" ssize_t pwrite(int file, const void* from, size_t size, off_t offset) {
  constexpr useconds_t kStall = 5'000;
  constexpr useconds_t kLongStall = 1'000'000;
  std::array<char, 16> thread{};
  prctl(PR_GET_NAME, thread.data());
  if (std::string_view(thread.data()) == "limit-monitor") {
    const char* const trigger = std::getenv("STALL_TRIGGER");
    usleep(trigger != nullptr && unlink(trigger) == 0 ? kLongStall : kStall);
  }
  return syscall(SYS_pwrite64, file, from, size, offset);
}
