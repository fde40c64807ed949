#include "pager/limit/churn_exemptions.h"

#include <spdlog/spdlog.h>

#include <map>

namespace spillway::pager {
namespace {

// A mapping churns if this much of it, and this many times its size, is discarded within kCount.
constexpr uint64_t kLeastDiscarded = 16 * kMiB;
constexpr uint64_t kLeastTurnovers = 8;
constexpr Duration kCount = 1s;

// An unregistered mapping raises no events, so it is registered again after this to see whether it
// still churns.
constexpr Duration kExemptFor = 4s;
constexpr Duration kReviewEvery = 20ms;
constexpr Duration kQuietPatience = 5ms;

// The kernel does not refuse UFFDIO_UNREGISTER during a change of layout, as it does a copy. So the
// process must be stopped, or the range might by now be a mapping that has moved here with its
// pages out.
bool unregister_mapping(PagedSpace& space, Range mapping) {
  space.reader().settle_layout();
  const auto present = space.process().injected()->view.mapping_from(mapping.start);
  if (!present || present->range != mapping || space.map().has_pages_out(mapping) ||
      space.process().uffd().state_of(mapping) != Userfaultfd::State::kRegistered ||
      !space.process().uffd().unregister_range(mapping)) {
    return false;
  }
  space.map().forget(mapping);
  return true;
}

}  // namespace

void ChurnExemptions::review(PagedSpace& space, int64_t budget, Instant now) {
  if (now < review_due_) {
    return;
  }
  review_due_ = now + kReviewEvery;
  std::erase_if(exemptions_, [&](const Exemption& exemption) { return exemption.until < now; });
  const std::vector<Range> churning = find_churning(space, budget);
  if (!churning.empty() || now - counting_since_ > kCount) {
    const std::lock_guard lock(space.layout_lock());
    space.layout().discards().clear();
    counting_since_ = now;
  }
  if (churning.empty()) {
    return;
  }
  const Tracer::PtraceStop stop = space.process().stop_threads();
  if (!stop.wait_until_quiet(kQuietPatience)) {
    review_due_ = now + kCount;
    return;
  }
  const std::lock_guard lock(space.layout_lock());
  for (const Range mapping : churning) {
    if (unregister_mapping(space, mapping)) {
      spdlog::debug("{:#x}-{:#x} of process {} churns, and is left to the kernel", mapping.start,
                    mapping.end, space.process().pid());
      exempt(mapping, now + kExemptFor);
    }
  }
}

std::vector<Range> ChurnExemptions::find_churning(PagedSpace& space, int64_t budget) const {
  const auto injected = space.process().injected();
  std::shared_lock lock(space.layout_lock());
  const std::vector<Discards::Place> places = space.layout().discards().places();
  lock.unlock();
  uint64_t total = 0;
  for (const Discards::Place place : places) {
    total += place.bytes;
  }
  if (total < kLeastDiscarded) {
    return {};
  }
  std::map<uintptr_t, uint64_t> discarded;  // By the mapping's start.
  std::vector<Range> churning;
  for (const Discards::Place place : places) {
    const auto mapping = injected->view.mapping_from(place.address);
    if (!mapping || !mapping->range.contains(place.address) ||
        !space.process().pageable(*mapping, *injected) ||
        std::cmp_less(budget, mapping->range.bytes())) {
      continue;
    }
    const Range range = mapping->range;
    const uint64_t enough = std::max(kLeastDiscarded, kLeastTurnovers * range.bytes());
    uint64_t& bytes = discarded[range.start];
    if (std::exchange(bytes, bytes + place.bytes) >= enough || bytes < enough) {
      continue;
    }
    if (const std::lock_guard again(space.layout_lock()); !space.map().has_pages_out(range)) {
      churning.push_back(range);
      budget -= static_cast<int64_t>(range.bytes());
    }
  }
  return churning;
}

void ChurnExemptions::exempt(Range mapping, Instant until) {
  std::erase_if(exemptions_, [&](const Exemption& other) {
    const bool touches = other.range.start <= mapping.end && mapping.start <= other.range.end;
    if (touches) {
      mapping = {std::min(mapping.start, other.range.start),
                 std::max(mapping.end, other.range.end)};
      until = std::min(until, other.until);
    }
    return touches;
  });
  exemptions_.push_back({mapping, until});
}

bool ChurnExemptions::exempts(Range mapping) const {
  return std::ranges::any_of(exemptions_, [&](const Exemption& exemption) {
    return (exemption.range & mapping) == mapping;
  });
}

int64_t ChurnExemptions::exempt_bytes() const {
  int64_t bytes = 0;
  for (const Exemption& exemption : exemptions_) {
    bytes += static_cast<int64_t>(exemption.range.bytes());
  }
  return bytes;
}

}  // namespace spillway::pager
