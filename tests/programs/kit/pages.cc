#include "kit/pages.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>

#include "kit/expect.h"

namespace programs {
namespace {

constexpr size_t kWordsPerPage = kPage / sizeof(uint64_t);
constexpr int kSerialBits = 40;

std::string describe(Tag tag) {
  if (tag == kZeros) {
    return "zeros";
  }
  return fmt::format("write {} of process {}", tag % (Tag{1} << kSerialBits), tag >> kSerialBits);
}

}  // namespace

Tag fresh_tag() {
  static std::atomic<uint64_t> serial = 0;
  return Tag(getpid()) << kSerialBits | ++serial;
}

uint64_t word_of(Tag tag, size_t index) {
  constexpr uint64_t kScramble = 0x9e3779b97f4a7c15;
  return tag * (1 + index * kScramble);
}

void write_page(void* page, Tag tag) {
  auto* words = static_cast<volatile uint64_t*>(page);
  for (size_t i = 0; i < kWordsPerPage; ++i) {
    words[i] = word_of(tag, i);
  }
}

std::optional<std::string> mismatch(const void* page, Tag tag, bool or_zeros) {
  const auto* words = static_cast<const volatile uint64_t*>(page);
  for (size_t i = 0; i < kWordsPerPage; ++i) {
    const uint64_t seen = words[i];
    if (seen != word_of(tag, i) && !(or_zeros && seen == 0)) {
      return fmt::format("wrong data at {}: word {} is {:#x}; expected {}, the page starts like {}",
                         page, i, seen, describe(tag), describe(words[0]));
    }
  }
  return std::nullopt;
}

size_t absent_pages(const void* first, size_t count) {
  std::array<unsigned char, 512> present;
  size_t absent = 0;
  for (size_t done = 0; done < count; done += present.size()) {
    const size_t batch = std::min(present.size(), count - done);
    char* start = static_cast<char*>(const_cast<void*>(first)) + done * kPage;
    if (mincore(start, batch * kPage, present.data()) == 0) {
      absent += std::count_if(present.begin(), present.begin() + batch,
                              [](unsigned char state) { return (state & 1) == 0; });
    }
  }
  return absent;
}

void expect_were_out(size_t pages_out, size_t at_least, std::source_location where) {
  if (pages_out < at_least && std::getenv("SPILLWAY_TEST_UNCONSTRAINED") == nullptr) {
    fail(fmt::format("only {} pages were out; the test needs {}", pages_out, at_least), where);
  }
}

Pages Pages::map(size_t count, int flags, int fd) {
  return {SYS(mmap(nullptr, count * kPage, kReadWrite, flags, fd, 0)), count};
}

void Pages::write(size_t index) {
  tags_[index] = fresh_tag();
  write_page(at(index), tags_[index]);
}

void Pages::write_all() {
  for (size_t i = 0; i < count(); ++i) {
    write(i);
  }
}

void Pages::check(size_t index, std::source_location where) const {
  if (const auto wrong = mismatch(at(index), tags_[index])) {
    fail(fmt::format("page {} of {}: {}", index, count(), *wrong), where);
  }
}

void Pages::check_all(std::source_location where) const {
  for (size_t i = 0; i < count(); ++i) {
    check(i, where);
  }
}

void Pages::now_zeros() {
  std::fill(tags_.begin(), tags_.end(), kZeros);
}

void Pages::now_at(void* base, size_t count) {
  base_ = static_cast<char*>(base);
  tags_.resize(count, kZeros);
}

}  // namespace programs
