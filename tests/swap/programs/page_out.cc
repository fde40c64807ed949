// page_out PID: has the kernel page out another process's large mappings, as the agent does.

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstdint>
#include <fstream>
#include <string>

#include "kit/expect.h"

int main(int count, char** words) {
  using namespace programs;
  constexpr size_t kLarge = size_t{32} << 20;
  EXPECT(count == 2, "usage: page_out PID");
  const auto process = static_cast<int>(SYS(syscall(SYS_pidfd_open, std::stoi(words[1]), 0)));
  std::ifstream maps(fmt::format("/proc/{}/maps", words[1]));
  for (std::string line; std::getline(maps, line);) {
    const uintptr_t start = std::stoul(line, nullptr, 16);
    const uintptr_t end = std::stoul(line.substr(line.find('-') + 1), nullptr, 16);
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address is the other process's.
    const iovec range{reinterpret_cast<void*>(start), end - start};
    if (range.iov_len >= kLarge) {
      SYS(process_madvise(process, &range, 1, MADV_PAGEOUT, 0));
    }
  }
}
