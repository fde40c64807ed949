#include "volume/direct_reader.h"

#include <algorithm>
#include <thread>

#include "base/bits.h"
#include "os/direct_io.h"
#include "volume/reader_line.h"

namespace spillway {
namespace {

using Run = ReaderLine::Run;

constexpr size_t kMaxLines = 64;
// For scattered pages on the disk. A pager has some twenty readers, and little memory of its own.
constexpr size_t kScratchSize = 128 * kKiB;

// Long enough for a donor that was asleep. If polling keeps failing, the donor may be waiting for
// this very processor, so more and more fetches go straight to sleep.
constexpr Duration kPollTime = 120us;
constexpr Duration kYieldAfter = 15us;
constexpr unsigned kMissesToBackOff = 6;
constexpr unsigned kMaxMisses = 12;
constexpr Duration kShortestSleep = 100us;

class DirectReader final : public PageReader {
 public:
  DirectReader(const ReaderKeys& keys, LinkModel* link_model)
      : keys_(keys), link_model_(link_model), sealer_(keys.seal_key, kPageSize) {}

  PageMask fetch(std::span<const Ticket> tickets, std::byte* data, Urgency urgency,
                 Duration patience, const Meanwhile& meanwhile) override {
    CHECK(tickets.size() <= kMaxBatchPages);
    missing_ = low_bits(tickets.size());
    for (size_t i = 0; i < tickets.size(); ++i) {
      pages_[i] = Whereabouts::from(tickets[i]);
    }
    uint16_t flags = 0;
    if (urgency == Urgency::kDemand) {
      flags = keys_.demands.begin() ? kFlagDemand | kFlagThreaded : kFlagDemand;
    }
    ask(tickets.size(), data, flags, monotonic_now());
    if (meanwhile) {
      meanwhile();
    }
    read_from_disk();
    const Instant start = monotonic_now();
    const bool polls = urgency == Urgency::kDemand && !asked_.empty() && may_poll();
    const Instant heard_at = await(start, polls ? kPollTime : 0s, patience);
    if (urgency == Urgency::kDemand) {
      keys_.demands.end();
    }
    if (polls) {
      note_poll(heard_at - start < kPollTime);
    }
    for (ReaderLine* line : asked_) {
      line->abandon();
    }
    keys_.pages_fetched += missing_ == 0 ? tickets.size() : 0;
    return missing_;
  }

 private:
  void ask(size_t count, std::byte* data, uint16_t flags, Instant now) {
    asked_.clear();
    run_count_ = 0;
    for (size_t first = 0, end = 0; first < count; first = end) {
      const Whereabouts& page = pages_[first];
      Run& run = runs_[run_count_];
      run.extents.clear();
      for (; end < count && pages_[end].slab == page.slab; ++end) {
        append_extent(run.extents, {pages_[end].offset, kPageSize});
      }
      const Address* donor = std::get_if<Address>(&page.source);
      ReaderLine* line = donor != nullptr ? usable_line_to(*donor, now) : nullptr;
      if (line != nullptr || donor == nullptr) {
        run.slab = page.slab;
        run.space = {data + first * kPageSize, (end - first) * kPageSize};
        run.flags = flags;
        run.state = Run::State::kAwaited;
        first_pages_[run_count_++] = first;
      }
      if (line != nullptr) {
        line->ask(run);
      }
    }
    for (ReaderLine* line : asked_) {
      line->flush();
    }
  }

  void read_from_disk() {
    for (size_t r = 0; r < run_count_; ++r) {
      if (const auto* slab = std::get_if<FilePlace>(&pages_[first_pages_[r]].source)) {
        Run& run = runs_[r];
        const Status read = read_extents(*slab, run.extents, run.space, scratch_.bytes());
        run.state = read ? Run::State::kArrived : Run::State::kOver;
        run.due = {};
      }
    }
  }

