#include "pager/policy/pointer_walks.h"

#include <algorithm>
#include <numeric>

#include "base/size.h"
#include "container/range.h"

namespace spillway::pager {
namespace {

using Words = std::vector<uint64_t>;

constexpr intptr_t kWord = sizeof(uint64_t);
constexpr uint64_t kLargestHeader = 16;  // What an allocator keeps before a record.
constexpr uint64_t kLargestRecord = 1024;
constexpr size_t kWordsAround = 8;
constexpr size_t kStackWords = 24;
constexpr uint64_t kLargestIndex = uint64_t{1} << 28;
constexpr uint64_t kStackBytes = 64 * kKiB;
constexpr size_t kFirstBatch = 4;
constexpr uint64_t kPatienceAtFirst = 3;
constexpr uint64_t kPatienceOnceFollowed = 16;
constexpr uint64_t kShortestPause = 1;
constexpr uint64_t kLongestPause = 1024;

// The words after `position`, or before it, in the order in which they would be met: to the end of
// the page, and all of the next if that is in.
Words words_beyond(uintptr_t position, int direction, PointerWalks::Memory& memory) {
  const uintptr_t first = position + direction * kWord;
  const uintptr_t page = round_down(first, kPageSize);
  for (const uint64_t more : {kPageSize, uint64_t{0}}) {
    const Range range =
        direction > 0 ? Range{first, page + kPageSize + more} : Range{page - more, position};
    if (Words words(range.bytes() / kWord); memory.peek(range.start, words)) {
      if (direction < 0) {
        std::ranges::reverse(words);
      }
      return words;
    }
  }
  return {};
}

Words::const_iterator find_pointer_to(uintptr_t address, const Words& words) {
  return std::ranges::find_if(
      words, [&](uint64_t word) { return address + kLargestHeader - word < kLargestRecord; });
}

// Every `stride`th word, moved on to the field that the program reads.
Words targets_of(std::span<const uint64_t> words, size_t stride, uint64_t field) {
  Words targets;
  for (size_t i = stride - 1; i < words.size(); i += stride) {
    targets.push_back(words[i] + field);
  }
  return targets;
}

// Where the thread may be in an array, going by its registers and its stack.
Words places_named_by(const FaultSample& fault, PointerWalks::Memory& memory) {
  Words places(kStackWords);
  if (!memory.peek(fault.stack(), places)) {
    places.clear();
  }
  for (const uint64_t base : fault.registers) {
    places.push_back(base);
    for (const uint64_t index : fault.registers) {
      if (base >= kLargestIndex && index > kWordsAround && index < kLargestIndex) {
        places.push_back(base + index * kWord);
      }
    }
  }
  std::erase_if(places, [&](uint64_t place) {
    return place < kLargestIndex || place % kWord != 0 || place - fault.stack() < kStackBytes;
  });
  std::ranges::sort(places);
  places.erase(std::unique(places.begin(), places.end()), places.end());
  return places;
}

}  // namespace

std::vector<uintptr_t> PointerWalks::note_fault(const FaultSample& fault, Memory& memory) {
  for (auto cursor = cursors_.begin(); cursor != cursors_.end(); ++cursor) {
    for (const int direction : {1, -1}) {
      if (cursor->patience == 0 || cursor->step * direction < 0) {
        continue;
      }
      if (auto pages = follow(*cursor, direction, fault.address, memory)) {
        pause_ = pages->size() > 1 ? kShortestPause : pause_;
        since_search_ = pages->empty() ? since_search_ : 0;
        std::rotate(cursors_.begin(), cursor, cursor + 1);
        return *std::move(pages);
      }
    }
    cursor->patience = minus_or_zero(cursor->patience, 1);
  }
  if (++since_search_ > pause_) {
    since_search_ = 0;
    pause_ = std::min(pause_ + pause_ / 2 + 1, kLongestPause);
    search(fault, memory);
  }
  return {};
}

// Nothing unless the fault's pointer lies that way.
std::optional<std::vector<uintptr_t>> PointerWalks::follow(Cursor& cursor, int direction,
                                                           uintptr_t fault, Memory& memory) {
  const Words words = words_beyond(cursor.position, direction, memory);
  const auto found = find_pointer_to(fault, words);
  if (found == words.end()) {
    return std::nullopt;
  }
  const size_t moved = found - words.begin() + 1;
  const size_t stride = std::gcd(moved, std::abs(cursor.step) / kWord);
  const uint64_t field = fault - *found;
  // If it has passed over missing pages, it follows only some of the pointers.
  const bool passed_over =
      !memory.find_missing(targets_of({words.begin(), found}, stride, field), 1).empty();
  cursor.window = passed_over || cursor.step == 0
                      ? cursor.window / 2
                      : std::clamp(2 * cursor.window, kFirstBatch, kLargestWindow);
  cursor.step = direction * kWord * static_cast<intptr_t>(stride);
  cursor.position += direction * kWord * moved;
  cursor.patience = cursor.window > 0 ? kPatienceOnceFollowed : kPatienceAtFirst;

  const Words targets = targets_of({found + 1, words.end()}, stride, field);
  const std::vector<size_t> missing = memory.find_missing(targets, cursor.window);
  std::vector<uintptr_t> pages;
  for (const size_t place : missing) {
    pages.push_back(round_down(targets[place], kPageSize));
  }
  cursor.position += cursor.step * (missing.empty() ? 0 : missing.back() + 1);
  return pages;
}

void PointerWalks::search(const FaultSample& fault, Memory& memory) {
  Words words(2 * kWordsAround);
  for (const uintptr_t place : places_named_by(fault, memory)) {
    const uintptr_t start = place - kWordsAround * kWord;
    if (memory.peek(start, words)) {
      if (const auto found = find_pointer_to(fault.address, words); found != words.end()) {
        add_cursor(start + kWord * (found - words.cbegin()));
      }
    }
  }
}

void PointerWalks::add_cursor(uintptr_t element) {
  const auto is_there = [&](const Cursor& cursor) {
    return cursor.patience > 0 && cursor.position == element;
  };
  if (std::ranges::none_of(cursors_, is_there)) {
    std::shift_right(cursors_.begin(), cursors_.end(), 1);
    cursors_[0] = {.position = element, .patience = kPatienceAtFirst};
  }
}

}  // namespace spillway::pager
