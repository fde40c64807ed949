#include "container/tracing/call_buffers.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <climits>

#include "container/memory/memory_view.h"
#include "container/procfs.h"

namespace spillway {
namespace {

CallBuffer buffer_at(uintptr_t address, uint64_t bytes, bool is_only_read) {
  return {{address, address + std::min(bytes, kUserAddresses.end)}, is_only_read};
}

std::vector<CallBuffer> buffers_in_list(pid_t thread, const SleepingCall& call, bool is_only_read) {
  std::vector<iovec> list(std::min<uint64_t>(call.arguments[2], IOV_MAX));
  if (!peek_memory(thread, call.arguments[1], std::as_writable_bytes(std::span(list)))) {
    return {{.is_only_read = is_only_read}};
  }
  std::vector<CallBuffer> buffers;
  buffers.reserve(list.size());
  for (const iovec& each : list) {
    buffers.push_back(
        buffer_at(reinterpret_cast<uintptr_t>(each.iov_base), each.iov_len, is_only_read));
  }
  return buffers;
}

}  // namespace

bool CallBuffer::is_barred_by(Range mapping, int protection) const {
  return range.overlaps(mapping) && (protection & (is_only_read ? PROT_READ : PROT_WRITE)) == 0;
}

std::vector<CallBuffer> buffers_of_call(pid_t thread) {
  const auto call = sleeping_call(thread);
  if (!call) {
    return {CallBuffer()};
  }
  const auto& arguments = call->arguments;
  switch (call->number) {
    case SYS_read:
    case SYS_pread64:
    case SYS_getdents64:
      return {buffer_at(arguments[1], arguments[2], false)};
    case SYS_write:
    case SYS_pwrite64:
      return {buffer_at(arguments[1], arguments[2], true)};
    case SYS_readv:
    case SYS_preadv:
    case SYS_preadv2:
      return buffers_in_list(thread, *call, false);
    case SYS_writev:
    case SYS_pwritev:
    case SYS_pwritev2:
      return buffers_in_list(thread, *call, true);
    default:
      break;
  }
  // Any argument of another call may point to a record that it fills in.
  std::vector<CallBuffer> buffers;
  buffers.reserve(arguments.size());
  for (const uint64_t argument : arguments) {
    buffers.push_back(buffer_at(argument, kPageSize, false));
  }
  return buffers;
}

}  // namespace spillway
