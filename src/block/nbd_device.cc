#include "block/nbd_device.h"

#include <fcntl.h>
#include <sys/socket.h>

#include "base/text.h"
#include "block/nbd_netlink.h"
#include "block/nbd_server.h"
#include "block/queue_settings.h"
#include "block/retry.h"

namespace spillway::block {
namespace {

constexpr std::string_view kNbdPrefix = "nbd";
// Only at a request's timeout does the kernel see that its socket has been replaced, and send it
// again. On a live socket the timeout does no more than log a line.
constexpr uint64_t kNbdTimeoutMilliseconds = 100;
// Each way. While it is full, whoever submits a request waits, and keeps all others waiting.
constexpr int kNbdSocketBytes = 2 * kMiB;

Path nbd_node(uint32_t number) {
  return fmt::format("/dev/{}{}", kNbdPrefix, number);
}

struct NbdSockets {
  Fd ours;
  Fd kernels;
};

Result<NbdSockets> make_nbd_sockets() {
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return errno_failure("make a socket for NBD");
  }
  for (const int end : ends) {
    ::setsockopt(end, SOL_SOCKET, SO_SNDBUFFORCE, &kNbdSocketBytes, sizeof(kNbdSocketBytes));
  }
  ::fcntl(ends[0], F_SETFL, O_NONBLOCK);
  return NbdSockets{Fd(ends[0]), Fd(ends[1])};
}

// Whether one of the kernel's workers is receiving the device's replies, as its name then says.
// On a busy host it can be the queue's rescuer, which Linux 6.1 does not call "kworker".
bool has_nbd_receiver(uint32_t number) {
  constexpr size_t kLongestProgramName = 16;
  const std::string suffix = fmt::format("+{}{}-recv\n", kNbdPrefix, number);
  return std::ranges::any_of(list_folder("/proc").value_or({}), [&](const Path& process) {
    const std::string name = read_file(process / "comm").value_or("");
    return name.size() > kLongestProgramName && name.ends_with(suffix);
  });
}

// For a device whose socket is alive.
Status check_new_nbd_device(uint32_t number) {
  if (::access(nbd_node(number).c_str(), R_OK | W_OK) != 0) {
    return errno_failure("use {}", nbd_node(number).string());
  }
  return retry_while_busy([number] {
    return has_nbd_receiver(number) ? Status()
                                    : Error{EBUSY,
                                            "/proc hides the driver's threads, so no server could "
                                            "safely take over; run in the host's PID namespace"};
  });
}

class NbdDevice final : public KernelDevice {
 public:
  explicit NbdDevice(DeviceRecord record)
      : record_(std::move(record)), backend_(fmt::format("spillway-{:016x}", record_.id)) {}

  Transport transport() const override { return Transport::kNbd; }
  int kept_descriptor() const override { return -1; }
  Path node() const override;
  Status serve(EventLoop& loop, Device& device) override;
  Status start(uint32_t request_bytes) override;
  Status fail_requests() override;
  Status remove() override;

  Status add_to_kernel() const;

 private:
  Result<uint32_t> find_number() const;
  Result<Fd> reconnect() const;

  DeviceRecord record_;
  std::string backend_;
  std::unique_ptr<NbdServer> server_;
};

Result<uint32_t> NbdDevice::find_number() const {
  TRY_ASSIGN(const std::vector<Path> disks, list_folder("/sys/block"));
  for (const Path& disk : disks) {
    const std::string name = disk.filename();
    if (name.starts_with(kNbdPrefix) &&
        read_file(disk / "backend").value_or("") == backend_ + "\n") {
      return to_number(name.substr(kNbdPrefix.size()));
    }
  }
  return failure("the NBD device of {} has been disconnected", record_.folder.string());
}

Path NbdDevice::node() const {
  const Result<uint32_t> number = find_number();
  return number && record_.has_started() ? nbd_node(*number) : Path();
}

// With a socket that is closed at once, so that the first server begins as all later ones do. The
// number is a new one: other programs expect the driver's spare devices to stay as they are.
Status NbdDevice::add_to_kernel() const {
  TRY_ASSIGN(const NbdSockets sockets, make_nbd_sockets());
  uint32_t number = 0;
  TRY(retry_while_busy([&] {
    while (::access(sysfs_folder_of(nbd_node(number)).c_str(), F_OK) == 0) {
      ++number;
    }
    return connect_nbd(number, backend_, sockets.kernels);
  }));
  Status usable = check_new_nbd_device(number);
  if (!usable) {
    TRY(disconnect_nbd(number));
  }
  return usable;
}

Result<Fd> NbdDevice::reconnect() const {
  TRY_ASSIGN(const uint32_t number, find_number());
  // The kernel would accept the new socket already. A worker that is in the middle of a reply from
  // the old one would then fill the rest of that read with whatever comes on the new one.
  if (has_nbd_receiver(number)) {
    return Error{EBUSY, fmt::format("{} still has a server", nbd_node(number).string())};
  }
  TRY_ASSIGN(NbdSockets sockets, make_nbd_sockets());
  TRY(reconnect_nbd(number, backend_, sockets.kernels));
  return std::move(sockets.ours);
}

Status NbdDevice::serve(EventLoop& loop, Device& device) {
  CHECK(!server_);
  TRY(record_.check_size_of(device));
  TRY_ASSIGN(server_, NbdServer::start(loop, std::bind_front(&NbdDevice::reconnect, this), device));
  return {};
}

Status NbdDevice::start(uint32_t request_bytes) {
  if (record_.has_started()) {
    return {};
  }
  TRY_ASSIGN(const uint32_t number, find_number());
  TRY(set_up_queue(nbd_node(number), request_bytes, {{"io_timeout", kNbdTimeoutMilliseconds}}));
  // Only now, since udev reads it at once. The first socket would have kept that read for 30 s.
  TRY(resize_nbd(number, backend_, record_.size));
  return record_.note_started();
}

Status NbdDevice::fail_requests() {
  const Result<uint32_t> number = find_number();
  const Status disconnected = number ? disconnect_nbd(*number) : Status();
  return find_number() ? disconnected : Status();  // Its last user may just have closed it.
}

Status NbdDevice::remove() {
  TRY(fail_requests());
  return record_.erase();
}

}  // namespace

Result<std::unique_ptr<KernelDevice>> create_nbd_device(const DeviceRecord& record) {
  auto device = std::make_unique<NbdDevice>(record);
  TRY(device->add_to_kernel());
  return device;
}

Result<std::unique_ptr<KernelDevice>> open_nbd_device(const DeviceRecord& record) {
  return std::make_unique<NbdDevice>(record);
}

}  // namespace spillway::block
