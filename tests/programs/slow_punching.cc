// Preloaded into a pager: when it is first about to punch shared memory out beyond its first MiB,
// it removes the file $STALL_TRIGGER, and all such punches wait for two seconds.

#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <thread>

extern "C" int fallocate(int file, int mode, off_t offset, off_t bytes) {
  // Not the file on which it first tries its steps.
  if (mode != 0 && offset + bytes > (1 << 20) &&
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file)) ==
          "/dev/zero (deleted)") {
    static const auto until = std::chrono::steady_clock::now() + std::chrono::seconds(2);
    unlink(getenv("STALL_TRIGGER"));
    std::this_thread::sleep_until(until);
  }
  return static_cast<int>(syscall(SYS_fallocate, file, mode, offset, bytes));
}

extern "C" int fallocate64(int file, int mode, off_t offset, off_t bytes)
    __attribute__((alias("fallocate")));
