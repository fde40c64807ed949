#include "block/ublk_server.h"

#include <linux/capability.h>
#include <linux/ublk_cmd.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

namespace spillway::block {
namespace {

constexpr Duration kRestAfterRefusedSubmission = 1ms;  // The kernel was short of memory.

// Other threads keep the capability meanwhile.
Status without_cap_sys_admin(const std::function<Status()>& action) {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> usual{};
  CHECK(::syscall(SYS_capget, &header, usual.data()) == 0);
  auto reduced = usual;
  reduced[CAP_TO_INDEX(CAP_SYS_ADMIN)].effective &= ~CAP_TO_MASK(CAP_SYS_ADMIN);
  if (::syscall(SYS_capset, &header, reduced.data()) != 0) {
    return errno_failure("set CAP_SYS_ADMIN aside");
  }
  Status outcome = action();
  CHECK(::syscall(SYS_capset, &header, usual.data()) == 0);
  return outcome;
}

const ublksrv_io_desc& descriptor_in(const LockedBuffer& descriptors, uint16_t tag) {
  return reinterpret_cast<const ublksrv_io_desc*>(descriptors.get())[tag];
}

}  // namespace

Result<std::unique_ptr<UblkServer>> UblkServer::start(EventLoop& loop, Fd channel, Device& device) {
  TRY_ASSIGN(LockedBuffer buffers, map_without_faults(size_t{kMaxRequests} * kMaxRequestBytes));
  TRY_ASSIGN(CommandRing ring, CommandRing::create_and_pin(kMaxRequests, buffers));
  std::unique_ptr<UblkServer> server(
      new UblkServer(loop, std::move(channel), device, std::move(buffers), std::move(ring)));
  // In this order: if a process maps the descriptors and dies before it has fetched, Linux 6.12
  // never lets another map them.
  TRY(server->fetch_all_tags());
  TRY(server->map_descriptors());
  const auto receive = [self = server.get()](uint32_t) { self->receive(); };
  TRY_ASSIGN(server->watch_, loop.watch(server->ring_.descriptor(), EPOLLIN, receive));
  return server;
}

UblkServer::UblkServer(EventLoop& loop, Fd channel, Device& device, LockedBuffer buffers,
                       CommandRing ring)
    : loop_(loop),
      channel_(std::move(channel)),
      device_(device),
      buffers_(std::move(buffers)),
      ring_(std::move(ring)),
      short_reads_(loop),
      send_(loop.new_timer([this] { send_commands(); })) {}

// The kernel looks for partitions only if whoever fetches is privileged. Linux 6.12 does that on a
// thread of this process, which could never exit if the process were killed meanwhile.
Status UblkServer::fetch_all_tags() {
  for (uint16_t tag = 0; tag < kMaxRequests; ++tag) {
    add_command(UBLK_IO_FETCH_REQ, tag, 0);
  }
  return without_cap_sys_admin([this] { return ring_.submit(); });
}

Status UblkServer::map_descriptors() {
  const size_t size = round_up(kMaxRequests * sizeof(ublksrv_io_desc), kPageSize);
  void* const start = ::mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, channel_.get(),
                             UBLKSRV_CMD_BUF_OFFSET);
  if (start == MAP_FAILED) {
    return errno_failure("map a ublk device's requests");
  }
  descriptors_ = LockedBuffer(static_cast<std::byte*>(start), {size});
  return {};
}

void UblkServer::receive() {
  while (const auto completion = ring_.take_completion()) {
    if (completion->result == UBLK_IO_RES_OK) {
      dispatch(completion->tag);
    } else if (!std::exchange(has_lost_tags_, true)) {
      spdlog::error(error_from_errno(-completion->result, "fetch ublk's requests").message);
    }
  }
}

void UblkServer::dispatch(uint16_t tag) {
  const ublksrv_io_desc& request = descriptor_in(descriptors_, tag);
  lengths_[tag] = request.nr_sectors * kSectorSize;
  switch (ublksrv_get_op(&request)) {
    case UBLK_IO_OP_READ:
      loop_.stay_alert(Waiter::kWholeProgram);
      return submit(tag, Operation::kRead);
    case UBLK_IO_OP_WRITE:
      return submit(tag, Operation::kWrite);
    case UBLK_IO_OP_DISCARD:
      return submit(tag, Operation::kDiscard);
    default:
      return finish(tag, /*ok=*/false);
  }
}

void UblkServer::submit(uint16_t tag, Operation operation) {
  device_.submit({operation, descriptor_in(descriptors_, tag).start_sector * kSectorSize,
                  lengths_[tag], buffer_of(tag), [this, tag](bool ok) { finish(tag, ok); }, this});
}

// The requests that finish in one turn of the loop share a system call.
void UblkServer::finish(uint16_t tag, bool ok) {
  if (!ok && ublksrv_get_op(&descriptor_in(descriptors_, tag)) == UBLK_IO_OP_READ &&
      short_reads_.shorten(lengths_[tag], [this, tag] { submit(tag, Operation::kRead); })) {
    return;
  }
  add_command(UBLK_IO_COMMIT_AND_FETCH_REQ, tag, ok ? static_cast<int32_t>(lengths_[tag]) : -EIO);
  send_->set_soon();
}

// Debian 12's header has only the commands' numbers. Kernels since 6.4 may insist on whole opcodes.
void UblkServer::add_command(uint8_t number, uint16_t tag, int32_t result) {
  const ublksrv_io_cmd command{
      .tag = tag, .result = result, .addr = reinterpret_cast<uintptr_t>(buffer_of(tag))};
  ring_.add(channel_, _IOWR('u', number, ublksrv_io_cmd), std::as_bytes(std::span(&command, 1)),
            tag);
}

void UblkServer::send_commands() {
  if (!ring_.submit()) {
    send_->set(loop_.now() + kRestAfterRefusedSubmission);
  }
}

std::byte* UblkServer::buffer_of(uint16_t tag) const {
  return buffers_.get() + size_t{tag} * kMaxRequestBytes;
}

}  // namespace spillway::block
