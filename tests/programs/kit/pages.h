#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <source_location>
#include <string>
#include <vector>

namespace programs {

constexpr size_t kPage = 4096;
constexpr size_t kPagesPerMiB = (1 << 20) / kPage;
constexpr int kReadWrite = PROT_READ | PROT_WRITE;
constexpr int kPrivate = MAP_PRIVATE | MAP_ANONYMOUS;
constexpr int kAnonymousShared = MAP_SHARED | MAP_ANONYMOUS;
constexpr int kInstallGuard = 102;  // Advice that Debian 12's headers predate.
constexpr int kRemoveGuard = 103;

// Names the whole content of a page. The first word of a page is its tag, so a wrong page tells
// whose it is and how old.
using Tag = uint64_t;
constexpr Tag kZeros = 0;

// A tag that no thread of any process has used before.
Tag fresh_tag();
uint64_t word_of(Tag tag, size_t index);
void write_page(void* page, Tag tag);

// Says how the page differs from `tag`, if it does. With `or_zeros`, any word may also be zero.
std::optional<std::string> mismatch(const void* page, Tag tag, bool or_zeros = false);

// How many of these pages are not in memory; unmapped ones count as none.
size_t absent_pages(const void* first, size_t count);

// Fails unless `pages_out` is at least `at_least`, or SPILLWAY_TEST_UNCONSTRAINED is set: that
// lets the programs themselves be checked against the bare kernel.
void expect_were_out(size_t pages_out, size_t at_least,
                     std::source_location where = std::source_location::current());

// A run of pages, and what each must hold. It never unmaps them. Threads may use distinct pages.
class Pages {
 public:
  // Adopts `count` pages of zeros.
  Pages(void* base, size_t count) : base_(static_cast<char*>(base)), tags_(count, kZeros) {}
  static Pages map(size_t count, int flags = kPrivate, int fd = -1);

  char* at(size_t index) const { return base_ + index * kPage; }
  size_t count() const { return tags_.size(); }
  size_t bytes() const { return count() * kPage; }
  Tag tag(size_t index) const { return tags_[index]; }

  void write(size_t index);
  void write_all();
  void check(size_t index, std::source_location where = std::source_location::current()) const;
  void check_all(std::source_location where = std::source_location::current()) const;

  // Record what the kernel was asked to do to the pages.
  void now_holds(size_t index, Tag tag) { tags_[index] = tag; }
  void now_zeros();
  void now_at(void* base, size_t count);

  bool is_out(size_t index) const { return absent_pages(at(index), 1) == 1; }
  size_t pages_out() const { return absent_pages(base_, count()); }

 private:
  char* base_;
  std::vector<Tag> tags_;
};

}  // namespace programs
