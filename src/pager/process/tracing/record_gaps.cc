#include "pager/process/tracing/record_gaps.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <vector>

#include "container/procfs.h"
#include "container/ptrace_calls.h"
#include "pager/process/memory/memory_view.h"
#include "pager/process/tracing/interrupted_call.h"
#include "pager/process/tracing/next_transfer.h"
#include "pager/process/tracing/open_file.h"

namespace spillway {
namespace {

constexpr size_t kMostBuffersOfRecords = 1 << 16;
constexpr uint64_t kMostBytesOfRecords = kGiB;
constexpr uint64_t kBytesMovedAtOnce = 64 * kKiB;

struct StreamRecord {
  uintptr_t length_address = 0;
  std::vector<Range> buffers;
  uint64_t room = 0;
  uint32_t length = 0;
  bool has_control = false;
};

struct ByteMove {
  Range from;
  uintptr_t to = 0;
};

bool waits_for_whole_records(pid_t thread, const Registers& call) {
  constexpr uint64_t kFlags =
      MSG_WAITALL | MSG_DONTWAIT | MSG_WAITFORONE | MSG_PEEK | MSG_TRUNC | MSG_OOB | MSG_ERRQUEUE;
  if (!in_system_call(call) || call_number(call) != SYS_recvmmsg || call_result(call) < 2 ||
      (call.r10 & kFlags) != MSG_WAITALL || is_about_to_restart(thread, call)) {
    return false;
  }
  const auto socket = OpenFile::of(thread, call.rdi);
  return socket && socket->is_stream_socket() && socket->is_blocking();
}

std::optional<StreamRecord> read_record(pid_t thread, uintptr_t address) {
  mmsghdr header{};
  if (!peek_memory(thread, address, std::as_writable_bytes(std::span(&header, 1)))) {
    return std::nullopt;
  }
  const msghdr& message = header.msg_hdr;
  std::vector<iovec> parts(std::min<size_t>(message.msg_iovlen, IOV_MAX));
  if (!peek_memory(thread, reinterpret_cast<uintptr_t>(message.msg_iov),
                   std::as_writable_bytes(std::span(parts)))) {
    return std::nullopt;
  }
  StreamRecord record{.length_address = address + offsetof(mmsghdr, msg_len),
                      .length = header.msg_len,
                      .has_control = may_have_received_control(message)};
  for (const iovec& part : parts) {
    const auto start = reinterpret_cast<uintptr_t>(part.iov_base);
    if (const Range buffer{start, start + part.iov_len}; !buffer.empty()) {
      record.buffers.push_back(buffer);
      record.room += buffer.bytes();
    }
  }
  return record;
}

// From the first that is short. None if one may have ancillary data, which ends a record by itself.
std::vector<StreamRecord> records_to_move(pid_t thread, const Registers& call) {
  std::vector<StreamRecord> records;
  size_t buffers = 0;
  uint64_t bytes = 0;
  for (long i = 0; i < std::min<long>(call_result(call), IOV_MAX); ++i) {
    std::optional<StreamRecord> record = read_record(thread, call.rsi + i * sizeof(mmsghdr));
    if (record && records.empty() && record->length == record->room) {
      continue;
    }
    if (!record || record->has_control || record->room == 0 || record->length > record->room) {
      return {};
    }
    buffers += record->buffers.size();
    bytes += record->length;
    if (buffers > kMostBuffersOfRecords || bytes > kMostBytesOfRecords) {
      return {};
    }
    records.push_back(*std::move(record));
  }
  return records;
}

// A write through /proc would not heed a protection.
bool are_apart_and_writable(const MemoryView& view, std::vector<Range> buffers) {
  std::ranges::sort(buffers, {}, &Range::start);
  uintptr_t checked = 0;
  for (const Range buffer : buffers) {
    if (buffer.start < checked) {
      return false;
    }
    for (uintptr_t at = buffer.start; at < buffer.end;) {
      const auto mapping = view.mapping_from(at);
      if (!mapping || !mapping->range.contains(at) || (mapping->protection & PROT_WRITE) == 0) {
        return false;
      }
      at = mapping->range.end;
    }
    checked = buffer.end;
  }
  return true;
}

// In the order in which they must be made. `buffers` are those of all the records.
std::vector<ByteMove> moves_down(const std::vector<StreamRecord>& records,
                                 std::vector<Range> buffers) {
  std::vector<ByteMove> moves;
  auto free = buffers.begin();
  for (const StreamRecord& record : records) {
    uint64_t left = record.length;
    for (Range from : record.buffers) {
      while (left > 0 && !from.empty()) {
        free += free->empty() ? 1 : 0;
        const uint64_t bytes = std::min({left, from.bytes(), free->bytes(), kBytesMovedAtOnce});
        if (from.start != free->start) {
          moves.push_back({{from.start, from.start + bytes}, free->start});
        }
        from.start += bytes;
        free->start += bytes;
        left -= bytes;
      }
    }
  }
  return moves;
}

bool write_through(const Fd& memory, uintptr_t address, const void* from, size_t bytes) {
  return std::cmp_equal(::pwrite(memory.get(), from, bytes, static_cast<off_t>(address)), bytes);
}

bool move_bytes(const Fd& memory, const ByteMove& move) {
  std::vector<std::byte> bytes(move.from.bytes());
  return std::cmp_equal(
             read_at(memory, bytes.data(), bytes.size(), static_cast<off_t>(move.from.start)),
             bytes.size()) &&
         write_through(memory, move.to, bytes.data(), bytes.size());
}

// Takes the records that are now empty off the call's count, unless the stream has ended.
bool write_lengths(const Fd& memory, const std::vector<StreamRecord>& records, Registers& call) {
  uint64_t left = 0;
  for (const StreamRecord& record : records) {
    left += record.length;
  }
  return std::ranges::all_of(records, [&](const StreamRecord& record) {
    const auto length = static_cast<uint32_t>(std::min(left, record.room));
    left -= length;
    call.rax -= length == 0 && records.back().length > 0 ? 1 : 0;
    return write_through(memory, record.length_address, &length, sizeof length);
  });
}

}  // namespace

void close_gaps_between_records(pid_t thread, Registers& stopped) {
  const std::vector<StreamRecord> records = waits_for_whole_records(thread, stopped)
                                                ? records_to_move(thread, stopped)
                                                : std::vector<StreamRecord>();
  if (records.size() < 2) {
    return;
  }
  std::vector<Range> buffers;
  for (const StreamRecord& record : records) {
    std::ranges::copy(record.buffers, std::back_inserter(buffers));
  }
  // Both stay with the memory that they were opened on. The request to ptrace fails if an exec has
  // given the thread's id to another program by then.
  const Fd memory = open_or_nothing(proc_path(thread, "mem"), O_RDWR);
  const Result<MemoryView> view = MemoryView::open(thread);
  if (!memory || !view || !are_apart_and_writable(*view, buffers) ||
      !trace(PTRACE_SETOPTIONS, thread, 0, kStopOptions | PTRACE_O_EXITKILL)) {
    return;
  }
  const std::vector<ByteMove> moves = moves_down(records, buffers);
  // A gap may have no pages yet, and the container no room for them. That must show first.
  const auto touch = [&](const ByteMove& move) {
    return move_bytes(memory, {{move.to, move.to + move.from.bytes()}, move.to});
  };
  if (std::ranges::all_of(moves, touch)) {
    const bool moved = std::ranges::all_of(moves, std::bind_front(move_bytes, std::cref(memory))) &&
                       write_lengths(memory, records, stopped);
    if (trace(PTRACE_SETREGS, thread, 0, &stopped) && !moved) {
      ::kill(thread, SIGKILL);
      spdlog::error(
          "the process of thread {} has been killed: a stop has cut a record of its "
          "recvmmsg() short, and the later ones could not be moved down",
          thread);
    }
  }
  trace(PTRACE_SETOPTIONS, thread, 0, kStopOptions);
}

}  // namespace spillway