  ReaderLine* usable_line_to(const Address& donor, Instant now) {
    if (const auto line = std::ranges::find(asked_, donor, &ReaderLine::address);
        line != asked_.end()) {
      return *line;
    }
    auto line = std::ranges::find(lines_, donor, &ReaderLine::address);
    if (line == lines_.end()) {
      // A fetch uses at most kMaxLines, so the one used longest ago is not one of them.
      line = lines_.size() < kMaxLines
                 ? lines_.emplace(lines_.end())
                 : std::ranges::min_element(lines_, {}, &ReaderLine::last_used);
      *line = std::make_unique<ReaderLine>(donor, keys_, link_model_);
    }
    return (*line)->is_usable(now) ? asked_.emplace_back(line->get()) : nullptr;
  }

  // Returns when it last looked for a reply.
  Instant await(Instant start, Duration poll_time, Duration patience) {
    const Instant deadline = start + patience;
    Instant heard_at = start;
    while (true) {
      const Instant now = monotonic_now();
      const Instant next_due = unseal_due(now);
      const auto awaited = std::ranges::find_if(asked_, &ReaderLine::is_awaited);
      const bool all_in = awaited == asked_.end();
      if (all_in ? next_due == Instant::max() : now >= deadline) {
        return heard_at;
      }
      const Duration idle = std::min(all_in ? next_due : deadline, next_due) - now;
      if (all_in && idle > kShortestSleep) {
        std::this_thread::sleep_for(idle - kShortestSleep);
      } else if (!all_in && now - start >= poll_time &&
                 (next_due == Instant::max() || idle > kShortestSleep)) {
        (*awaited)->wait(idle);
      } else if (!all_in && now - start >= kYieldAfter) {
        std::this_thread::yield();
      }
      for (ReaderLine* line : asked_) {
        if (line->is_awaited()) {
          heard_at = monotonic_now();
          line->poll();
        }
      }
    }
  }

  // Returns when the next run that has arrived is due.
  Instant unseal_due(Instant now) {
    Instant next = Instant::max();
    for (size_t r = 0; r < run_count_; ++r) {
      Run& run = runs_[r];
      if (run.state == Run::State::kArrived && run.due > now) {
        next = std::min(next, run.due);
      } else if (run.state == Run::State::kArrived) {
        run.state = Run::State::kOver;
        for (size_t at = 0, i = first_pages_[r]; at < run.space.size(); at += kPageSize, ++i) {
          std::byte* const page = &run.space[at];
          missing_ &= sealer_.unseal(pages_[i].page, pages_[i].seal, page, page) ? ~bit(i) : ~0ULL;
        }
      }
    }
    return next;
  }

  bool may_poll() {
    if (fetches_to_sleep_ == 0) {
      return true;
    }
    --fetches_to_sleep_;
    return false;
  }

  void note_poll(bool succeeded) {
    misses_ = succeeded ? misses_ - std::min(misses_, 1U) : std::min(misses_ + 2, kMaxMisses);
    fetches_to_sleep_ = misses_ < kMissesToBackOff ? 0 : bit(misses_ - kMissesToBackOff);
  }

  const ReaderKeys& keys_;
  LinkModel* link_model_;
  Sealer sealer_;
  std::vector<std::unique_ptr<ReaderLine>> lines_;
  Buffer scratch_{kScratchSize};
  unsigned misses_ = 0;
  uint64_t fetches_to_sleep_ = 0;

  // Of the fetch at hand.
  std::array<Whereabouts, kMaxBatchPages> pages_;
  std::array<Run, kMaxBatchPages> runs_;
  std::array<size_t, kMaxBatchPages> first_pages_;
  size_t run_count_ = 0;
  std::vector<ReaderLine*> asked_;
  PageMask missing_ = 0;
};

}  // namespace

std::unique_ptr<PageReader> new_direct_reader(const ReaderKeys& keys, LinkModel* link_model) {
  return std::make_unique<DirectReader>(keys, link_model);
}

}  // namespace spillway
