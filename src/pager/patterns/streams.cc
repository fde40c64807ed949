#include "pager/patterns/streams.h"

#include <algorithm>

namespace spillway::pager {
namespace {

constexpr size_t kFirstWindow = 4;
constexpr size_t kProvenWindow = 64;
constexpr uint64_t kYoungPatience = 128;  // In faults.
constexpr uint64_t kProvenPatience = 8192;
// Any stream earns this window; a larger one only by catching up with its read-ahead.
constexpr size_t kSteadyWindow = 64;

// How far `to` lies beyond `from` in the stream's direction.
intptr_t ahead(const Stream& stream, uintptr_t from, uintptr_t to) {
  return static_cast<intptr_t>(stream.step > 0 ? to - from : from - to);
}

}  // namespace

bool Streams::continues(const Stream& stream, uintptr_t page, bool on_its_way) const {
  // Random faults hit any frontier sooner or later, so the less a stream has proved, the sooner and
  // the nearer its next fault must be.
  const bool proven = stream.window >= kProvenWindow;
  if (stream.step == 0 ||
      faults_ - stream.last_fault > (proven ? kProvenPatience : kYoungPatience)) {
    return false;
  }
  const auto reach = static_cast<intptr_t>(proven ? 4 * reach_ : reach_);
  const intptr_t beyond = ahead(stream, stream.frontier, page);
  return page == stream.marker || (beyond >= 0 && beyond < reach) ||
         (on_its_way && beyond < 0 && ahead(stream, stream.position, page) >= 0);
}

void Streams::note_fetched_alone(Range pages) {
  recent_[(next_recent_ - 1) % recent_.size()] = pages;
}

Streams::Advice Streams::note_fault(uintptr_t page, bool on_its_way, size_t largest_window) {
  ++faults_;
  auto* stream = std::ranges::find_if(
      streams_, [&](const Stream& s) { return continues(s, page, on_its_way); });
  if (stream == streams_.end()) {
    if (on_its_way) {
      return {};
    }
    auto* start = std::ranges::find_if(recent_, [&](Range other) {
      return !other.contains(page) && page + reach_ >= other.start && page < other.end + reach_;
    });
    if (start == recent_.end()) {
      recent_[next_recent_++ % recent_.size()] = Range::of_pages(page, 1);
      return {};
    }
    stream = std::ranges::min_element(streams_, {}, &Stream::last_fault);
    const auto step = static_cast<intptr_t>(kPageSize);
    *stream = {.position = start->start,
               .frontier = page,
               .step = start->start < page ? step : -step,
               .window = start->pages() / 4};
    *start = {};
  }

  const bool overran = ahead(*stream, stream->frontier, page) >= 0;
  const bool send_window =
      overran || (stream->marker != 0 && ahead(*stream, stream->marker, page) >= 0);
  if (stream->window < kSteadyWindow) {
    stream->window = send_window ? std::max(stream->window * 4, kFirstWindow) : stream->window;
  } else if (on_its_way || overran) {
    stream->window += stream->window / 4;
  }
  stream->window = std::min(stream->window, largest_window);
  if (overran) {
    stream->frontier = page + stream->step;
  }
  stream->last_fault = faults_;
  const uintptr_t before = std::exchange(stream->position, page);
  return {stream, {std::min(before, page), std::max(before, page)}, overran, send_window};
}

}  // namespace spillway::pager
