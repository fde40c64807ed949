#include "block/loop_device.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/wait.h>

#include <thread>

#include "base/text.h"
#include "block/fuse_mount.h"
#include "block/fuse_server.h"
#include "block/queue_settings.h"
#include "os/spawn.h"

namespace spillway::block {
namespace {

// In the device's folder.
constexpr const char* kLoopBackingFile = "loop-backing";  // Even stat() waits for the server.
constexpr const char* kLoopSizeFile = "loop-size";
constexpr const char* kLoopNumberFile = "loop-number";  // Written before that device is bound.

constexpr const char* kLosetup = "/sbin/losetup";
constexpr int kMaxBindAttempts = 5;  // Any program may take a loop device that is not bound yet.
constexpr Duration kLoopRemovalTime = 5s;  // udev opens a device for a moment after each change.
constexpr Duration kBetweenLoopRemovals = 10ms;

constexpr std::pair<std::string_view, std::string_view> kLoopQueueSettings[] = {
    {"scheduler", "none"},
    // Writeback throttling keeps some tags from writes, so reads and discards find one while writes
    // wait for room. This latency target is never missed, so it throttles no further than that.
    {"wbt_lat_usec", "1000000000"},
};

Result<int> control_loop_devices(unsigned command, int number) {
  TRY_ASSIGN(const Fd control, open_file("/dev/loop-control", O_RDWR));
  const int result = ::ioctl(control.get(), command, number);
  if (result < 0) {
    return errno_failure("{} a loop device", command == LOOP_CTL_ADD ? "add" : "remove");
  }
  return result;
}

Path loop_node(int number) {
  return fmt::format("/dev/loop{}", number);
}

// Empty if the device is not bound, and an error if there is no such device.
Result<Path> backing_file_of(int number) {
  const Path sysfs = sysfs_folder_of(loop_node(number));
  TRY(read_file(sysfs / "dev"));
  const std::string line = read_file(sysfs / "loop/backing_file").value_or("");
  return Path(line.substr(0, line.rfind('\n')));
}

Status retry_while_busy(const std::function<Status()>& attempt) {
  const Instant deadline = monotonic_now() + kLoopRemovalTime;
  Status outcome = attempt();
  while (!outcome && outcome.error().code == EBUSY && monotonic_now() < deadline) {
    std::this_thread::sleep_for(kBetweenLoopRemovals);
    outcome = attempt();
  }
  return outcome;
}

class LoopDevice final : public KernelDevice {
 public:
  LoopDevice(const Path& folder, Fd connection)
      : folder_(folder), backing_(folder / kLoopBackingFile), connection_(std::move(connection)) {}

  Transport transport() const override { return Transport::kLoop; }
  int kept_descriptor() const override { return connection_.get(); }
  Path node() const override;
  Status serve(EventLoop& loop, Device& device) override;
  Status start() override;
  Status fail_requests() override;
  Status remove() override;

 private:
  // The recorded device, if it is backed by that file.
  std::optional<int> number_if_backed_by(const Path& file) const;
  Status try_to_bind() const;
  Status abort_and_unmount() const;

