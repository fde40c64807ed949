#include "pager/eviction/splices.h"

#include <linux/audit.h>
#include <sys/syscall.h>

#include <climits>

#include "container/procfs.h"
#include "os/file.h"

namespace spillway::pager {
namespace {

constexpr uint64_t kMostBytesOfACall = 2 * kGiB;

// If the list cannot be read, the call will fail.
template <typename Word>
std::vector<Range> read_buffers(const CallListener::Call& call) {
  const auto address = static_cast<Word>(call.arguments[1]);
  const auto count = static_cast<Word>(call.arguments[2]);
  std::vector<std::array<Word, 2>> list(count <= IOV_MAX ? count : 0);
  std::vector<Range> buffers;
  if (!list.empty() && read_memory(call.thread, address, std::as_writable_bytes(std::span(list)))) {
    for (const auto [start, bytes] : list) {
      buffers.push_back({start, uint64_t{start} + bytes});
    }
  }
  return buffers;
}

uint64_t largest_ordinary_pipe() {
  const auto text = read_file("/proc/sys/fs/pipe-max-size");
  return std::max<uint64_t>(text ? std::strtoull(text->c_str(), nullptr, 10) : 0, kMiB);
}

}  // namespace

std::vector<Splices::Piece> Splices::shared_pieces_of(const CallListener::Call& call) {
  const auto view = MemoryView::open(call.thread);
  const bool narrow = call.architecture == AUDIT_ARCH_I386 || call.number >= __X32_SYSCALL_BIT;
  std::vector<Piece> pieces;
  uint64_t taken = 0;
  for (const Range given : narrow ? read_buffers<uint32_t>(call) : read_buffers<uint64_t>(call)) {
    const uint64_t bytes = view ? std::min(given.end - given.start, kMostBytesOfACall - taken) : 0;
    taken += bytes;
    const Range buffer{given.start, given.start + bytes};
    for (auto mapping = bytes > 0 ? view->shared_mapping_from(buffer.start) : std::nullopt;
         mapping && mapping->range.start < buffer.end;
         mapping = view->shared_mapping_from(mapping->range.end)) {
      const Range part = buffer & mapping->range;
      const uint64_t first =
          SharedObject::kOrigin + mapping->offset + (part.start - mapping->range.start);
      const Range pages{round_down(first, kPageSize), round_up(first + part.bytes(), kPageSize)};
      if (mapping->shared_inode != 0) {
        pieces.push_back({mapping->shared_inode, pages, part.bytes()});
      }
    }
  }
  return pieces;
}

// A page that counts as written is checked for references before it next leaves.
bool Splices::admit(const CallListener::Call& call) {
  const std::vector<Piece> pieces = shared_pieces_of(call);
  uint64_t shared_bytes = 0;
  for (const Piece& piece : pieces) {
    shared_bytes += piece.named_bytes;
  }
  if (shared_bytes > largest_ordinary_pipe()) {
    return false;
  }
  any_ = true;
  {
    const std::lock_guard lock(mutex_);
    if (last_calls_.erase(call.thread) == 0 && !pieces.empty()) {
      forget_ended_calls();
    }
    if (!pieces.empty()) {
      last_calls_[call.thread] = {call.number, pieces};
    }
  }
  for (const Piece& piece : pieces) {
    if (const SharedObjects::Pointer object = objects_.find(piece.inode)) {
      object->for_each(piece.positions, [&](uintptr_t base, Region&) {
        object->note_writable(base, PageSet::within(base, piece.positions));
      });
    }
  }
  return true;
}

// A thread that runs does not say what call it is in.
void Splices::forget_ended_calls() {
  std::erase_if(last_calls_, [](const auto& entry) {
    const auto call = sleeping_call(entry.first);
    return call && call->number != entry.second.first;
  });
}

PageSet Splices::awaited(const SharedObject& object, uintptr_t base) {
  const std::lock_guard lock(mutex_);
  forget_ended_calls();
  PageSet pages;
  for (const auto& [thread, call] : last_calls_) {
    for (const Piece& piece : call.second) {
      if (piece.inode == object.inode()) {
        pages |= PageSet::within(base, piece.positions);
      }
    }
  }
  return pages;
}

}  // namespace spillway::pager
