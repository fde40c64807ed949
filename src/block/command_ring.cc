#include "block/command_ring.h"

#include <liburing.h>

#include <cstring>

namespace spillway::block {

Result<CommandRing> CommandRing::create(unsigned capacity) {
  auto ring = std::make_unique<io_uring>();
  const int result =
      io_uring_queue_init(capacity, ring.get(), IORING_SETUP_SQE128 | IORING_SETUP_COOP_TASKRUN);
  if (result < 0) {
    return error_from_errno(-result, "create an io_uring");
  }
  return CommandRing(ring.release());
}

Result<CommandRing> CommandRing::create_and_pin(unsigned capacity, const LockedBuffer& buffers) {
  TRY_ASSIGN(CommandRing ring, create(capacity));
  const iovec whole{buffers.get(), buffers.get_deleter().size};
  if (const int result = io_uring_register_buffers(ring.ring_.get(), &whole, 1); result < 0) {
    return error_from_errno(-result, "pin buffers with an io_uring");
  }
  return ring;
}

void CommandRing::Close::operator()(io_uring* ring) const {
  io_uring_queue_exit(ring);
  delete ring;
}

int CommandRing::descriptor() const {
  return ring_->ring_fd;
}

void CommandRing::add(const Fd& driver, uint32_t opcode, std::span<const std::byte> command,
                      uint64_t tag) {
  constexpr size_t kEntrySize = 2 * sizeof(io_uring_sqe);
  constexpr size_t kCommandOffset = offsetof(io_uring_sqe, cmd);
  io_uring_sqe* const entry = io_uring_get_sqe(ring_.get());
  CHECK(entry != nullptr && kCommandOffset + command.size() <= kEntrySize);
  std::memset(entry, 0, kEntrySize);
  entry->opcode = IORING_OP_URING_CMD;
  entry->fd = driver.get();
  entry->cmd_op = opcode;
  entry->user_data = tag;
  std::memcpy(reinterpret_cast<std::byte*>(entry) + kCommandOffset, command.data(), command.size());
}

Status CommandRing::submit(unsigned completions) {
  while (io_uring_sq_ready(ring_.get()) > 0 || io_uring_cq_ready(ring_.get()) < completions) {
    const int result = io_uring_submit_and_wait(ring_.get(), completions);
    if (result < 0 && result != -EINTR) {
      return error_from_errno(-result, "submit to an io_uring");
    }
  }
  return {};
}

std::optional<CommandRing::Completion> CommandRing::take_completion() {
  io_uring_cqe* entry = nullptr;
  if (io_uring_peek_cqe(ring_.get(), &entry) != 0) {
    return std::nullopt;
  }
  const Completion completion{entry->user_data, entry->res};
  io_uring_cqe_seen(ring_.get(), entry);
  return completion;
}

}  // namespace spillway::block
