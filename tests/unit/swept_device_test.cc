#include "sweep/swept_device.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "base/size.h"

namespace spillway::sweep {
namespace {

using block::Operation;

// A clock with one timer, which fires only when the test says.
class SteppedClock final : public Clock {
 public:
  Instant now() const override { return now_; }
  std::unique_ptr<Timer> new_timer(std::function<void()> action) override {
    action_ = std::move(action);
    return std::make_unique<OnlyTimer>(when_);
  }

  bool is_set() const { return when_ != Instant::max(); }
  void fire() {
    if (is_set()) {
      now_ = std::max(now_, std::exchange(when_, Instant::max()));
      action_();
    }
  }
  void run_for(Duration time) {
    const Instant end = now_ + time;
    while (when_ <= end) {
      fire();
    }
    now_ = end;
  }

 private:
  struct OnlyTimer final : Timer {
    explicit OnlyTimer(Instant& when) : time(when) {}
    void set(Instant when) override { time = when; }
    void cancel() override { time = Instant::max(); }
    Instant when() const override { return time; }
    Instant& time;
  };

  Instant now_{1h};
  Instant when_ = Instant::max();
  std::function<void()> action_;
};

// Carries requests out in order: at once, or if `slow` only when the test says.
struct SlotDisk final : block::Device {
  uint64_t size() const override { return 256 * kGiB - kPageSize; }
  void submit(block::Request request) override {
    queue.push_back(std::move(request));
    if (!slow) {
      finish_all();
    }
  }

  void finish_one() {
    const block::Request request = std::move(queue.front());
    queue.pop_front();
    EXPECT_LE(request.offset + request.length, size());
    for (uint64_t at = request.offset; at < request.offset + request.length; at += kPageSize) {
      if (request.operation == Operation::kWrite) {
        held.insert(at / kPageSize);
      } else if (request.operation == Operation::kDiscard) {
        held.erase(at / kPageSize);
      }
    }
    request.done(request.operation != Operation::kRead ||
                 held.contains(request.offset / kPageSize));
  }
  void finish_all() {
    while (!queue.empty()) {
      finish_one();
    }
  }

  bool slow = false;
  std::deque<block::Request> queue;
  std::set<uint64_t> held;
};

struct FakeSlots final : SlotReader {
  Result<uint64_t> slots_in_use() override {
    TRY(area);
    return used.size();
  }
  Result<SlotSet> free_slots(uint64_t group) override {
    ++readings;
    TRY(area);
    TRY(groups);
    SlotSet free = ~SlotSet();
    std::for_each(used.lower_bound(group * kGroupSlots),
                  used.lower_bound((group + 1) * kGroupSlots),
                  [&](uint64_t slot) { free.reset(slot % kGroupSlots); });
    return free;
  }

  std::set<uint64_t> used;
  Status area;
  Status groups;
  size_t readings = 0;
};

class SweptDeviceTest : public testing::Test {
 protected:
  using Slots = std::set<uint64_t>;

  SweptDeviceTest() { device.start(kernel); }

  void submit(
      Operation operation, uint64_t first, uint64_t pages = 1,
      std::function<void(bool)> done = [](bool) {}) {
    device.submit({operation, first * kPageSize, pages * kPageSize, nullptr, std::move(done)});
  }
  void swap_out(uint64_t first, uint64_t pages = 1) {
    for (uint64_t slot = first; slot < first + pages; ++slot) {
      kernel->used.insert(slot);
    }
    submit(Operation::kWrite, first, pages);
  }
  void wait_for_sweep() { clock.run_for(kSweepPeriod); }

