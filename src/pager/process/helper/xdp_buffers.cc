#include "pager/process/helper/xdp_buffers.h"

#include <linux/if_xdp.h>
#include <sys/mman.h>
#include <sys/uio.h>

#include <thread>

#include "container/procfs.h"
#include "pager/process/memory/memory_view.h"

namespace spillway {
namespace {

constexpr Duration kPatience = 10s;
constexpr Duration kTimeToPin = 250ms;

Result<Range> read_area(const CallListener::Call& call) {
  xdp_umem_reg area{};
  TRY(read_memory(call.thread, call.arguments[3],
                  std::as_writable_bytes(std::span(&area, 1))
                      .first(offsetof(xdp_umem_reg, len) + sizeof area.len)));
  const Range pages{area.addr, round_down(area.addr + area.len, kPageSize)};
  if (pages.start % kPageSize != 0 || pages.end <= pages.start) {
    return failure("the kernel will refuse it");
  }
  return pages;
}

// Stops at the first 2 MiB for which it is false.
bool holds_for_each_piece(Range area, const std::function<bool(Range)>& test) {
  while (!area.empty()) {
    const Range piece{area.start, area.start + std::min(area.bytes(), kHugePageSize)};
    if (!test(piece)) {
      return false;
    }
    area.start = piece.end;
  }
  return true;
}

bool needs_no_pager(const MemoryView& view, Range piece) {
  uint64_t present = 0;
  bool any_protected = false;
  view.find_occupied(piece, [&](uintptr_t, bool is_present) { present += is_present ? 1 : 0; });
  view.find_protected(piece, [&](uintptr_t) { any_protected = true; });
  return present == piece.pages() && !any_protected;
}

// There is no call for that. But process_vm_writev() faults in up to 2 MiB before it copies, and
// this one has nothing that it could copy. False if the piece is not all mapped and writable.
bool fault_in_for_writing(pid_t thread, const MemoryView& view, Range piece) {
  for (uintptr_t next = piece.start; next < piece.end;) {
    const auto mapping = view.mapping_from(next);
    if (!mapping || mapping->range.start > next || (mapping->protection & PROT_WRITE) == 0) {
      return false;
    }
    next = mapping->range.end;
  }
  static void* const unreadable =
      ::mmap(nullptr, kPageSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const iovec local{unreadable, 1};
  const iovec remote{reinterpret_cast<void*>(piece.start), piece.bytes()};
  ::process_vm_writev(thread, &local, 1, &remote, 1, 0);
  return true;
}

// A thread that runs does not say what call it is in.
void await_end_of(const CallListener::Call& call) {
  for (const Instant deadline = monotonic_now() + kTimeToPin; monotonic_now() < deadline;) {
    if (const auto now = sleeping_call(call.thread); now && now->number != call.number) {
      return;
    }
    std::this_thread::sleep_for(200us);
  }
}

}  // namespace

void XdpBuffers::serve(const CallListener& listener, const CallListener::Call& call) {
  const Instant now = monotonic_now();
  std::erase_if(deadlines_, [&](const auto& entry) { return entry.second + kPatience < now; });
  const Instant deadline = deadlines_.try_emplace(call.thread, now + kPatience).first->second;
  const Result<Range> area = read_area(call);
  const Result<MemoryView> view = MemoryView::open(call.thread);
  const auto is_in = [&](Range piece) { return needs_no_pager(*view, piece); };
  const auto bring_in = [&](Range piece) {
    return monotonic_now() < deadline && listener.is_waiting(call) &&
           (is_in(piece) || fault_in_for_writing(call.thread, *view, piece));
  };
  // Pages can come in only while others can leave, and those may be the area's own.
  while (area && view && holds_for_each_piece(*area, bring_in)) {
    const auto paused = pause_eviction_();
    if (holds_for_each_piece(*area, is_in) && listener.is_waiting(call)) {
      deadlines_.erase(call.thread);
      listener.let_through(call);
      return await_end_of(call);
    }
  }
  if (listener.is_waiting(call)) {
    deadlines_.erase(call.thread);
    listener.let_through(call);
  }
}

}  // namespace spillway
