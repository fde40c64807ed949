#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "kit/pages.h"

namespace programs {

// Pages of an arena, by index.
struct Span {
  size_t first = 0;
  size_t count = 0;

  size_t end() const { return first + count; }
  size_t bytes() const { return count * kPage; }
  bool overlaps(Span other) const { return first < other.end() && other.first < end(); }
};

// What Linux promises about one page.
struct PageModel {
  // Neighbours with the same number are certainly in one kernel mapping. Zero is unmapped.
  uint32_t mapping = 0;
  uint8_t protection = PROT_NONE;
  bool freed = false;  // By MADV_FREE: it may turn to zeros at any time.
  bool wipe_on_fork = false;
  bool dont_fork = false;
  Tag tag = kZeros;
  const char* last_operation = "nothing";

  bool mapped() const { return mapping != 0; }
  bool readable() const { return (protection & PROT_READ) != 0; }
  bool writable() const { return (protection & PROT_WRITE) != 0; }
};

// A fixed range of addresses that one thread owns, and its model. Each method makes one change to
// both. All of it starts unmapped.
class Arena {
 public:
  Arena(char* base, size_t count, std::string name);

  size_t count() const { return pages_.size(); }
  char* at(size_t index) const { return base_ + index * kPage; }
  const PageModel& model(size_t index) const { return pages_[index]; }

  // Names the step for the message of any failure in it, and for the pages that it changes.
  void begin(const char* operation);

  // These skip the pages whose protection forbids them.
  void check(Span span) const;
  void write(Span span);

  void map(Span span, int extra_flags);
  void unmap(Span span);

  // These want mapped pages.
  void protect(Span span, int protection);
  void advise(Span span, int advice);
  void lock_briefly(Span span);

  // These want `from` to be within one mapping.
  void move(Span from, Span to, bool keep_source);
  void grow_anywhere(Span from, Span to);

  // Records that the kernel copied pages, or that this process is a new child.
  void copied(Span from, size_t to);
  void forked();

  // How many of a few pages sampled from the span hold data and are out.
  size_t cold_pages(Span span) const;

 private:
  template <typename Change>
  void update(Span span, Change change);
  void split_off(Span span);
  std::vector<PageModel> take(Span from, size_t new_count);
  void place(const std::vector<PageModel>& pages, size_t first);
  void check_at(const char* address, const PageModel& page) const;

  char* base_;
  std::vector<PageModel> pages_;
  std::string name_;
  const char* operation_ = "start";
  size_t step_ = 0;
  uint32_t last_mapping_ = 0;
};

}  // namespace programs
