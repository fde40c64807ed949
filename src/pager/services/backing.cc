#include "pager/services/backing.h"

#include "base/bits.h"
#include "base/size.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

// After this a read is left to the volume, which can hedge it and knows which donors are down.
constexpr Duration kShortcutPatience = 10ms;
constexpr size_t kGarbageAtOnce = 1024;

}  // namespace

Backing::Backing(EventLoop& loop, PageStore& store)
    : loop_(loop), slots_([&loop] { loop.wake(); }), store_(store) {
  for (Write& write : writes_) {
    write.backing = this;
    idle_writes_.push_back(&write);
  }
  thread_ = start_thread("volume", [this] { turn_loop(); });
}

Backing::~Backing() {
  abandon();
}

void Backing::abandon() {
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

void Backing::turn_loop() {
  for (std::unique_lock lock(mutex_); !abandoned_; lock.lock()) {
    const std::vector<Slot> garbage = slots_.take_garbage(kGarbageAtOnce);
    for (const Slot slot : garbage) {
      store_.discard(slot);
    }
    slots_.recycle(garbage);
    loop_.turn(0s);
    const Duration limit = loop_.prepare_to_wait(garbage.size() < kGarbageAtOnce ? 1s : 0s);
    lock.unlock();
    loop_.wait(limit);
  }
}

void Backing::Write::complete(PageMask) {
  backing->slots_.written(slots);
  backing->idle_writes_.push_back(this);
  backing->progress_.notify_all();
}

void Backing::allocate(std::span<Slot> slots, const std::byte* data) {
  slots_.allocate(slots);
  outgoing_.add(slots, data);
}

void Backing::write(std::span<const Slot> slots, const std::byte* data) {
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
  slots_.wait_until_written(slots);
  --waiting_writes_;
  outgoing_.remove(slots);
}

std::unique_ptr<PageWriter> Backing::take_writer() {
  const std::lock_guard lock(writers_mutex_);
  if (idle_writers_.empty()) {
    return store_.new_writer();
  }
  std::unique_ptr<PageWriter> writer = std::move(idle_writers_.back());
  idle_writers_.pop_back();
  return writer;
}

void Backing::submit(PageWriter& writer, std::span<const Slot> slots) {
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

PageMask Backing::read_through_volume(std::span<const Slot> slots, std::byte* data,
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

Backing::Reader::Reader(Backing& backing)
    : backing_(backing), shortcut_(backing.store_.new_reader()) {}

PageMask Backing::Reader::read(std::span<const Slot> slots, std::byte* data, Urgency urgency,
                               const Meanwhile& meanwhile) {
  if (!backing_.slots_.are_written(slots)) {
    if (backing_.outgoing_.copy(slots, data)) {
      return 0;
    }
    if (meanwhile) {
      meanwhile();
    }
    // Waiting for the page-out could be for ever: its evictor may first need the helper, and the
    // helper these pages. Any one slot is either written or still in a buffer.
    if (const size_t half = slots.size() / 2; half > 0) {
      const PageMask first = read(slots.first(half), data, urgency);
      const PageMask second = read(slots.subspan(half), data + half * kPageSize, urgency);
      return (first & low_bits(half)) | second << half;
    }
    if (!backing_.slots_.wait_until_written(slots)) {
      return ~PageMask{0};
    }
  }
  std::array<Ticket, kMaxBatchPages> tickets;
  if (backing_.store_.locate(slots, urgency, tickets.data()) &&
      shortcut_->fetch(std::span(tickets).first(slots.size()), data, urgency, kShortcutPatience,
                       meanwhile) == 0) {
    return 0;
  }
  return backing_.read_through_volume(slots, data, urgency);
}

}  // namespace spillway::pager
