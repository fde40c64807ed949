#include "pager/eviction/splices.h"

#include <linux/audit.h>
#include <sys/syscall.h>

#include <climits>

#include "container/procfs.h"
#include "container/tracing/open_file.h"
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

// Any pipe can be enlarged to this while the call waits.
uint64_t largest_ordinary_pipe() {
  const auto text = read_file("/proc/sys/fs/pipe-max-size");
  return std::max<uint64_t>(text ? std::strtoull(text->c_str(), nullptr, 10) : 0, kMiB);
}

}  // namespace

std::vector<Splices::Piece> Splices::shared_pieces_of(const CallListener::Call& call,
                                                      uint64_t pipe_bytes) {
  const auto view = MemoryView::open(call.thread);
  const bool narrow = call.architecture == AUDIT_ARCH_I386 || call.number >= __X32_SYSCALL_BIT;
  std::vector<Piece> pieces;
  uint64_t taken = 0;
  for (Range buffer : narrow ? read_buffers<uint32_t>(call) : read_buffers<uint64_t>(call)) {
    const uint64_t bytes =
        view ? std::min(buffer.end - buffer.start, kMostBytesOfACall - taken) : 0;
    const uint64_t fitting = std::min(bytes, minus_or_zero(pipe_bytes, taken));
    const uintptr_t end_of_pipe = fitting > 0 ? round_up(buffer.start + fitting, kPageSize) : 0;
    taken += bytes;
    buffer = {round_down(buffer.start, kPageSize), round_up(buffer.start + bytes, kPageSize)};
    for (auto mapping = bytes > 0 ? view->shared_mapping_from(buffer.start) : std::nullopt;
         mapping && mapping->range.start < buffer.end;
         mapping = view->shared_mapping_from(mapping->range.end)) {
      const Range part = buffer & mapping->range;
      const uint64_t first =
          SharedObject::kOrigin + mapping->offset + (part.start - mapping->range.start);
      if (mapping->shared_inode != 0) {
        const uint64_t head = std::min(part.bytes(), minus_or_zero(end_of_pipe, part.start));
        pieces.push_back(
            {mapping->shared_inode, {first, first + part.bytes()}, {first, first + head}});
      }
    }
  }
  return pieces;
}

// A page that counts as written is checked for references before it next leaves.
void Splices::note(const CallListener::Call& call) {
  any_ = true;
  const uint64_t ordinary = largest_ordinary_pipe();
  std::vector<Piece> pieces = shared_pieces_of(call, ordinary);
  if (!pieces.empty() && pieces.back().head.end < pieces.back().positions.end) {
    const auto pipe = OpenFile::of(call.thread, call.arguments[0]);
    if (const uint64_t capacity = pipe && pipe->is_pipe() ? pipe->capacity() : 0;
        capacity > ordinary) {
      pieces = shared_pieces_of(call, capacity);
    }
  }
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
}

// A thread that runs does not say what call it is in.
void Splices::forget_ended_calls() {
  std::erase_if(last_calls_, [](const auto& entry) {
    const auto call = sleeping_call(entry.first);
    return call && call->number != entry.second.first;
  });
}

Splices::Awaited Splices::awaited(const SharedObject& object, uintptr_t base) {
  const std::lock_guard lock(mutex_);
  forget_ended_calls();
  Awaited pages;
  for (const auto& [thread, call] : last_calls_) {
    for (const Piece& piece : call.second) {
      if (piece.inode == object.inode()) {
        pages.named |= PageSet::within(base, piece.positions);
        pages.next |= PageSet::within(base, piece.head);
      }
    }
  }
  return pages;
}

}  // namespace spillway::pager