  Path folder_;
  Path backing_;
  Fd connection_;
  std::unique_ptr<FuseServer> server_;
};

std::optional<int> LoopDevice::number_if_backed_by(const Path& file) const {
  const auto number = parse_number<int>(read_file(folder_ / kLoopNumberFile).value_or(""));
  if (!number) {
    return std::nullopt;
  }
  const Result<Path> actual = backing_file_of(*number);
  return actual && *actual == file ? number : std::nullopt;
}

Path LoopDevice::node() const {
  const std::optional<int> number = number_if_backed_by(backing_);
  return number ? loop_node(*number) : Path();
}

Status LoopDevice::serve(EventLoop& loop, Device& device) {
  CHECK(!server_);
  TRY_ASSIGN(const std::string size, read_file(folder_ / kLoopSizeFile));
  if (to_number(size) != device.size()) {
    return failure("the device in {} has {} bytes, not {}", folder_.string(), size, device.size());
  }
  TRY_ASSIGN(server_, FuseServer::start(loop, connection_, device));
  return {};
}

Status LoopDevice::start() {
  for (int attempt = 0; node().empty(); ++attempt) {
    if (attempt == kMaxBindAttempts) {
      return failure("{} could not bind a loop device to {}", kLosetup, backing_.string());
    }
    TRY(try_to_bind());
  }
  return {};
}

// Binding waits for answers from the server, and not even SIGKILL ends such a wait. A thread of
// ours would keep a killed server from ever exiting, so another process does it. If a dead server's
// is still at work, both bind the same device, and either may win.
Status LoopDevice::try_to_bind() const {
  std::optional<int> number = number_if_backed_by({});
  if (!number && !node().empty()) {
    return {};
  }
  if (!number) {
    // A new one, because the queue's settings outlast a binding.
    TRY_ASSIGN(number, control_loop_devices(LOOP_CTL_ADD, -1));
    for (const auto& [name, value] : kLoopQueueSettings) {
      TRY(set_queue_setting(loop_node(*number), name, value));
    }
    TRY(set_queue_setting(loop_node(*number), "max_sectors_kb",
                          std::to_string(kMaxFuseTransferBytes / kKiB)));
    TRY(replace_file(folder_ / kLoopNumberFile, std::to_string(*number)));
  }
  TRY_ASSIGN(const Fd nowhere, open_file("/dev/null", O_WRONLY));
  TRY_ASSIGN(const pid_t binder, spawn_independent({kLosetup, "--direct-io=on",
                                                    fmt::format("--sector-size={}", kPageSize),
                                                    loop_node(*number), backing_},
                                                   nowhere));
  TEMP_FAILURE_RETRY(::waitpid(binder, nullptr, 0));
  return {};
}

// The connection is aborted even if the mount then proves busy.
Status LoopDevice::abort_and_unmount() const {
  if (::umount2(backing_.c_str(), MNT_FORCE) != 0 && errno != EINVAL && errno != ENOENT) {
    return errno_failure("unmount {}", backing_.string());
  }
  return {};
}

Status LoopDevice::fail_requests() {
  const Status unmounted = abort_and_unmount();
  return unmounted || unmounted.error().code == EBUSY ? Status() : unmounted;
}

Status LoopDevice::remove() {
  TRY(fail_requests());
  TRY(retry_while_busy([this] {
    if (const Fd device = open_or_nothing(node(), O_RDONLY); device && !node().empty()) {
      ::ioctl(device.get(), LOOP_CLR_FD);  // Takes effect at the last close.
    }
    return abort_and_unmount();
  }));
  if (const std::optional<int> number = number_if_backed_by({})) {
    // One that another program has taken meanwhile is that program's.
    std::ignore = retry_while_busy([&]() -> Status {
      TRY(control_loop_devices(LOOP_CTL_REMOVE, *number));
      return {};
    });
  }
  TRY_ASSIGN(const std::vector<Path> files, list_folder(folder_));
  for (const Path& file : files) {
    if (::unlink(file.c_str()) != 0) {
      return errno_failure("remove {}", file.string());
    }
  }
  return {};
}

// As the kernel will name it.
Result<Path> canonical_folder(const Path& folder) {
  std::error_code problem;
  Path canonical = std::filesystem::canonical(folder, problem);
  if (problem) {
    return error_from_errno(problem.value(), fmt::format("find {}", folder.string()));
  }
  return canonical;
}

}  // namespace

Result<std::unique_ptr<KernelDevice>> create_loop_device(const Path& folder, uint64_t size) {
  TRY(write_file(folder / kLoopSizeFile, std::to_string(size)));
  TRY(write_file(folder / kLoopBackingFile, "", S_IRUSR | S_IWUSR));
  TRY_ASSIGN(Fd connection, mount_fuse_file(folder / kLoopBackingFile));
  return open_loop_device(folder, std::move(connection));
}

Result<std::unique_ptr<KernelDevice>> open_loop_device(const Path& folder, Fd kept) {
  TRY_ASSIGN(const Path canonical, canonical_folder(folder));
  return std::make_unique<LoopDevice>(canonical, std::move(kept));
}

}  // namespace spillway::block