  SteppedClock clock;
  SlotDisk disk;
  SweptDevice device{clock, disk, [this](uint64_t page) { return disk.held.contains(page); }};
  std::shared_ptr<FakeSlots> kernel = std::make_shared<FakeSlots>();
};

TEST_F(SweptDeviceTest, DropsTheFreedSlotsAndNoOthers) {
  const uint64_t last = disk.size() / kPageSize - 1;
  swap_out(500, 600);
  swap_out(last - 1, 2);
  kernel->used = {501, 511, 1024, last - 1};
  wait_for_sweep();
  EXPECT_EQ(disk.held, kernel->used);
  EXPECT_EQ(device.swept_pages(), 598);
}

TEST_F(SweptDeviceTest, AFailedReadingDropsNothingAndIsRepeated) {
  for (Status* failing : {&kernel->area, &kernel->groups}) {
    swap_out(1, 2);
    wait_for_sweep();
    kernel->used = {1};
    *failing = failure("planted");
    clock.run_for(1min);
    EXPECT_EQ(disk.held, (Slots{1, 2}));
    *failing = {};
    wait_for_sweep();
    EXPECT_EQ(disk.held, Slots{1});
  }
}

TEST_F(SweptDeviceTest, ASlotInFlightWaitsForALaterSweep) {
  swap_out(1, 2);
  kernel->used.clear();
  disk.slow = true;
  submit(Operation::kRead, 1);
  wait_for_sweep();
  disk.finish_all();
  EXPECT_EQ(disk.held, Slots{1});
  disk.slow = false;
  wait_for_sweep();
  EXPECT_EQ(disk.held, Slots{});
}

TEST_F(SweptDeviceTest, AGroupIsNotForgottenWhileItsFirstWriteWaits) {
  disk.slow = true;
  swap_out(1);
  wait_for_sweep();
  disk.slow = false;
  disk.finish_all();
  kernel->used.clear();
  wait_for_sweep();
  EXPECT_EQ(disk.held, Slots{});
}

TEST_F(SweptDeviceTest, AReaderThatCallsASlotFreeDuringItsWriteIsNeverBelievedAgain) {
  swap_out(1, 2);
  wait_for_sweep();
  submit(Operation::kWrite, 9000);
  kernel->used.clear();
  clock.run_for(1min);
  EXPECT_EQ(disk.held, (Slots{1, 2, 9000}));
  EXPECT_FALSE(clock.is_set());
}

TEST_F(SweptDeviceTest, SweepsWhatAnEarlierProcessStored) {
  disk.held = {5, 6, 1'000'000};
  kernel->used = {6};
  for (const uint64_t page : disk.held) {
    device.note_held(page, 1);
  }
  wait_for_sweep();
  EXPECT_EQ(disk.held, Slots{6});
}

TEST_F(SweptDeviceTest, AnIdleAreaIsNotReadAndAnEmptyOneHasNoTimer) {
  EXPECT_FALSE(clock.is_set());
  swap_out(1, 2);
  clock.run_for(1h);
  EXPECT_EQ(kernel->readings, 1);
  kernel->used = {0};  // The header, which the store never holds.
  wait_for_sweep();
  EXPECT_FALSE(clock.is_set());
}

TEST_F(SweptDeviceTest, AStepIsSmallAndWaitsForItsDiscards) {
  swap_out(0, 100 * kGroupSlots);
  clock.fire();
  EXPECT_EQ(kernel->readings, 16);
  kernel->used.clear();
  disk.slow = true;
  clock.run_for(1min);
  EXPECT_EQ(device.swept_pages(), kGroupSlots);
  disk.slow = false;
  disk.finish_all();
  wait_for_sweep();
  EXPECT_EQ(disk.held, Slots{});
}

// Slots are taken, written, read and freed between the steps of sweeps and the disk's answers.
TEST_F(SweptDeviceTest, NoOrderOfEventsLosesAPageInUseOrKeepsAFreedOne) {
  std::mt19937 random(1);
  Slots busy;
  disk.slow = true;
  for (int event = 0; event < 30'000; ++event) {
    const uint64_t slot = random() % 40 * kGroupSlots + random() % 3;
    const auto done = [&busy, slot](bool ok) {
      EXPECT_TRUE(ok) << "slot " << slot;
      busy.erase(slot);
    };
    if (const unsigned choice = random() % 16; choice == 0) {
      clock.fire();
    } else if (choice < 8 && !disk.queue.empty()) {
      disk.finish_one();
    } else if (busy.contains(slot)) {
      continue;
    } else if (choice < 11) {
      kernel->used.erase(slot);
    } else {
      busy.insert(slot);
      submit(kernel->used.insert(slot).second ? Operation::kWrite : Operation::kRead, slot, 1,
             done);
    }
  }
  EXPECT_GT(device.swept_pages(), 1000);
  disk.slow = false;
  disk.finish_all();
  clock.run_for(2 * kSweepPeriod);
  EXPECT_EQ(disk.held, kernel->used);
}

TEST_F(SweptDeviceTest, AnAreaThatIsStillBeingLookedForDoesNotCountAsUnswept) {
  SteppedClock own_clock;
  SweptDevice revived(own_clock, disk, [](uint64_t) { return true; });
  revived.note_held(1, 1);
  kernel->area = Error{EAGAIN, "still searching"};
  bool has_failed = false;
  revived.start(kernel, kSweepPeriod, [&](bool works) { has_failed |= !works; });
  own_clock.run_for(1min);
  EXPECT_FALSE(has_failed);
  own_clock.run_for(2min);
  EXPECT_TRUE(has_failed);
}

}  // namespace
}  // namespace spillway::sweep
