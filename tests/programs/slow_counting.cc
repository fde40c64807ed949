// Preloaded into a pager, makes its scanner stall after each look at a process's count of threads.

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <string_view>

extern "C" ssize_t pread(int file, void* into, size_t size, off_t offset) {
  constexpr useconds_t kStall = 10'000;
  const ssize_t length = syscall(SYS_pread64, file, into, size, offset);
  std::array<char, 16> thread{};
  prctl(PR_GET_NAME, thread.data());
  if (length > 0 && std::string_view(thread.data()) == "process-scanner" &&
      std::string_view(static_cast<char*>(into), length).find(" (spillway-helper) ") !=
          std::string_view::npos) {
    usleep(kStall);
  }
  return length;
}
