#include "sweep/swept_device.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/size.h"

namespace spillway::sweep {
namespace {

// A step ends, and requests have their turn, when it has reached one of these.
constexpr uint64_t kStepGroups = 16384;
constexpr uint64_t kStepReadings = 16;
constexpr uint64_t kStepDiscardedPages = 512;
// An error that is expected to pass is logged once every pass for so long has met one.
constexpr Duration kQuietFailing = 30s;
constexpr Duration kHopelessFailing = 2min;  // From then on the listener is told too.
constexpr Duration kRestWhileSearching = 250ms;

}  // namespace

SweptDevice::SweptDevice(Clock& clock, block::Device& inner, Holds holds)
    : clock_(clock),
      inner_(inner),
      holds_(std::move(holds)),
      timer_(clock.new_timer([this] { step(); })),
      groups_(round_up(inner.size(), kGroupSlots * kPageSize) / (kGroupSlots * kPageSize), kEmpty) {
}

void SweptDevice::note_held(uint64_t first_page, uint64_t pages) {
  for (uint64_t group = first_page / kGroupSlots; group * kGroupSlots < first_page + pages;
       ++group) {
    groups_not_empty_ += std::exchange(groups_.at(group), kUnswept) == kEmpty ? 1 : 0;
  }
  needs_pass_ = true;
  if (sweeping_ && !next_group_ && !timer_->is_set()) {
    timer_->set(clock_.now() + period_);
  }
}

void SweptDevice::start(std::shared_ptr<SlotReader> reader, Duration period, Listener listener) {
  CHECK(!reader_);
  reader_ = std::move(reader);
  listener_ = std::move(listener);
  sweeping_ = true;
  period_ = period;
  if (groups_not_empty_ != 0) {
    timer_->set(clock_.now());
  }
}

void SweptDevice::submit(block::Request request) {
  const uint64_t first_page = request.offset / kPageSize;
  const uint64_t end_page = round_up(request.offset + request.length, kPageSize) / kPageSize;
  const bool is_write = request.operation == block::Operation::kWrite && request.length != 0;
  if (unused_entries_.empty()) {
    unused_entries_.push_back(in_flight_.size());
    in_flight_.emplace_back();
  }
  const size_t index = unused_entries_.back();
  unused_entries_.pop_back();
  in_flight_[index] = {
      first_page, end_page, is_write,
      std::exchange(request.done, [this, index](bool ok) { complete(index, ok); })};
  if (is_write) {
    note_held(first_page, end_page - first_page);
    if (std::exchange(test_reader_on_next_write_, false)) {
      read_free_slots(first_page / kGroupSlots);
    }
  }
  inner_.submit(std::move(request));
}

void SweptDevice::complete(size_t index, bool ok) {
  unused_entries_.push_back(index);
  std::exchange(in_flight_[index], {}).done(ok);
}

SlotSet SweptDevice::slots_in_flight(uint64_t group, bool writes_only) const {
  const uint64_t first = group * kGroupSlots;
  SlotSet slots;
  for (const InFlight& request : in_flight_) {
    if (request.is_write || !writes_only) {
      const uint64_t end = std::min(request.end_page, first + kGroupSlots);
      for (uint64_t page = std::max(request.first_page, first); page < end; ++page) {
        slots.set(page - first);
      }
    }
  }
  return slots;
}

void SweptDevice::step() {
  if (!next_group_ && !begin_pass()) {
    return;
  }
  uint64_t& group = *next_group_;
  const uint64_t last_group = std::min<uint64_t>(groups_.size(), group + kStepGroups);
  const uint64_t most_swept = swept_pages_ + kStepDiscardedPages;
  for (uint64_t readings = 0;
       group < last_group && readings < kStepReadings && swept_pages_ < most_swept; ++group) {
    if (groups_[group] != kEmpty) {
      sweep_group(group);
      ++readings;
    }
  }
  if (own_discards_ != 0) {
    timer_->cancel();  // The last of them sets it.
  } else if (group == groups_.size()) {
    end_pass(period_);
  } else {
    timer_->set(clock_.now());
  }
}

bool SweptDevice::begin_pass() {
  const Result<uint64_t> in_use = reader_->slots_in_use();
  if (!in_use) {
    report(in_use.error());
    needs_pass_ = true;
    end_pass(in_use.error().code == EAGAIN ? std::min(period_, kRestWhileSearching) : period_);
    return false;
  }
  if (std::exchange(slots_in_use_, *in_use) == *in_use && !needs_pass_) {
    end_pass(period_);
    return false;
  }
  needs_pass_ = false;
  test_reader_on_next_write_ = true;
  next_group_ = 0;
  return true;
}

void SweptDevice::end_pass(Duration rest) {
  next_group_.reset();
  if (!std::exchange(pass_failed_, false)) {
    failing_since_.reset();
    listener_(true);
  }
  if (sweeping_ && groups_not_empty_ != 0) {
    timer_->set(clock_.now() + rest);
  } else {
    timer_->cancel();
  }
}

// The kernel keeps a slot for as long as it is being written. That holds whatever its tables look
// like, so it tests whether the reader understands them.
std::optional<SlotSet> SweptDevice::read_free_slots(uint64_t group) {
  if (!sweeping_) {
    return std::nullopt;
  }
  const Result<SlotSet> free = reader_->free_slots(group);
  if (!free) {
    report(free.error());
    return std::nullopt;
  }
  if ((*free & slots_in_flight(group, /*writes_only=*/true)).any()) {
    report(failure("the kernel is writing to a slot that its tables seem to call free"));
    stop();
    return std::nullopt;
  }
  return *free;
}

void SweptDevice::sweep_group(uint64_t group) {
  const std::optional<SlotSet> free = read_free_slots(group);
  if (!free) {
    needs_pass_ = true;
    return;
  }
  const uint32_t hash = std::max(static_cast<uint32_t>(std::hash<SlotSet>()(*free)), kUnswept + 1);
  if (std::exchange(groups_[group], hash) == hash) {
    return;
  }
  const uint64_t first = group * kGroupSlots;
  const uint64_t slots = std::min(kGroupSlots, size() / kPageSize - first);
  SlotSet held;
  for (uint64_t i = 0; i < slots; ++i) {
    held[i] = holds_(first + i);
  }
  const SlotSet busy = slots_in_flight(group, /*writes_only=*/false);
  const SlotSet dead = held & *free & ~busy;
  if (busy.any()) {
    groups_[group] = kUnswept;
    needs_pass_ = true;
  } else if (dead == held) {
    groups_[group] = kEmpty;
    --groups_not_empty_;
  }
  discard(group, dead);
}

void SweptDevice::discard(uint64_t group, const SlotSet& slots) {
  swept_pages_ += slots.count();
  const auto done = [this](bool /*ok*/) {
    if (--own_discards_ == 0 && !timer_->is_set()) {
      timer_->set(clock_.now());
    }
  };
  for (uint64_t first = 0, end = 0; first < kGroupSlots; first = ++end) {
    while (end < kGroupSlots && slots[end]) {
      ++end;
    }
    if (end != first) {
      ++own_discards_;
      inner_.submit({.operation = block::Operation::kDiscard,
                     .offset = (group * kGroupSlots + first) * kPageSize,
                     .length = (end - first) * kPageSize,
                     .data = nullptr,
                     .done = done,
                     .client = this});
    }
  }
}

void SweptDevice::report(const Error& error) {
  pass_failed_ = true;
  failing_since_ = failing_since_.value_or(clock_.now());
  const Duration failing_for = clock_.now() - *failing_since_;
  const bool should_pass = error.code == EAGAIN || error.code == ENODEV;  // Off, for a renewal.
  if (!should_pass || failing_for >= kHopelessFailing) {
    listener_(false);
  }
  const bool lasts = error.code != EAGAIN || failing_for >= kQuietFailing;
  if (lasts && std::exchange(last_reported_, error.message) != error.message) {
    spdlog::warn("cannot sweep, so dead pages may stay on donors: {}", error.message);
  }
}

}  // namespace spillway::sweep
