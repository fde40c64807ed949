#include "pager/process/tracing/next_transfer.h"

#include <linux/aio_abi.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <future>
#include <thread>
#include <vector>

#include "os/threads.h"
#include "pager/process/memory/memory_view.h"

namespace spillway {
namespace {

using Direction = OpenFile::Direction;

constexpr uint64_t kLongestTransfer = 0x7fff'f000;  // The kernel's MAX_RW_COUNT.
constexpr uint64_t kNoOffset = ~uint64_t{0};

// What read(), write(), and their kin with vectors, offsets and flags, have in common.
struct BufferCall {
  Direction direction;
  uintptr_t address;
  uint64_t count;  // Of bytes, or of the buffers in a vector.
  bool is_vector = false;
  uint64_t offset = kNoOffset;
  uint64_t flags = 0;        // As for a socket.
  bool has_control = false;  // A message with ancillary data, or with room for some.
};

template <typename T>
std::optional<T> read_argument(pid_t thread, uintptr_t address) {
  T value{};
  return read_arguments(thread, address, std::as_writable_bytes(std::span(&value, 1)))
             ? std::optional(value)
             : std::nullopt;
}

BufferCall message_call(const msghdr& message, Direction direction, uint64_t flags) {
  const bool has_control = direction == Direction::kWrite ? message.msg_controllen > 0
                                                          : may_have_received_control(message);
  return {direction,          reinterpret_cast<uintptr_t>(message.msg_iov),
          message.msg_iovlen, true,
          kNoOffset,          flags,
          has_control};
}

std::optional<BufferCall> as_buffer_call(pid_t thread, const Registers& call) {
  const auto plain = [&](Direction direction, bool is_vector, uint64_t offset, uint64_t flags = 0) {
    return std::optional(BufferCall{direction, call.rsi, call.rdx, is_vector, offset, flags});
  };
  const auto message = [&](Direction direction) {
    const auto header = read_argument<msghdr>(thread, call.rsi);
    return header ? std::optional(message_call(*header, direction, call.rdx)) : std::nullopt;
  };
  const bool has_flags = static_cast<int>(call.r9) != 0;
  // clang-format off
  switch (call_number(call)) {
    case SYS_read:     return plain(Direction::kRead, false, kNoOffset);
    case SYS_readv:    return plain(Direction::kRead, true, kNoOffset);
    case SYS_pread64:  return plain(Direction::kRead, false, call.r10);
    case SYS_preadv:   return plain(Direction::kRead, true, call.r10);
    case SYS_preadv2:  return has_flags ? std::nullopt : plain(Direction::kRead, true, call.r10);
    case SYS_recvfrom: return plain(Direction::kRead, false, kNoOffset, call.r10);
    case SYS_recvmsg:  return message(Direction::kRead);
    case SYS_write:    return plain(Direction::kWrite, false, kNoOffset);
    case SYS_writev:   return plain(Direction::kWrite, true, kNoOffset);
    case SYS_pwritev2: return has_flags ? std::nullopt : plain(Direction::kWrite, true, call.r10);
    case SYS_sendto:   return plain(Direction::kWrite, false, kNoOffset, call.r10);
    case SYS_sendmsg:  return message(Direction::kWrite);
    default:           return std::nullopt;
  }
  // clang-format on
}

// What is left, after `done` bytes, of the first buffer that is not used up.
Range rest_of_buffers(pid_t thread, const BufferCall& call, uint64_t done) {
  std::vector<iovec> buffers = {{reinterpret_cast<void*>(call.address), call.count}};
  if (call.is_vector) {
    buffers.resize(std::min<uint64_t>(call.count, IOV_MAX));
    if (!read_arguments(thread, call.address, std::as_writable_bytes(std::span(buffers)))) {
      return {};
    }
  }
  const uint64_t most = kLongestTransfer - std::min(done, kLongestTransfer);
  for (const iovec& buffer : buffers) {
    if (done < buffer.iov_len) {
      const uintptr_t start = reinterpret_cast<uintptr_t>(buffer.iov_base) + done;
      return {start, start + std::min(buffer.iov_len - done, most)};
    }
    done -= buffer.iov_len;
  }
  return {};
}

// A write that begins there raises SIGXFSZ, whereas one that gets there is only short.
bool is_at_size_limit(pid_t thread, const OpenFile& file, uint64_t offset = kNoOffset) {
  rlimit most{};
  return file.is_regular() && ::prlimit(thread, RLIMIT_FSIZE, nullptr, &most) == 0 &&
         (offset == kNoOffset ? file.position() : offset) >= most.rlim_cur;
}

std::optional<SystemCall> rest_on_socket(uint64_t descriptor, const OpenFile& socket,
                                         const BufferCall& call, Range rest, uint64_t done) {
  if (done == 0 || !socket.is_stream_socket() || (call.flags & MSG_DONTWAIT) != 0) {
    return std::nullopt;
  }
  if (call.direction == Direction::kWrite) {
    // Only a Unix socket's ancillary data goes with the first bytes alone. The rest must take no
    // notification of its own, and raise no signal, since the call as a whole has not failed.
    const uint64_t flags = (call.flags & ~uint64_t{MSG_ZEROCOPY | MSG_FASTOPEN}) | MSG_NOSIGNAL;
    return call.has_control && !socket.is_unix_socket()
               ? std::nullopt
               : std::optional(
                     SystemCall{SYS_sendto, {descriptor, rest.start, rest.bytes(), flags}});
  }
  const uint64_t least =
      (call.flags & MSG_WAITALL) != 0 ? done + rest.bytes() : socket.socket_option(SO_RCVLOWAT);
  // Descriptors that came with the rest would be dropped.
  if (done >= least || call.has_control ||
      (call.flags & (MSG_PEEK | MSG_OOB | MSG_ERRQUEUE)) != 0) {
    return std::nullopt;
  }
  return SystemCall{
      SYS_recvfrom,
      {descriptor, rest.start, std::min(rest.bytes(), least - done), call.flags | MSG_WAITALL}};
}

std::optional<NextTransfer> rest_of_buffer_call(pid_t thread, uint64_t descriptor,
                                                const BufferCall& call, uint64_t done) {
  const Range rest = rest_of_buffers(thread, call, done);
  auto file = rest.end > rest.start ? OpenFile::of(thread, descriptor) : std::nullopt;
  const bool has_offset = call.offset != kNoOffset;
  // Another thread may have given the descriptor to another file while the call slept.
  if (!file || !(has_offset || file->may_have_carried(done, call.direction))) {
    return std::nullopt;
  }
  const uint64_t offset = has_offset ? call.offset + done : kNoOffset;
  const auto by = [&](long number) {
    return SystemCall{number, {descriptor, rest.start, rest.bytes(), offset}};
  };
  std::optional<SystemCall> next;
  if (call.direction == Direction::kRead && file->fills_every_read()) {
    next = by(has_offset ? SYS_pread64 : SYS_read);
  } else if (!file->is_blocking()) {
    return std::nullopt;
  } else if (file->is_socket()) {
    next = rest_on_socket(descriptor, *file, call, rest, done);
  } else if (call.direction == Direction::kWrite && file->takes_every_write() &&
             !is_at_size_limit(thread, *file, offset)) {
    next = by(has_offset ? SYS_pwrite64 : SYS_write);
  }
  return next ? std::optional(NextTransfer{*next, std::move(file), call.direction}) : std::nullopt;
}

SystemCall same_again(const Registers& call) {
  return {call_number(call), {call.rdi, call.rsi, call.rdx, call.r10, call.r8, call.r9}};
}

// It has taken nothing from the socket, unless that keeps an offset for peeking.
std::optional<NextTransfer> peek_again(pid_t thread, const Registers& call,
                                       const BufferCall& peek) {
  auto socket = (peek.flags & (MSG_WAITALL | MSG_DONTWAIT)) == MSG_WAITALL && !peek.has_control &&
                        !rest_of_buffers(thread, peek, call_result(call)).empty()
                    ? OpenFile::of(thread, call.rdi)
                    : std::nullopt;
  if (!socket || !socket->is_stream_socket() || !socket->is_blocking() ||
      socket->socket_option(SO_PEEK_OFF) >= 0) {
    return std::nullopt;
  }
  return NextTransfer{.call = same_again(call), .file = std::move(socket), .replaces_result = true};
}

// Takes `done` items of that size off the front of an array. False if none is left.
bool skip_items(uint64_t& address, uint64_t& count, uint64_t done, size_t size) {
  address += done * size;
  return std::exchange(count, count - done) > done;
}

// These go on while there is something to send, but never wait for room in a pipe. The kernel
// moves their offsets on by itself.
std::optional<NextTransfer> rest_of_splice(pid_t thread, const Registers& call, uint64_t done) {
  const bool is_sendfile = call_number(call) == SYS_sendfile;
  SystemCall next = same_again(call);
  uint64_t& count = next.arguments[is_sendfile ? 3 : 4];
  count = std::min(count, kLongestTransfer) - done;
  const auto source = OpenFile::of(thread, is_sendfile ? call.rsi : call.rdi);
  auto target = OpenFile::of(thread, is_sendfile ? call.rdi : call.rdx);
  if (!source || !target || target->is_pipe() || is_at_size_limit(thread, *target)) {
    return std::nullopt;
  }
  if (source->is_pipe() && !source->has_bytes_to_read()) {
    return std::nullopt;
  }
  const bool has_offset = !is_sendfile && call.r10 != 0;
  // It cannot be told to raise no SIGPIPE.
  if (count == 0 || (target->events() & POLLHUP) != 0 ||
      !(has_offset || target->may_have_carried(done, Direction::kWrite))) {
    return std::nullopt;
  }
  return NextTransfer{next, std::move(target), Direction::kWrite};
}

// False too if its vector cannot be read, since its last byte is then not found.
bool is_used_up(pid_t thread, const BufferCall& message, uint64_t done) {
  return (done == 0 || !rest_of_buffers(thread, message, done - 1).empty()) &&
         rest_of_buffers(thread, message, done).empty();
}

// Of the one whose mmsghdr lies at `header`.
std::optional<NextTransfer> rest_of_message(pid_t thread, uint64_t descriptor,
                                            const BufferCall& message, uintptr_t header,
                                            uint64_t done) {
  auto next = rest_of_buffer_call(thread, descriptor, message, done);
  if (next) {
    next->count_address = header + offsetof(mmsghdr, msg_len);
  }
  return next;
}

// On a stream, the last message that counts as sent may have been sent in part.
std::optional<NextTransfer> rest_of_sendmmsg(pid_t thread, const Registers& call, uint64_t done) {
  const uintptr_t last_address = call.rsi + (done - 1) * sizeof(mmsghdr);
  const auto last = read_argument<mmsghdr>(thread, last_address);
  if (!last) {
    return std::nullopt;
  }
  const BufferCall message = message_call(last->msg_hdr, Direction::kWrite, call.r10);
  if (!is_used_up(thread, message, last->msg_len)) {
    return rest_of_message(thread, call.rdi, message, last_address, last->msg_len);
  }
  SystemCall next = same_again(call);
  next.arguments[2] = std::min<uint32_t>(call.rdx, IOV_MAX);
  auto socket = OpenFile::of(thread, call.rdi);
  if (!skip_items(next.arguments[1], next.arguments[2], done, sizeof(mmsghdr)) || !socket ||
      !socket->is_blocking() || (call.r10 & MSG_DONTWAIT) != 0) {
    return std::nullopt;
  }
  return NextTransfer{next, std::move(socket), Direction::kWrite};
}

std::optional<NextTransfer> rest_of_recvmmsg(pid_t thread, const Registers& call, uint64_t done) {
  auto socket = OpenFile::of(thread, call.rdi);
  if (!socket || !socket->is_blocking() || (call.r10 & (MSG_DONTWAIT | MSG_WAITFORONE)) != 0 ||
      (socket->events() & POLLHUP) != 0) {
    return std::nullopt;
  }
  // On a stream, the last message may want more. No other may be begun before it has that.
  if (socket->is_stream_socket()) {
    const uintptr_t last_address = call.rsi + (done - 1) * sizeof(mmsghdr);
    const auto last = read_argument<mmsghdr>(thread, last_address);
    if (!last) {
      return std::nullopt;
    }
    const BufferCall message = message_call(last->msg_hdr, Direction::kRead, call.r10);
    if (last->msg_len > 0 &&
        ((call.r10 & MSG_WAITALL) != 0 ||
         std::cmp_less(last->msg_len, socket->socket_option(SO_RCVLOWAT))) &&
        !is_used_up(thread, message, last->msg_len)) {
      return rest_of_message(thread, call.rdi, message, last_address, last->msg_len);
    }
  }
  SystemCall next = same_again(call);
  next.arguments[2] = static_cast<uint32_t>(call.rdx);
  if (!skip_items(next.arguments[1], next.arguments[2], done, sizeof(mmsghdr))) {
    return std::nullopt;
  }
  next.arguments[2] = 1;  // So that it cannot be cut short in turn.
  return NextTransfer{next, std::move(socket)};
}

}  // namespace

// Its length has been overwritten with what was used. The kernel echoes that one flag of the
// call's.
bool may_have_received_control(const msghdr& message) {
  return message.msg_control != nullptr || (message.msg_flags & ~MSG_CMSG_CLOEXEC) != 0;
}

// Whoever would bring the page back may in turn be waiting for the tracer, so another thread does
// the reading, and is not waited for long.
bool read_arguments(pid_t thread, uintptr_t address, std::span<std::byte> into) {
  constexpr std::chrono::milliseconds kPatience(100);
  if (address == 0 || peek_memory(thread, address, into)) {
    return address != 0;
  }
  std::packaged_task<std::vector<std::byte>()> read([thread, address, size = into.size()] {
    std::vector<std::byte> bytes(size);
    return read_memory(thread, address, bytes) ? bytes : std::vector<std::byte>();
  });
  auto outcome = read.get_future();
  start_thread("read-arguments", std::move(read)).detach();
  if (outcome.wait_for(kPatience) != std::future_status::ready) {
    return false;
  }
  const std::vector<std::byte> bytes = outcome.get();
  std::ranges::copy(bytes, into.begin());
  return !bytes.empty();
}

std::optional<NextTransfer> next_transfer(pid_t thread, const Registers& call) {
  const long result = call_result(call);
  // EFAULT is how a read ends that met the memory limit before the pager had a way in.
  const auto buffers =
      result > 0 || result == -EFAULT ? as_buffer_call(thread, call) : std::nullopt;
  if (buffers && result > 0 && buffers->direction == Direction::kRead &&
      (buffers->flags & MSG_PEEK) != 0) {
    return peek_again(thread, call, *buffers);
  }
  if (buffers && (result > 0 || buffers->direction == Direction::kRead)) {
    return rest_of_buffer_call(thread, call.rdi, *buffers, std::max(result, 0L));
  }
  if (result <= 0) {
    return std::nullopt;
  }
  SystemCall next = same_again(call);
  auto& arguments = next.arguments;
  switch (call_number(call)) {
    case SYS_sendfile:
    case SYS_splice:
    case SYS_copy_file_range:
      return rest_of_splice(thread, call, result);
    case SYS_sendmmsg:
      return rest_of_sendmmsg(thread, call, result);
    case SYS_recvmmsg:
      return rest_of_recvmmsg(thread, call, result);
    case SYS_getrandom:
      return skip_items(arguments[0], arguments[1], result, 1) ? std::optional(NextTransfer{next})
                                                               : std::nullopt;
    case SYS_io_getevents:
    case SYS_io_pgetevents:
      arguments[2] -= result;
      return skip_items(arguments[3], arguments[1], result, sizeof(io_event))
                 ? std::optional(NextTransfer{next})
                 : std::nullopt;
    default:
      return std::nullopt;
  }
}

}  // namespace spillway
