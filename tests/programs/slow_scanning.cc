// Preloaded into a pager, makes it stall before each look at a page table. With $SLOW_MAPPINGS, it
// stalls before each look through all the mappings instead, as if there were tens of thousands.

#include <linux/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>

namespace {

const bool slow_mappings = getenv("SLOW_MAPPINGS") != nullptr;

struct MappingQuery {
  uint64_t size;
  uint64_t required_flags;
  uint64_t address;
};

bool asks_for_first_of_all(const MappingQuery& query) {
  constexpr uint64_t kCoveringOrNext = 0x10;
  return query.address == 0 && query.required_flags == kCoveringOrNext;
}

}  // namespace

extern "C" int stalling_ioctl(int descriptor, unsigned long request, void* argument) asm("ioctl");
int stalling_ioctl(int descriptor, unsigned long request, void* argument) {
  constexpr unsigned kPagemapScan = 16;
  constexpr unsigned kProcmapQuery = 17;
  const unsigned number = _IOC_TYPE(request) == 'f' ? _IOC_NR(request) : 0;
  if (number == kPagemapScan && !slow_mappings) {
    usleep(2000);
  } else if (number == kProcmapQuery && slow_mappings &&
             asks_for_first_of_all(*static_cast<MappingQuery*>(argument))) {
    usleep(60'000);
  }
  return static_cast<int>(syscall(SYS_ioctl, descriptor, request, argument));
}
