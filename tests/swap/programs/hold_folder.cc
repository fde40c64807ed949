// hold_folder FOLDER: takes the kernel's lock on a folder, as a reader, until it is killed. It
// stands for any program that has to wait for memory while it looks a name up there.

#include <dirent.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "kit/expect.h"

int main(int count, char** words) {
  EXPECT(count == 2, "usage: hold_folder FOLDER");
  const size_t size = getpagesize();
  void* const page =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const auto faults = static_cast<int>(SYS(syscall(SYS_userfaultfd, 0)));
  uffdio_api version{.api = UFFD_API};
  SYS(ioctl(faults, UFFDIO_API, &version));
  uffdio_register never_filled{.range = {reinterpret_cast<uintptr_t>(page), size},
                               .mode = UFFDIO_REGISTER_MODE_MISSING};
  SYS(ioctl(faults, UFFDIO_REGISTER, &never_filled));
  SYS(getdents64(SYS(open(words[1], O_RDONLY)), page, size));
}
