#include "model/arena.h"

#include <utility>

#include "kit/expect.h"

namespace programs {

Arena::Arena(char* base, size_t count, std::string name)
    : base_(base), pages_(count), name_(std::move(name)) {}

void Arena::begin(const char* operation) {
  operation_ = operation;
  ++step_;
}

template <typename Change>
void Arena::update(Span span, Change change) {
  for (size_t i = span.first; i < span.end(); ++i) {
    change(pages_[i]);
    pages_[i].last_operation = operation_;
  }
}

void Arena::check_at(const char* address, const PageModel& page) const {
  if (!page.readable()) {
    return;
  }
  const auto wrong = mismatch(address, page.tag, page.freed);
  EXPECT(!wrong, "{}, step {} ({}): {}; last changed by {}", name_, step_, operation_, *wrong,
         page.last_operation);
}

void Arena::check(Span span) const {
  for (size_t i = span.first; i < span.end(); ++i) {
    check_at(at(i), pages_[i]);
  }
}

void Arena::write(Span span) {
  for (size_t i = span.first; i < span.end(); ++i) {
    if (pages_[i].writable()) {
      update({i, 1}, [](PageModel& page) {
        page.tag = fresh_tag();
        page.freed = false;
      });
      write_page(at(i), pages_[i].tag);
    }
  }
}

void Arena::map(Span span, int extra_flags) {
  SYS(mmap(at(span.first), span.bytes(), kReadWrite, kPrivate | MAP_FIXED | extra_flags, -1, 0));
  const PageModel fresh{.mapping = ++last_mapping_, .protection = kReadWrite};
  update(span, [&](PageModel& page) { page = fresh; });
}

void Arena::unmap(Span span) {
  SYS(munmap(at(span.first), span.bytes()));
  update(span, [](PageModel& page) { page = {}; });
}

// The kernel cuts mappings at the ends of the span, and need not join them again.
void Arena::split_off(Span span) {
  uint32_t previous = 0;
  update(span, [&](PageModel& page) {
    if (std::exchange(previous, page.mapping) != page.mapping) {
      ++last_mapping_;
    }
    page.mapping = last_mapping_;
  });
}

void Arena::protect(Span span, int protection) {
  SYS(mprotect(at(span.first), span.bytes(), protection));
  split_off(span);
  update(span, [&](PageModel& page) { page.protection = protection; });
}

void Arena::advise(Span span, int advice) {
  SYS(madvise(at(span.first), span.bytes(), advice));
  if (advice == MADV_DONTNEED) {
    update(span, [](PageModel& page) { page.tag = kZeros; });
    return;
  }
  if (advice == MADV_FREE) {
    update(span, [](PageModel& page) { page.freed = true; });
    return;
  }
  split_off(span);
  if (advice == MADV_WIPEONFORK || advice == MADV_KEEPONFORK) {
    update(span, [&](PageModel& page) { page.wipe_on_fork = advice == MADV_WIPEONFORK; });
  } else if (advice == MADV_DONTFORK || advice == MADV_DOFORK) {
    update(span, [&](PageModel& page) { page.dont_fork = advice == MADV_DONTFORK; });
  }
}

void Arena::lock_briefly(Span span) {
  SYS(mlock(at(span.first), span.bytes()));
  check(span);
  SYS(munlock(at(span.first), span.bytes()));
  split_off(span);
}

// The model of `from` as one new mapping, cut or extended with zeros to `new_count` pages.
std::vector<PageModel> Arena::take(Span from, size_t new_count) {
  split_off(from);
  std::vector<PageModel> taken(&pages_[from.first], &pages_[from.first] + from.count);
  PageModel extension = taken.back();
  extension.tag = kZeros;
  taken.resize(new_count, extension);
  return taken;
}

void Arena::place(const std::vector<PageModel>& pages, size_t first) {
  std::copy(pages.begin(), pages.end(), &pages_[first]);
  split_off({first, pages.size()});
}

void Arena::move(Span from, Span to, bool keep_source) {
  const int flags = MREMAP_MAYMOVE | MREMAP_FIXED | (keep_source ? MREMAP_DONTUNMAP : 0);
  SYS(mremap(at(from.first), from.bytes(), to.bytes(), flags, at(to.first)));
  place(take(from, to.count), to.first);
  update(from, [&](PageModel& page) {
    page = keep_source ? page : PageModel{};
    page.tag = kZeros;
  });
}

// The kernel grows the mapping in place or picks a place outside the arena; from there it is moved
// to `to`. The arena must have room for it to grow in place.
void Arena::grow_anywhere(Span from, Span to) {
  auto* grown =
      static_cast<char*>(SYS(mremap(at(from.first), from.bytes(), to.bytes(), MREMAP_MAYMOVE)));
  const auto pages = take(from, to.count);
  for (size_t i = 0; i < pages.size(); i += 2) {
    check_at(grown + i * kPage, pages[i]);
  }
  if (grown == at(from.first)) {
    place(pages, from.first);
    return;
  }
  update(from, [](PageModel& page) { page = {}; });
  SYS(mremap(grown, to.bytes(), to.bytes(), MREMAP_MAYMOVE | MREMAP_FIXED, at(to.first)));
  place(pages, to.first);
}

void Arena::copied(Span from, size_t to) {
  size_t source = from.first;
  update({to, from.count}, [&](PageModel& page) {
    page.tag = pages_[source].tag;
    page.freed = pages_[source++].freed;
  });
}

void Arena::forked() {
  name_ += fmt::format(", child of step {}", step_);
  for (PageModel& page : pages_) {
    if (page.dont_fork) {
      page = {.last_operation = "fork after MADV_DONTFORK"};
    } else if (page.wipe_on_fork) {
      page.tag = kZeros;
      page.last_operation = "fork after MADV_WIPEONFORK";
    }
  }
}

size_t Arena::cold_pages(Span span) const {
  constexpr size_t kSamples = 8;
  size_t cold = 0;
  for (size_t i = span.first; i < span.end(); i += span.count / kSamples + 1) {
    if (pages_[i].tag != kZeros && !pages_[i].freed) {
      cold += absent_pages(at(i), 1);
    }
  }
  return cold;
}

}  // namespace programs
