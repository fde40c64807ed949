// Usage: beside_fuse COMMAND...
//
// Runs the command as if it served a FUSE file system, which nobody else sees. The device is
// descriptor 9.

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include "kit/expect.h"

int main(int argc, char** argv) {
  EXPECT(argc > 1, "usage: beside_fuse COMMAND...");
  SYS(unshare(CLONE_NEWNS));
  SYS(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr));
  mount("fusectl", "/sys/fs/fuse/connections", "fusectl", 0, nullptr);  // Unless it is there.
  const int device = SYS(dup2(SYS(open("/dev/fuse", O_RDWR | O_CLOEXEC)), 9));
  const std::string options = fmt::format("fd={},rootmode=40000,user_id=0,group_id=0", device);
  SYS(mount("idle", "/mnt", "fuse", 0, options.c_str()));
  return SYS(execvp(argv[1], argv + 1));
}
