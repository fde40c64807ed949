// lock_file FILE [MARK]: maps it, locks it in memory, and ends; or creates MARK, and stays.

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include "kit/expect.h"

int main(int count, char** words) {
  EXPECT(count == 2 || count == 3, "usage: lock_file FILE [MARK]");
  const auto file = static_cast<int>(SYS(open(words[1], O_RDONLY)));
  const size_t size = SYS(lseek(file, 0, SEEK_END));
  SYS(mlock(mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0), size));
  if (count == 3) {
    SYS(creat(words[2], 0600));
    pause();
  }
}
