#include "block/ublk_device.h"

#include <fcntl.h>
#include <linux/ublk_cmd.h>
#include <sys/ioctl.h>

#include <bit>
#include <mutex>

#include "base/text.h"
#include "block/queue_settings.h"
#include "block/retry.h"
#include "block/ublk_server.h"
#include "os/threads.h"

namespace spillway::block {
namespace {

constexpr const char* kUblkChannels = "/sys/class/ublk-char";
constexpr std::string_view kUblkChannelPrefix = "ublkc";
constexpr uint32_t kAnyUblkNumber = UINT32_MAX;
constexpr uint64_t kUblkRecovery = UBLK_F_USER_RECOVERY | UBLK_F_USER_RECOVERY_REISSUE;
constexpr uint32_t kMaxUblkDiscardBytes = kGiB;
constexpr uint8_t kUblkDeleteWithoutWaiting = 0x14;  // DEL_DEV_ASYNC, which older headers lack.

// Sends one of the driver's UBLK_CMD_ commands, and waits for it to be done.
Status control_ublk(uint8_t command, uint32_t number, void* argument = nullptr, uint16_t size = 0) {
  TRY_ASSIGN(const Fd driver, open_file("/dev/ublk-control", O_RDWR));
  TRY_ASSIGN(CommandRing ring, CommandRing::create(1));
  const ublksrv_ctrl_cmd header{.dev_id = number,
                                .queue_id = UINT16_MAX,
                                .len = size,
                                .addr = reinterpret_cast<uintptr_t>(argument),
                                .data = {static_cast<uint64_t>(::getpid())}};
  const uint32_t opcode = command == UBLK_CMD_GET_DEV_INFO || command == kUblkDeleteWithoutWaiting
                              ? _IOR('u', command, ublksrv_ctrl_cmd)
                              : _IOWR('u', command, ublksrv_ctrl_cmd);
  ring.add(driver, opcode, std::as_bytes(std::span(&header, 1)), 0);
  TRY(ring.submit(1));
  if (const int result = ring.take_completion().value().result; result < 0) {
    return error_from_errno(-result, fmt::format("ublk's control command {:#x}", command));
  }
  return {};
}

Result<ublksrv_ctrl_dev_info> describe_ublk(uint32_t number) {
  ublksrv_ctrl_dev_info info{};
  TRY(control_ublk(UBLK_CMD_GET_DEV_INFO, number, &info, sizeof(info)));
  return info;
}

Result<std::optional<uint32_t>> find_ublk_number(uint64_t id) {
  for (const Path& channel : list_folder(kUblkChannels).value_or({})) {
    const uint32_t number =
        to_number(channel.filename().string().substr(kUblkChannelPrefix.size()));
    const Result<ublksrv_ctrl_dev_info> info = describe_ublk(number);
    if (info && info->ublksrv_flags == id) {
      return number;
    }
    // Those two are the answers for a device that has just gone, and for an ordinary user's.
    if (!info && info.error().code != ENODEV && info.error().code != EINVAL) {
      return info.error();
    }
  }
  return std::nullopt;
}

// A server on a thread of its own that fails every request.
class FailingServer final : private Device {
 public:
  using Attach = std::function<Result<std::unique_ptr<UblkServer>>(EventLoop&, Device&)>;

  explicit FailingServer(uint64_t size) : size_(size) {}
  ~FailingServer() override {
    if (thread_.joinable()) {
      is_stopping_ = true;
      loop_->wake();
      thread_.join();
    }
  }

  Status start(const Attach& attach) {
    TRY_ASSIGN(loop_, EventLoop::create());
    std::future<Status> attached = attached_.get_future();
    thread_ = start_thread("ublk-failing", [this, attach] {
      const auto server = attach(*loop_, *this);
      attached_.set_value(server ? Status() : server.error());
      while (!is_stopping_) {
        loop_->turn(Duration::max());
      }
    });
    return attached.get();
  }

 private:
  uint64_t size() const override { return size_; }
  void submit(Request request) override { request.done(false); }

  uint64_t size_;
  std::unique_ptr<EventLoop> loop_;
  std::promise<Status> attached_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

class UblkDevice final : public KernelDevice {
 public:
  UblkDevice(DeviceRecord record, std::optional<uint32_t> number)
      : record_(std::move(record)), number_(number) {}

  Transport transport() const override { return Transport::kUblk; }
  int kept_descriptor() const override { return -1; }
  Path node() const override { return number_ && record_.has_started() ? disk() : Path(); }
  Status serve(EventLoop& loop, Device& device) override;
  Status start(uint32_t request_bytes) override;
  Status fail_requests() override;
  Status remove() override;

  Status add_to_kernel();
  Status delete_from_kernel();

 private:
  Path disk() const { return fmt::format("/dev/ublkb{}", *number_); }
  Path channel() const { return fmt::format("/dev/{}{}", kUblkChannelPrefix, *number_); }
  Status begin_recovery() const;
  Result<std::unique_ptr<UblkServer>> attach(EventLoop& loop, Device& device);

