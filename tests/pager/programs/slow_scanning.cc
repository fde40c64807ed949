// Preloaded into a pager, makes it stall before each look at a page table.

#include <linux/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int stalling_ioctl(int descriptor, unsigned long request, void* argument) asm("ioctl");
int stalling_ioctl(int descriptor, unsigned long request, void* argument) {
  constexpr unsigned kPagemapScan = 16;
  if (_IOC_TYPE(request) == 'f' && _IOC_NR(request) == kPagemapScan) {
    usleep(2000);
  }
  return static_cast<int>(syscall(SYS_ioctl, descriptor, request, argument));
}
