#include "container/helper/xdp_buffers.h"

#include <linux/if_xdp.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include "container/memory/memory_view.h"

namespace spillway {
namespace {

constexpr Duration kPatience = 10s;
// The first can take long enough for its first pages to leave again.
constexpr int kPasses = 2;

// There is no call for that. But process_vm_writev() faults in up to 2 MiB before it copies, and
// this one has nothing that it could copy. False if the range does not begin in a mapping.
bool fault_in_for_writing(pid_t thread, uintptr_t start, uint64_t bytes) {
  static void* const unreadable =
      ::mmap(nullptr, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const iovec local{unreadable, 1};
  const iovec remote{reinterpret_cast<void*>(start), bytes};
  ::process_vm_writev(thread, &local, 1, &remote, 1, 0);
  std::array<std::byte, 1> first{};
  return static_cast<bool>(read_memory(thread, start, first));
}

}  // namespace

void XdpBuffers::serve(const CallListener& listener, const CallListener::Call& call) {
  const Instant now = monotonic_now();
  std::erase_if(deadlines_, [&](const auto& entry) { return entry.second + kPatience < now; });
  const Instant deadline = deadlines_.try_emplace(call.thread, now + kPatience).first->second;
  xdp_umem_reg area{};
  const auto start_and_length = std::as_writable_bytes(std::span(&area, 1))
                                    .first(offsetof(xdp_umem_reg, len) + sizeof area.len);
  bool goes_on = static_cast<bool>(read_memory(call.thread, call.arguments[3], start_and_length));
  for (int pass = 0; pass < kPasses; ++pass) {
    for (uint64_t done = 0; goes_on && done < area.len; done += kHugePageSize) {
      goes_on = monotonic_now() < deadline && listener.is_waiting(call) &&
                fault_in_for_writing(call.thread, area.addr + done,
                                     std::min<uint64_t>(area.len - done, kHugePageSize));
    }
  }
  if (listener.is_waiting(call)) {
    deadlines_.erase(call.thread);
    listener.let_through(call);
  }
}

}  // namespace spillway
