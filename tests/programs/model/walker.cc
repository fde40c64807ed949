// Choosing steps, and the steps that change mappings.

#include "model/walker.h"

#include <unistd.h>

#include <algorithm>
#include <bit>

#include "kit/expect.h"

namespace programs {
namespace {

constexpr size_t kLargeSpan = 1024;
constexpr size_t kSmallSpan = 64;
constexpr size_t kLargestHeap = 1024;

bool anything(const PageModel&, const PageModel&) {
  return true;
}

bool is_mapped(const PageModel& page, const PageModel&) {
  return page.mapped();
}

bool in_one_mapping(const PageModel& page, const PageModel& first) {
  return page.mapped() && page.mapping == first.mapping;
}

}  // namespace

Walker::Walker(Arena arena, uint64_t seed, bool owns_break)
    : arena_(std::move(arena)), random_(seed) {
  if (owns_break) {
    const auto old_break = reinterpret_cast<uintptr_t>(sbrk(0));
    SYS(sbrk(static_cast<intptr_t>(-old_break % kPage)));
    heap_.emplace(sbrk(0), 0);
  }
}

std::span<const Walker::Step> Walker::steps() {
  static constexpr Step kSteps[] = {
      {"read", 40, &Walker::read},
      {"write", 40, &Walker::write},
      {"mmap", 20, &Walker::map},
      {"munmap", 4, &Walker::unmap},
      {"mprotect", 6, &Walker::protect},
      {"MADV_DONTNEED", 6, &Walker::discard},
      {"MADV_FREE", 4, &Walker::free_lazily},
      {"fork advice", 4, &Walker::set_fork_advice},
      {"huge page advice", 4, &Walker::set_huge_advice},
      {"mlock", 3, &Walker::lock},
      {"mremap fixed", 6, &Walker::move},
      {"mremap dontunmap", 4, &Walker::move_and_keep},
      {"mremap maymove", 4, &Walker::grow},
      {"brk", 4, &Walker::move_break},
      {"fork", 1, &Walker::fork},
      {"vfork", 1, &Walker::vfork_and_exec},
      {"thread", 3, &Walker::run_thread},
      {"signal", 4, &Walker::take_signal},
      {"futex", 4, &Walker::wait_on_futex},
      {"pipe", 6, &Walker::copy_by_pipe},
      {"direct I/O", 3, &Walker::copy_by_direct_io},
  };
  return kSteps;
}

void Walker::fill() {
  arena_.map({0, arena_.count()}, 0);
  arena_.write({0, arena_.count()});
}

void Walker::walk(size_t count) {
  std::vector<unsigned> weights;
  for (const Step& step : steps()) {
    weights.push_back(step.weight);
  }
  std::discrete_distribution<size_t> choose(weights.begin(), weights.end());
  for (size_t i = 0; i < count; ++i) {
    const Step& step = steps()[choose(random_)];
    step_name_ = step.name;
    arena_.begin(step.name);
    (this->*step.take)();
  }
}

void Walker::finish() {
  join_last_child();
  arena_.begin("final check");
  arena_.check({0, arena_.count()});
  if (heap_) {
    heap_->check_all();
  }
}

// Each order of magnitude of length is as likely as any other.
Span Walker::any_span(size_t most) {
  most = std::min(most, arena_.count() / 4);
  const size_t count = 1 + below(size_t{1} << below(std::bit_width(most)));
  return {below(arena_.count() - count + 1), count};
}

Span Walker::pick(size_t most, Wanted wanted) {
  const Span tried = any_span(most);
  Span span{tried.first, 0};
  while (span.count < tried.count && wanted(arena_.model(span.end()), arena_.model(span.first))) {
    ++span.count;
  }
  cold_pages_met_[step_name_] += arena_.cold_pages(span);
  return span;
}

Span Walker::elsewhere(Span taken, size_t count) {
  for (;;) {
    const Span span{below(arena_.count() - count + 1), count};
    if (!span.overlaps(taken)) {
      return span;
    }
  }
}

void Walker::read() {
  arena_.check(pick(kLargeSpan, anything));
}

void Walker::write() {
  arena_.write(pick(kLargeSpan, anything));
}

void Walker::map() {
  const Span span = pick(kLargeSpan, anything);
  arena_.map(span, below(4) == 0 ? MAP_POPULATE : 0);
  arena_.check({span.first, below(span.count + 1)});
  if (below(8) != 0) {
    arena_.write(span);
  }
}

void Walker::unmap() {
  arena_.unmap(pick(kLargeSpan, anything));
}

void Walker::protect() {
  constexpr int kChoices[] = {PROT_NONE, PROT_READ, kReadWrite, kReadWrite};
  const int protection = kChoices[below(std::size(kChoices))];
  arena_.protect(pick(protection == kReadWrite ? kLargeSpan : kSmallSpan, is_mapped), protection);
}

void Walker::advise(std::initializer_list<int> choices) {
  const Span span = pick(kLargeSpan, is_mapped);
  arena_.advise(span, choices.begin()[below(choices.size())]);
}

void Walker::set_fork_advice() {
  advise({MADV_WIPEONFORK, MADV_KEEPONFORK, MADV_DONTFORK, MADV_DOFORK});
}

void Walker::lock() {
  arena_.lock_briefly(
      pick(kSmallSpan, [](const PageModel& page, const PageModel&) { return page.readable(); }));
}

void Walker::move() {
  if (const Span from = pick(kLargeSpan, in_one_mapping); from.count > 0) {
    const size_t count = below(2) == 0 ? from.count : 1 + below(from.count * 3 / 2);
    arena_.move(from, elsewhere(from, count), /*keep_source=*/false);
  }
}

void Walker::move_and_keep() {
  if (const Span from = pick(kLargeSpan, in_one_mapping); from.count > 0) {
    arena_.move(from, elsewhere(from, from.count), /*keep_source=*/true);
  }
}

void Walker::grow() {
  const Span from = pick(kLargeSpan, in_one_mapping);
  const size_t count = from.count + 1 + below(kSmallSpan);
  if (from.count > 0 && from.first + count <= arena_.count()) {
    arena_.grow_anywhere(from, elsewhere(from, count));
  }
}

void Walker::move_break() {
  if (!heap_) {
    return;
  }
  const size_t count = below(kLargestHeap);
  SYS(brk(heap_->at(count)));
  heap_->now_at(heap_->at(0), count);
  for (size_t i = below(4); i < count; i += 4) {
    heap_->check(i);
    heap_->write(i);
  }
}

}  // namespace programs
