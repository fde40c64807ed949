#include "cluster/memory_keeper.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>

#include <thread>

#include "base/clock.h"
#include "cluster/daemon.h"
#include "os/memory_folder.h"
#include "os/pid_file.h"
#include "os/system_random.h"

namespace spillway {
namespace {

constexpr int kKeptDescriptor = STDERR_FILENO + 1;
constexpr const char* kKeepersPidFile = "memory.pid";
constexpr Duration kPidFileCheck = 500ms;

// Closing its other descriptors tells the parent that the pid file is claimed.
[[noreturn]] void keep(const Fd& file_system, const Fd& nowhere, const Fd& to_parent,
                       const Path& pid_file) {
  ::setsid();
  ::prctl(PR_SET_NAME, "memory-keeper");
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    ::dup2(standard == STDIN_FILENO ? to_parent.get() : nowhere.get(), standard);
  }
  ::dup2(file_system.get(), kKeptDescriptor);
  ::closefrom(kKeptDescriptor + 1);
  const Result<Fd> claim = claim_pid_file(pid_file);
  (void)!::chdir("/");
  ::close(STDIN_FILENO);
  for (struct stat file{}; claim && ::fstat(claim->get(), &file) == 0 && file.st_nlink != 0;) {
    std::this_thread::sleep_for(kPidFileCheck);
  }
  ::_exit(EXIT_SUCCESS);
}

}  // namespace

Status start_memory_keeper(const Path& directory, const std::vector<HostFiles>& hosts) {
  for (const HostFiles& host : hosts) {
    ::unlink(host.slab_memory().c_str());
  }
  TRY_ASSIGN(const Fd file_system, make_unswappable_file_system());
  TRY_ASSIGN(const Fd nowhere, open_file("/dev/null", O_WRONLY));
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) {
    return errno_failure("make a pipe");
  }
  const Fd from_keeper(ends[0]);
  Fd to_parent(ends[1]);
  const pid_t pid = ::fork();
  if (pid < 0) {
    return errno_failure("start a process");
  }
  if (pid == 0) {
    keep(file_system, nowhere, to_parent, directory / kKeepersPidFile);
  }
  to_parent.reset();
  char nothing = 0;
  (void)!::read(from_keeper.get(), &nothing, 1);
  // A link that has outlived the keeper must not lead into another cluster with the same pid.
  const uint64_t cluster_id = SystemRandom().draw<uint64_t>();
  for (const HostFiles& host : hosts) {
    const std::string name = fmt::format("{:x}-{}", cluster_id, host.directory.filename().string());
    ::mkdirat(file_system.get(), name.c_str(), 0700);
    (void)!::symlink(fmt::format("/proc/{}/fd/{}/{}", pid, kKeptDescriptor, name).c_str(),
                     host.slab_memory().c_str());
  }
  return {};
}

bool has_memory_keeper(const Path& directory) {
  return pid_file_owner(directory / kKeepersPidFile).has_value();
}

void stop_memory_keeper(const Path& directory) {
  if (const std::optional<pid_t> keeper = pid_file_owner(directory / kKeepersPidFile)) {
    stop_daemons({*keeper});
  }
}

}  // namespace spillway
