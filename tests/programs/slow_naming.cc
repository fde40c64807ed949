// Preloaded into a pager, makes it slow to draw the name of an address space. It does that after it
// has let a forked child run and before it lists the child's space, so a rare gap becomes a sure
// one.

#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" ssize_t getrandom(void* buffer, size_t length, unsigned flags) {
  constexpr size_t kNameBytes = 16;
  constexpr useconds_t kGapMicroseconds = 200'000;
  if (length == kNameBytes) {
    usleep(kGapMicroseconds);
  }
  return syscall(SYS_getrandom, buffer, length, flags);
}
