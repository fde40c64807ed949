#include "container/process_memory.h"

#include <fcntl.h>
#include <sys/uio.h>

#include "container/procfs.h"
#include "os/file.h"

namespace spillway {
namespace {

Status whole(ssize_t done, size_t wanted, pid_t thread, uintptr_t address) {
  if (done == static_cast<ssize_t>(wanted)) {
    return {};
  }
  return error_from_errno(done < 0 ? errno : EFAULT,
                          fmt::format("access {:#x} in process {}", address, thread));
}

}  // namespace

Status read_memory(pid_t thread, uintptr_t address, std::span<std::byte> into) {
  return gather_memory(thread, std::array{Range{address, address + into.size()}}, into.data());
}

Status gather_memory(pid_t thread, std::span<const Range> ranges, std::byte* into) {
  iovec local{into, 0};
  std::vector<iovec> remote;
  for (const Range range : ranges) {
    remote.push_back({reinterpret_cast<void*>(range.start), range.bytes()});
    local.iov_len += range.bytes();
  }
  const ssize_t done = ::process_vm_readv(thread, &local, 1, remote.data(), remote.size(), 0);
  return whole(done, local.iov_len, thread, ranges.front().start);
}

Status write_memory(pid_t thread, uintptr_t address, std::span<const std::byte> from) {
  const iovec local{const_cast<std::byte*>(from.data()), from.size()};
  const iovec remote{reinterpret_cast<void*>(address), from.size()};
  return whole(::process_vm_writev(thread, &local, 1, &remote, 1, 0), from.size(), thread, address);
}

Status peek_memory(pid_t thread, uintptr_t address, std::span<std::byte> into) {
  TRY_ASSIGN(const Fd memory, open_file(proc_path(thread, "mem"), O_RDONLY));
  const ssize_t done = read_at(memory, into.data(), into.size(), static_cast<off_t>(address));
  return whole(done, into.size(), thread, address);
}

}  // namespace spillway
