#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory_resource>
#include <vector>

#include "block/device.h"
#include "block/overlap_filter.h"
#include "block/write_pacer.h"
#include "env/clock.h"
#include "volume/page_store.h"

namespace spillway::block {

// A disk of bytes made from a store of pages. It must outlive every batch that it has given to the
// store.
class BlockDevice final : public Device {
 public:
  // What a request gets that needs the contents of a page that was never written, or was discarded.
  enum class Unwritten : uint8_t {
    kZeros,
    kError,  // For swap, where such a read means that a page has gone missing.
  };

  static constexpr uint64_t kMaxSize = uint64_t{1} << 43;

  // `size` is at most kMaxSize.
  BlockDevice(Clock& clock, PageStore& store, uint64_t size, Unwritten unwritten);

  uint64_t size() const override { return size_; }
  // A write without data stores zeros. A discard that has to wait for some of its pages frees the
  // others at once, since what it waits for may be a write that needs the room.
  void submit(Request request) override;

  // Whether writes are waiting because there is no room for them anywhere.
  bool lacks_room() const { return store_.lacks_room(); }
  // The data of all writes that have not ended.
  uint64_t pending_write_bytes() const { return pending_write_bytes_; }

  // When the oldest request that has not ended came; Instant::max() if there is none.
  Instant oldest_arrival() const { return jobs_.empty() ? Instant::max() : jobs_.front().arrival; }

  // These end a client's requests soon, however long they would have waited. Each may fail, and a
  // write may have been carried out in part. No `done` may call them.
  void abandon_reads(const void* client);
  void abandon_all(const void* client);
  // The same for the writes of every client.
  void abandon_writes();
  // Whether another client's request is waiting for one of this client's.
  bool holds_others_up(const void* client) const;

 private:
  struct Job;

  // One batch of a job: a run of whole pages, or a part of one page.
  struct Piece final : Completion {
    Piece(BlockDevice& owner, Job& parent, uint64_t start, uint64_t bytes);
    void complete(PageMask lost) override { device.on_completion(*this, lost); }
    std::byte* job_data() const;
    // Moves the pages that were fetched apart, and fills the holes between them with zeros.
    void open_holes() const;
    std::byte* pages_data() { return whole_page.empty() ? job_data() : whole_page.data(); }

    BlockDevice& device;
    Job& job;
    uint64_t offset;
    uint64_t length;
    std::vector<std::byte> whole_page;  // Only for a part of a page.
    Instant created = monotonic_now();
    PageMask holes = 0;  // Of a read: the pages that hold nothing, and so are not asked for.
    bool storing = false;
  };

  struct Job {
    Request request;
    Instant arrival;
    std::pmr::list<Job>::iterator position;
    size_t blockers = 0;  // Earlier jobs that it conflicts with.
    size_t unfinished = 0;
    bool ok = true;
    bool abandoned = false;
    std::pmr::list<Piece> pieces;
  };

  static bool conflict(const Request& a, const Request& b);
  bool holds(uint64_t offset) const;

  void abandon_if(const std::function<bool(const Request&)>& is_chosen);
  void abandon(Job& job);
  void discard_early(const Job& discard, const Request& within);
  void advance();
  void store_slice();
  void start(Job& job);
  uint64_t start_part_of_page(Job& job, uint64_t offset, uint64_t left);
  uint64_t start_whole_pages(Job& job, uint64_t offset, uint64_t left);
  Piece& add_piece(Job& job, uint64_t offset, uint64_t length);
  void store(Piece& piece);
  bool try_submit(Piece& piece);
  void on_completion(Piece& piece, PageMask lost);
  void release(Job& job);

  Clock& clock_;
  PageStore& store_;
  uint64_t size_;
  Unwritten unwritten_;
  uint64_t pending_write_bytes_ = 0;
  // Memory is used again, so that a request of whole pages allocates none.
  std::pmr::unsynchronized_pool_resource memory_;

  std::pmr::list<Job> jobs_{&memory_};  // In the order submitted.
  OverlapFilter overlaps_;
  size_t blocked_jobs_ = 0;
  std::pmr::deque<Job*> unblocked_{&memory_};
  // Apart, so that reads go on while writes wait for room.
  std::pmr::deque<Piece*> to_fetch_{&memory_};
  std::pmr::deque<Piece*> to_store_{&memory_};
  uint64_t bytes_to_store_ = 0;
  WritePacer pacer_;
  std::unique_ptr<Timer> next_slice_;
};

}  // namespace spillway::block
