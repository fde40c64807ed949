#include "pager/pages/backing_store.h"

#include <cstring>

#include "base/bits.h"
#include "base/size.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

// After this a read is left to the volume, which can hedge it and knows which donors are down.
constexpr Duration kShortcutPatience = 10ms;
constexpr Duration kShortageAfter = 100ms;
constexpr size_t kGarbageAtOnce = 1024;

}  // namespace

BackingStore::BackingStore(EventLoop& loop, PageStore& store)
    : loop_(loop), slots_([&loop] { loop.wake(); }), store_(store) {
  for (Write& write : writes_) {
    write.backing = this;
    idle_writes_.push_back(&write);
  }
  thread_ = start_thread("volume", [this] { turn_loop(); });
}

BackingStore::~BackingStore() {
  abandon();
}

void BackingStore::abandon() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(abandoned_, true)) {
      return;
    }
  }
  slots_.abandon();
  progress_.notify_all();
  loop_.wake();
  thread_.join();
}

void BackingStore::turn_loop() {
  run_promptly(0);
  Instant full_since = Instant::max();
  for (std::unique_lock lock(mutex_); !abandoned_; lock.lock()) {
    const std::vector<Slot> garbage = slots_.take_garbage(kGarbageAtOnce);
    for (const Slot slot : garbage) {
      store_.discard(slot);
    }
    slots_.recycle(garbage);
    loop_.turn(0s);
    const bool lacks_room = store_.lacks_room();
    const Instant now = monotonic_now();
    full_since = lacks_room ? std::min(full_since, now) : Instant::max();
    if (lacks_room && now - full_since >= kShortageAfter) {
      slots_.note_shortage();
    }
    const Duration rest = lacks_room ? kShortageAfter : 1s;
    const Duration limit = loop_.prepare_to_wait(garbage.size() < kGarbageAtOnce ? rest : 0s);
    lock.unlock();
    loop_.wait(limit);
  }
}

void BackingStore::Write::complete(PageMask) {
  backing->slots_.advance(slots, Slots::State::kStored);
  backing->idle_writes_.push_back(this);
  backing->progress_.notify_all();
}

void BackingStore::begin_write(std::span<const Slot> slots, const std::byte* data) {
  if (!slots.empty()) {
    writeback_.add(slots, data);
    slots_.advance(slots, Slots::State::kBuffered);
  }
}

void BackingStore::write(std::span<const Slot> slots, const std::byte* data) {
  if (slots.empty()) {
    return;
  }
  std::unique_ptr<PageWriter> writer = take_writer();
  for (size_t done = 0; done < slots.size(); done += kMaxBatchPages) {
    const auto batch = slots.subspan(done, std::min(kMaxBatchPages, slots.size() - done));
    writer->prepare(batch, data + done * kPageSize);
    submit(*writer, batch);
  }
  {
    const std::lock_guard lock(writers_mutex_);
    idle_writers_.push_back(std::move(writer));
  }
  ++waiting_writes_;
  slots_.wait_while(slots, Slots::State::kBuffered);
  --waiting_writes_;
  writeback_.remove(slots);
}

std::unique_ptr<PageWriter> BackingStore::take_writer() {
  const std::lock_guard lock(writers_mutex_);
  if (idle_writers_.empty()) {
    return store_.new_writer();
  }
  std::unique_ptr<PageWriter> writer = std::move(idle_writers_.back());
  idle_writers_.pop_back();
  return writer;
}

void BackingStore::submit(PageWriter& writer, std::span<const Slot> slots) {
  std::unique_lock lock(mutex_);
  bool waited = false;
  while (!abandoned_) {
    if (!idle_writes_.empty() && writer.submit(*idle_writes_.back())) {
      idle_writes_.back()->slots.assign(slots.begin(), slots.end());
      idle_writes_.pop_back();
      break;
    }
    waiting_writes_ += std::exchange(waited, true) ? 0 : 1;
    progress_.wait(lock);
  }
  waiting_writes_ -= waited ? 1 : 0;
}

PageMask BackingStore::read_through_volume(std::span<const Slot> slots, std::byte* data,
                                           Urgency urgency) {
  struct Read final : Completion {
    explicit Read(std::condition_variable_any& signal) : done(signal) {}
    void complete(PageMask pages) override {
      lost = pages;
      done.notify_all();
    }

    std::condition_variable_any& done;
    std::optional<PageMask> lost;
  } read(progress_);

  std::unique_lock lock(mutex_);
  progress_.wait(lock, [&] { return abandoned_ || store_.page_in(slots, data, urgency, read); });
  progress_.wait(lock, [&] { return abandoned_ || read.lost; });
  return read.lost.value_or(~PageMask{0});
}

BackingStore::Reader::Reader(BackingStore& backing)
    : backing_(backing), shortcut_(backing.store_.new_reader()) {}

PageMask BackingStore::Reader::read(std::span<const Slot> slots, std::byte* data, Urgency urgency,
                                    const Meanwhile& meanwhile) {
  Slots& table = backing_.slots_;
  if (!table.wait_while(slots, Slots::State::kUnread)) {
    return ~PageMask{0};
  }
  // Waiting for a page-out could be for ever, so a page that is still in a buffer comes from there.
  const auto fill_locally = [&](Slot slot, std::byte* page) {
    if (slot == kNoSlot) {
      std::memset(page, 0, kPageSize);
      return true;
    }
    return table.state_of(slot) == Slots::State::kBuffered && backing_.writeback_.copy(slot, page);
  };
  std::array<Slot, kMaxBatchPages> originals;
  PageMask lost = 0;
  for (size_t first = 0, end = 0; first < slots.size(); first = ++end) {
    for (; end < slots.size(); ++end) {
      originals[end] = table.original_of(slots[end]);
      if (fill_locally(originals[end], data + end * kPageSize)) {
        break;
      }
    }
    if (const auto stored = std::span(originals).subspan(first, end - first); !stored.empty()) {
      const PageMask missed = read_stored(stored, data + first * kPageSize, urgency, meanwhile);
      lost |= (missed & low_bits(stored.size())) << first;
    }
  }
  return lost;
}

PageMask BackingStore::Reader::read_stored(std::span<const Slot> slots, std::byte* data,
                                           Urgency urgency, const Meanwhile& meanwhile) {
  std::array<Ticket, kMaxBatchPages> tickets;
  if (backing_.store_.locate(slots, urgency, tickets.data()) &&
      shortcut_->fetch(std::span(tickets).first(slots.size()), data, urgency, kShortcutPatience,
                       meanwhile) == 0) {
    return 0;
  }
  return backing_.read_through_volume(slots, data, urgency);
}

}  // namespace spillway::pager
