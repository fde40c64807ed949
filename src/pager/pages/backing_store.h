#pragma once

#include <thread>

#include "os/event_loop.h"
#include "pager/pages/slots.h"
#include "pager/pages/writeback_buffers.h"

namespace spillway::pager {

// The volume as the pager's many threads use it: blocking calls on slots. It turns the volume's
// loop on a thread of its own. Thread-safe.
class BackingStore {
 public:
  // Reads slots for one thread, over its own connections to the donors.
  class Reader {
   public:
    explicit Reader(BackingStore& backing);

    // Fills `data` with the slots' contents, in order. Returns those that are lost. It runs
    // `meanwhile` before it waits for a donor's first reply.
    PageMask read(std::span<const Slot> slots, std::byte* data, Urgency urgency,
                  const Meanwhile& meanwhile = {});

   private:
    PageMask read_stored(std::span<const Slot> slots, std::byte* data, Urgency urgency,
                         const Meanwhile& meanwhile);

    BackingStore& backing_;
    std::unique_ptr<PageReader> shortcut_;
  };

  BackingStore(EventLoop& loop, PageStore& store);
  ~BackingStore();

  Slots& slots() { return slots_; }

  // `data` has a page for each of the slots, which are unread. They can be read from now on, so
  // both arguments must stay as they are until write() has returned.
  void begin_write(std::span<const Slot> slots, const std::byte* data);
  // Pages those out, and waits for the acknowledgement. With no room anywhere, that never comes.
  void write(std::span<const Slot> slots, const std::byte* data);
  // Whether a write is waiting for the volume.
  bool congested() const { return waiting_writes_ > 0; }

  // For stored slots: whether the volume could give all of them back at once.
  bool can_read(std::span<const Slot> slots) const {
    return slots.empty() || store_.can_read(slots);
  }

  void note_wait(Duration wait) { store_.note_wait(wait); }

  // Stops the loop and ends every wait: writes are dropped and reads lose their pages.
  void abandon();

 private:
  struct Write final : Completion {
    void complete(PageMask) override;

    BackingStore* backing = nullptr;
    std::vector<Slot> slots;
  };

  void turn_loop();
  std::unique_ptr<PageWriter> take_writer();
  void submit(PageWriter& writer, std::span<const Slot> slots);
  PageMask read_through_volume(std::span<const Slot> slots, std::byte* data, Urgency urgency);

  EventLoop& loop_;
  Slots slots_;
  WritebackBuffers writeback_;

  SpinMutex writers_mutex_;
  std::vector<std::unique_ptr<PageWriter>> idle_writers_;

  // It is held while the loop sends, which can take long, so neither a fault's usual path nor
  // sealing takes it.
  SpinMutex mutex_;  // Guards the loop, the store and everything below.
  std::condition_variable_any progress_;
  PageStore& store_;
  std::array<Write, 128> writes_;
  std::vector<Write*> idle_writes_;
  bool abandoned_ = false;
  std::atomic<int> waiting_writes_ = 0;

  std::thread thread_;
};

}  // namespace spillway::pager
