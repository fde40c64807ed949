#include "block/block_device.h"

#include <algorithm>
#include <cstring>

#include "base/bits.h"
#include "base/size.h"

namespace spillway::block {
namespace {

constexpr uint64_t kMaxBatchBytes = kMaxBatchPages * kPageSize;

PageNumber page_at(uint64_t offset) {
  return static_cast<PageNumber>(offset / kPageSize);
}

uint64_t payload_bytes(const Request& request) {
  return request.operation == Operation::kWrite && request.data != nullptr ? request.length : 0;
}

// Never written, and not const only so that it takes no room in the program's file.
std::array<std::byte, kMaxBatchBytes> batch_of_zeros;

}  // namespace

BlockDevice::Piece::Piece(BlockDevice& owner, Job& parent, uint64_t start, uint64_t bytes)
    : device(owner),
      job(parent),
      offset(start),
      length(bytes),
      whole_page(bytes < kPageSize ? kPageSize : 0) {}

std::byte* BlockDevice::Piece::job_data() const {
  const bool has_data = job.request.operation != Operation::kDiscard && job.request.data != nullptr;
  return has_data ? job.request.data + (offset - job.request.offset) : batch_of_zeros.data();
}

void BlockDevice::Piece::open_holes() const {
  size_t page = length / kPageSize;
  for (size_t fetched = page - std::popcount(holes); page > fetched;) {
    std::byte* const place = job_data() + --page * kPageSize;
    if ((holes & bit(page)) != 0) {
      std::memset(place, 0, kPageSize);
    } else {
      std::memcpy(place, job_data() + --fetched * kPageSize, kPageSize);
    }
  }
}

BlockDevice::BlockDevice(Clock& clock, PageStore& store, uint64_t size, Unwritten unwritten)
    : clock_(clock),
      store_(store),
      size_(size),
      unwritten_(unwritten),
      next_slice_(clock.new_timer([this] { store_slice(); })) {}

bool BlockDevice::conflict(const Request& a, const Request& b) {
  const auto starts_before_end = [](const Request& first, const Request& second) {
    return round_down(first.offset, kPageSize) < second.offset + second.length;
  };
  return (a.operation != Operation::kRead || b.operation != Operation::kRead) &&
         starts_before_end(a, b) && starts_before_end(b, a);
}

bool BlockDevice::holds(uint64_t offset) const {
  return store_.holds(page_at(offset));
}

void BlockDevice::submit(Request request) {
  CHECK(request.length <= size_ && request.offset <= size_ - request.length);
  if (request.length == 0) {
    return request.done(true);
  }
  const auto blocks_it = [&](const Job& earlier) { return conflict(earlier.request, request); };
  const size_t blockers = overlaps_.add(request) ? std::ranges::count_if(jobs_, blocks_it) : 0;
  blocked_jobs_ += blockers != 0 ? 1 : 0;
  Job& job = jobs_.emplace_back(Job{.request = std::move(request),
                                    .arrival = clock_.now(),
                                    .blockers = blockers,
                                    .pieces = std::pmr::list<Piece>(&memory_)});
  job.position = std::prev(jobs_.end());
  pending_write_bytes_ += payload_bytes(job.request);
  if (blockers == 0) {
    unblocked_.push_back(&job);
  } else if (job.request.operation == Operation::kDiscard) {
    discard_early(job, job.request);
  }
  advance();
}

// Frees those whole pages of a blocked discard that `within` touches and no earlier job does.
void BlockDevice::discard_early(const Job& discard, const Request& within) {
  const Request& request = discard.request;
  uint64_t next =
      std::max(round_up(request.offset, kPageSize), round_down(within.offset, kPageSize));
  const uint64_t end =
      std::min(request.offset + request.length, round_up(within.offset + within.length, kPageSize));
  std::vector<std::pair<uint64_t, uint64_t>> in_use = {{end, end}};
  for (auto earlier = jobs_.begin(); earlier != discard.position; ++earlier) {
    const uint64_t start = earlier->request.offset;
    if (start < end && start + earlier->request.length > next) {
      in_use.emplace_back(start, round_up(start + earlier->request.length, kPageSize));
    }
  }
  std::ranges::sort(in_use);
  for (const auto& [start, stop] : in_use) {
    for (; next + kPageSize <= start; next += kPageSize) {
      store_.discard(page_at(next));
    }
    next = std::max(next, stop);
  }
}

void BlockDevice::abandon_reads(const void* client) {
  abandon_if([client](const Request& request) {
    return request.client == client && request.operation == Operation::kRead;
  });
}

void BlockDevice::abandon_all(const void* client) {
  abandon_if([client](const Request& request) { return request.client == client; });
}

void BlockDevice::abandon_writes() {
  abandon_if([](const Request& request) { return request.operation == Operation::kWrite; });
}

// The latest first, so that none of them is unblocked by the end of another.
void BlockDevice::abandon_if(const std::function<bool(const Request&)>& is_chosen) {
  std::vector<Job*> chosen;
  for (Job& job : jobs_) {
    if (!job.abandoned && is_chosen(job.request)) {
      chosen.push_back(&job);
    }
  }
  std::for_each(chosen.rbegin(), chosen.rend(), [this](Job* job) { abandon(*job); });
  advance();
}

void BlockDevice::abandon(Job& job) {
  job.abandoned = true;
  job.ok = false;
  ++job.unfinished;
  for (const Piece* piece : to_store_) {
    bytes_to_store_ -= &piece->job == &job ? piece->length : 0;
  }
  for (auto* queue : {&to_fetch_, &to_store_}) {
    job.unfinished -= std::erase_if(*queue, [&job](Piece* piece) { return &piece->job == &job; });
  }
  for (Piece& piece : job.pieces) {
    store_.abandon(piece);
  }
  release(job);
}

bool BlockDevice::holds_others_up(const void* client) const {
  for (auto job = jobs_.begin(); job != jobs_.end(); ++job) {
    const auto waits_for_it = [&](const Job& later) {
      return later.blockers != 0 && later.request.client != client &&
             conflict(job->request, later.request);
    };
    if (job->request.client == client && std::any_of(std::next(job), jobs_.end(), waits_for_it)) {
      return true;
    }
  }
  return false;
}

void BlockDevice::advance() {
  while (!unblocked_.empty()) {
    Job& job = *unblocked_.front();
    unblocked_.pop_front();
    start(job);
  }
  for (; !to_fetch_.empty() && try_submit(*to_fetch_.front()); to_fetch_.pop_front()) {
    pacer_.note_read_begun(clock_.now());
  }
  if (!to_store_.empty()) {
    next_slice_->set_no_later_than(pacer_.next_slice(clock_.now(), bytes_to_store_));
  }
}

// The store gathers the pieces of one slice into one batch. If it is full, a completion resumes.
void BlockDevice::store_slice() {
  const Instant now = clock_.now();
  if (pacer_.next_slice(now, bytes_to_store_) == now) {
    const uint64_t slice = pacer_.slice_bytes(now);
    for (uint64_t bytes = 0; !to_store_.empty(); to_store_.pop_front()) {
      const uint64_t length = round_up(to_store_.front()->length, kPageSize);
      if (bytes != 0 && bytes + length > slice) {
        break;
      }
      if (!try_submit(*to_store_.front())) {
        return pacer_.note_slice_ended(clock_.now(), /*store_is_full=*/true);
      }
      pacer_.note_write_begun();
      bytes_to_store_ -= to_store_.front()->length;
      bytes += length;
    }
    pacer_.note_slice_ended(clock_.now(), /*store_is_full=*/false);
  }
  advance();
}

void BlockDevice::start(Job& job) {
  job.unfinished = 1;
  const uint64_t end = job.request.offset + job.request.length;
  for (uint64_t offset = job.request.offset; offset < end;) {
    const bool whole = offset % kPageSize == 0 && end - offset >= kPageSize;
    offset += whole ? start_whole_pages(job, offset, end - offset)
                    : start_part_of_page(job, offset, end - offset);
  }
  release(job);
}

// Like its twin below, returns how many bytes it has dealt with.
uint64_t BlockDevice::start_part_of_page(Job& job, uint64_t offset, uint64_t left) {
  const uint64_t length = std::min(left, kPageSize - offset % kPageSize);
  if (holds(offset)) {
    to_fetch_.push_back(&add_piece(job, offset, length));
  } else if (unwritten_ == Unwritten::kError && job.request.operation != Operation::kDiscard) {
    job.ok = false;
  } else if (job.request.operation == Operation::kWrite) {
    store(add_piece(job, offset, length));
  } else if (job.request.operation == Operation::kRead) {
    std::memset(job.request.data + (offset - job.request.offset), 0, length);
  }
  return length;
}

uint64_t BlockDevice::start_whole_pages(Job& job, uint64_t offset, uint64_t left) {
  const uint64_t limit = std::min(round_down(left, kPageSize), kMaxBatchBytes);
  if (job.request.operation == Operation::kWrite) {
    store(add_piece(job, offset, limit));
    return limit;
  }
  if (job.request.operation == Operation::kDiscard) {
    store_.discard(page_at(offset));
    return kPageSize;
  }
  PageMask holes = 0;
  for (size_t i = 0; i < limit / kPageSize; ++i) {
    holes |= holds(offset + i * kPageSize) ? 0 : bit(i);
  }
  if (holes != 0 && unwritten_ == Unwritten::kError) {
    job.ok = false;
  } else if (holes == low_bits(limit / kPageSize)) {
    std::memset(job.request.data + (offset - job.request.offset), 0, limit);
  } else {
    to_fetch_.push_back(&add_piece(job, offset, limit));
    to_fetch_.back()->holes = holes;
  }
  return limit;
}

BlockDevice::Piece& BlockDevice::add_piece(Job& job, uint64_t offset, uint64_t length) {
  ++job.unfinished;
  return job.pieces.emplace_back(*this, job, offset, length);
}

void BlockDevice::store(Piece& piece) {
  if (!piece.whole_page.empty()) {
    std::memcpy(&piece.whole_page[piece.offset % kPageSize], piece.job_data(), piece.length);
  }
  piece.storing = true;
  to_store_.push_back(&piece);
  bytes_to_store_ += piece.length;
}

bool BlockDevice::try_submit(Piece& piece) {
  std::array<PageNumber, kMaxBatchPages> numbers;
  size_t count = 0;
  for (const unsigned i :
       SetBits(low_bits(round_up(piece.length, kPageSize) / kPageSize) & ~piece.holes)) {
    numbers[count++] = page_at(piece.offset + i * kPageSize);
  }
  const std::span pages(numbers.data(), count);
  return piece.storing ? store_.page_out(pages, piece.pages_data(), piece)
                       : store_.page_in(pages, piece.pages_data(), Urgency::kDemand, piece);
}

void BlockDevice::on_completion(Piece& piece, PageMask lost) {
  Job& job = piece.job;
  if (piece.storing) {
    pacer_.note_write_ended();
  } else {
    pacer_.note_read_ended();
    store_.note_wait(monotonic_now() - piece.created);
  }
  if (lost != 0 || job.abandoned) {
    job.ok = false;
    release(job);
  } else if (piece.storing || piece.whole_page.empty()) {
    piece.open_holes();
    release(job);
  } else if (job.request.operation == Operation::kRead) {
    std::memcpy(piece.job_data(), &piece.whole_page[piece.offset % kPageSize], piece.length);
    release(job);
  } else {
    store(piece);
  }
  advance();
}

// Counts one piece as finished. The last one ends the job.
void BlockDevice::release(Job& job) {
  if (--job.unfinished != 0) {
    return;
  }
  const Request request = std::move(job.request);
  const bool ok = job.ok;
  overlaps_.remove(request);
  pending_write_bytes_ -= payload_bytes(request);
  for (auto later = jobs_.erase(job.position); blocked_jobs_ != 0 && later != jobs_.end();
       ++later) {
    if (later->blockers == 0 || !conflict(request, later->request)) {
      continue;
    }
    if (--later->blockers == 0) {
      --blocked_jobs_;
      unblocked_.push_back(&*later);
    } else if (later->request.operation == Operation::kDiscard &&
               request.operation != Operation::kDiscard) {
      discard_early(*later, request);
    }
  }
  request.done(ok);
}

}  // namespace spillway::block
