#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "block/device.h"
#include "env/clock.h"
#include "sweep/slot_reader.h"

namespace spillway::sweep {

constexpr Duration kSweepPeriod = 5s;

// The disk of a swap area. It passes requests on, and now and then discards the pages whose slots
// the kernel has freed, since the kernel itself discards only whole free clusters of 2 MiB.
//
// A group's slots are read and its discards submitted with no request in between. The kernel takes
// a slot before it writes to it, so the write of a slot's next user always follows the discard.
//
// It takes 4 bytes for each group, and sets no timer while the disk is empty. Only the clock's
// thread may call. `inner` must complete no request once this has been destroyed.
class SweptDevice final : public block::Device {
 public:
  // Whether the store under `inner` has contents for a page.
  using Holds = std::function<bool(uint64_t page)>;
  // Told whether the kernel's tables could be read, but not of a failure that should soon pass.
  using Listener = std::function<void(bool works)>;

  SweptDevice(Clock& clock, block::Device& inner, Holds holds);

  // For the pages that were stored before this object was made.
  void note_held(uint64_t first_page, uint64_t pages);
  // Nothing is swept before this call. The area need not be on yet.
  void start(
      std::shared_ptr<SlotReader> reader, Duration period = kSweepPeriod,
      Listener listener = [](bool) {});
  // From now on it only passes requests on.
  void stop() { sweeping_ = false; }

  uint64_t size() const override { return inner_.size(); }
  void submit(block::Request request) override;

  uint64_t swept_pages() const { return swept_pages_; }

 private:
  // A request that `inner` has not completed.
  struct InFlight {
    uint64_t first_page = 0;
    uint64_t end_page = 0;  // Zero in an unused entry.
    bool is_write = false;
    std::function<void(bool ok)> done;
  };

  // What is known of a group. Any other value is a hash of its free slots when it was last swept.
  static constexpr uint32_t kEmpty = 0;
  static constexpr uint32_t kUnswept = 1;

  void complete(size_t index, bool ok);
  SlotSet slots_in_flight(uint64_t group, bool writes_only) const;

  void step();
  bool begin_pass();
  void end_pass(Duration rest);
  std::optional<SlotSet> read_free_slots(uint64_t group);
  void sweep_group(uint64_t group);
  void discard(uint64_t group, const SlotSet& slots);
  void report(const Error& error);

  Clock& clock_;
  block::Device& inner_;
  Holds holds_;
  std::shared_ptr<SlotReader> reader_;  // Null before start().
  Listener listener_;
  bool sweeping_ = false;
  Duration period_ = kSweepPeriod;
  std::unique_ptr<Timer> timer_;

  std::vector<InFlight> in_flight_;
  std::vector<size_t> unused_entries_;  // Of in_flight_.
  size_t own_discards_ = 0;             // In flight.

  std::vector<uint32_t> groups_;
  uint64_t groups_not_empty_ = 0;
  std::optional<uint64_t> next_group_;  // Set during a pass.
  // A pass is left out if the last one settled everything, and the kernel's count has not moved.
  bool needs_pass_ = false;
  uint64_t slots_in_use_ = 0;
  bool test_reader_on_next_write_ = false;

  uint64_t swept_pages_ = 0;
  bool pass_failed_ = false;
  std::optional<Instant> failing_since_;
  std::string last_reported_;
};

}  // namespace spillway::sweep