  DeviceRecord record_;
  std::optional<uint32_t> number_;  // None if the kernel has no such device.
  std::unique_ptr<UblkServer> server_;
  std::optional<FailingServer> failing_server_;
};

Status UblkDevice::add_to_kernel() {
  ublksrv_ctrl_dev_info info{.nr_hw_queues = 1,
                             .queue_depth = kMaxRequests,
                             .max_io_buf_bytes = kMaxRequestBytes,
                             .dev_id = kAnyUblkNumber,
                             .flags = kUblkRecovery,
                             .ublksrv_flags = record_.id};
  TRY(control_ublk(UBLK_CMD_ADD_DEV, kAnyUblkNumber, &info, sizeof(info)));
  number_ = info.dev_id;
  if ((info.flags & kUblkRecovery) != kUblkRecovery) {
    return failure("this kernel's devices cannot outlive their server");
  }
  if (::access(channel().c_str(), R_OK | W_OK) != 0) {
    return errno_failure("use {}", channel().string());
  }
  constexpr uint8_t kShift = std::countr_zero(kPageSize);
  ublk_params shape{.len = sizeof(shape),
                    .types = UBLK_PARAM_TYPE_BASIC | UBLK_PARAM_TYPE_DISCARD,
                    .basic = {.logical_bs_shift = kShift,
                              .physical_bs_shift = kShift,
                              .io_opt_shift = kShift,
                              .io_min_shift = kShift,
                              .max_sectors = kMaxRequestBytes / kSectorSize,
                              .dev_sectors = record_.size / kSectorSize},
                    .discard = {.discard_granularity = kPageSize,
                                .max_discard_sectors = kMaxUblkDiscardBytes / kSectorSize,
                                .max_discard_segments = 1}};
  return control_ublk(UBLK_CMD_SET_PARAMS, *number_, &shape, sizeof(shape));
}

// The ordinary deletion waits until the device's number is free, and so for ever if a new device
// takes that first.
Status UblkDevice::delete_from_kernel() {
  if (number_ && !control_ublk(kUblkDeleteWithoutWaiting, *number_)) {
    TRY(control_ublk(UBLK_CMD_DEL_DEV, *number_));
  }
  number_.reset();
  return {};
}

Status UblkDevice::begin_recovery() const {
  // Unlike the command below, this takes no lock. Waiting for that lock would let us in at the
  // moment when the kernel is about to cancel the dead server's commands, and ours with them.
  TRY_ASSIGN(const ublksrv_ctrl_dev_info info, describe_ublk(*number_));
  if (info.state == UBLK_S_DEV_LIVE) {
    return Error{EBUSY, fmt::format("{} still has a server", disk().string())};
  }
  // EINVAL: a server began the recovery, and died before it had fetched.
  const Status begun = control_ublk(UBLK_CMD_START_USER_RECOVERY, *number_);
  return begun || begun.error().code == EINVAL ? Status() : begun;
}

Result<std::unique_ptr<UblkServer>> UblkDevice::attach(EventLoop& loop, Device& device) {
  if (!record_.has_started()) {
    // Nobody uses it yet, and a server that died may have left it half started.
    static std::mutex one_at_a_time;  // For kernels that have only the ordinary deletion.
    const std::lock_guard lock(one_at_a_time);
    TRY(delete_from_kernel());
    TRY(add_to_kernel());
  } else if (number_) {
    TRY(retry_while_busy([this] { return begin_recovery(); }));
  } else {
    return failure("the ublk device of {} has been deleted", record_.folder.string());
  }
  TRY_ASSIGN(Fd opened, open_file(channel(), O_RDWR));
  return UblkServer::start(loop, std::move(opened), device);
}

Status UblkDevice::serve(EventLoop& loop, Device& device) {
  CHECK(!server_);
  TRY(record_.check_size_of(device));
  TRY_ASSIGN(server_, attach(loop, device));
  return {};
}

Status UblkDevice::start(uint32_t request_bytes) {
  if (record_.has_started()) {
    return control_ublk(UBLK_CMD_END_USER_RECOVERY, number_.value());
  }
  TRY(control_ublk(UBLK_CMD_START_DEV, number_.value()));
  // One tag is never used. Linux 6.12 learns that a server has died by cancelling the command that
  // waits on a free tag; with none free, it would learn from a request's timeout of 30 s.
  TRY(set_up_queue(disk(), request_bytes, {{"nr_requests", kMaxRequests - 1}}));
  return record_.note_started();
}

// Stopping the device would fail its requests too. But its node would go, and a swap area can only
// be turned off through its node.
Status UblkDevice::fail_requests() {
  if (node().empty() || failing_server_) {
    return {};
  }
  Status failing =
      failing_server_.emplace(record_.size).start(std::bind_front(&UblkDevice::attach, this));
  if (failing) {
    failing = start(kMaxRequestBytes);
  }
  if (!failing) {
    failing_server_.reset();
  }
  return failing;
}

Status UblkDevice::remove() {
  CHECK(!server_);
  failing_server_.reset();
  TRY(delete_from_kernel());
  return record_.erase();
}

}  // namespace

Result<std::unique_ptr<KernelDevice>> create_ublk_device(const DeviceRecord& record) {
  auto device = std::make_unique<UblkDevice>(record, std::nullopt);
  if (const Status added = device->add_to_kernel(); !added) {
    TRY(device->delete_from_kernel());
    return added.error();
  }
  return device;
}

Result<std::unique_ptr<KernelDevice>> open_ublk_device(const DeviceRecord& record) {
  TRY_ASSIGN(const std::optional<uint32_t> number, find_ublk_number(record.id));
  return std::make_unique<UblkDevice>(record, number);
}

}  // namespace spillway::block
