// Every kind of shared memory may outgrow the limit, and stays one memory.

#include <fcntl.h>
#include <sys/shm.h>
#include <unistd.h>

#include "hazards/hazard.h"

namespace programs {
namespace {

// The child writes each page and sends its tag; the parent must see the same.
void share_with_child(Pages shared) {
  const Pages own = spilled();
  spill(shared);
  Pipe tags;
  const pid_t child = in_child([&] {
    own.check_all();
    for (size_t i = 0; i < shared.count(); ++i) {
      shared.check(i);
      shared.write(i);
      const Tag tag = shared.tag(i);
      tags.send(&tag, sizeof tag);
    }
  });
  tags.close_writing_end();
  for (size_t i = 0; i < shared.count(); ++i) {
    Tag tag = kZeros;
    tags.receive(&tag, sizeof tag);
    shared.now_holds(i, tag);
    shared.check(i);
  }
  join_child(child);
  own.check_all();
  shared.check_all();
}

void share_file(int file) {
  SYS(ftruncate(file, static_cast<off_t>(oversize_pages() * kPage)));
  share_with_child(Pages::map(oversize_pages(), MAP_SHARED, file));
}

HAZARD(shared_anonymous) {
  share_with_child(Pages::map(oversize_pages(), MAP_SHARED | MAP_ANONYMOUS));
}

HAZARD(shared_memfd) {
  share_file(SYS(memfd_create("shared", 0)));
}

HAZARD(shared_tmpfs) {
  share_file(SYS(open("/dev/shm", O_TMPFILE | O_RDWR, S_IRUSR | S_IWUSR)));
}

HAZARD(shared_system_v) {
  const int segment = SYS(shmget(IPC_PRIVATE, oversize_pages() * kPage, S_IRUSR | S_IWUSR));
  void* const address = SYS(shmat(segment, nullptr, 0));
  SYS(shmctl(segment, IPC_RMID, nullptr));
  share_with_child(Pages(address, oversize_pages()));
}

// Shared memory that arrives when the container is already full must push private pages out.
HAZARD(shared_memory_grows_at_the_limit) {
  const Pages own = spilled();
  Pages shared = Pages::map(limit_pages() / 2, MAP_SHARED | MAP_ANONYMOUS);
  shared.write_all();
  own.check_all();
  shared.check_all();
}

}  // namespace
}  // namespace programs
