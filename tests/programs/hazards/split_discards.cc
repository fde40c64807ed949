// Discards whose mapping is split while their event waits.

#include <fcntl.h>
#include <sched.h>
#include <signal.h>
#include <unistd.h>

#include <thread>

#include "hazards/hazard.h"
#include "kit/ring.h"

namespace programs {
namespace {

using namespace std::chrono_literals;

using Call = std::function<void()>;

io_uring_sqe request_to_fill(char* page, Tag tag) {
  std::vector<char> contents(kPage);
  write_page(contents.data(), tag);
  const int file = SYS(memfd_create("page", 0));
  SYS(write(file, contents.data(), kPage));
  io_uring_sqe read{.opcode = IORING_OP_READ, .fd = file};
  read.addr = reinterpret_cast<uintptr_t>(page);
  read.len = kPage;
  return read;
}

// Linux 6.12 would skip the second half. It takes slow_reading.cc to make the split come in time.
void discard_beside_a_split(const std::function<void(const Call&, const Call&)>& do_both,
                            bool with_hole = false, const Ring* ring = nullptr) {
  constexpr size_t kPages = 64;
  const Pages ballast = spilled();
  if (getenv("DEBUGGED") != nullptr) {
    get_a_debugger();
    std::this_thread::sleep_for(3s);  // Until the pager has done with that child.
  }
  Pages pages(ballast.at(kPages), kPages);
  pages.write_all();
  const Tag last = ring != nullptr && getenv("LINKED") != nullptr ? fresh_tag() : kZeros;
  const io_uring_sqe fill_last = request_to_fill(pages.at(kPages - 1), last);
  if (with_hole) {
    SYS(munmap(pages.at(kPages), kPage));
    alarm(30);
  }
  std::this_thread::sleep_for(200ms);  // So that the pager has nothing else to read.
  const char* trigger = getenv("STALL_TRIGGER");
  const auto discard = [&] {
    std::this_thread::sleep_for(50ms);
    if (trigger != nullptr) {
      close(SYS(creat(trigger, S_IRUSR)));
    }
    const size_t bytes = pages.bytes() + (with_hole ? kPage : 0);
    const int result = last != kZeros ? ring->advise_and_then(pages, MADV_DONTNEED, fill_last) -
                                            static_cast<int>(kPage)
                       : ring != nullptr ? ring->advise(pages, MADV_DONTNEED)
                                         : madvise(pages.at(0), bytes, MADV_DONTNEED);
    EXPECT(with_hole ? result < 0 && errno == ENOMEM : result == 0, "it gave {}", result);
  };
  const auto split = [&] {
    std::this_thread::sleep_for(200ms);
    SYS(getenv("PROTECT") != nullptr
            ? mprotect(pages.at(kPages / 2), pages.bytes() / 2, PROT_READ)
            : madvise(pages.at(kPages / 2), pages.bytes() / 2, MADV_DONTDUMP));
  };
  for (int rounds = getenv("LATER_HIDDEN_CALL") != nullptr ? 5 : 1; rounds > 0; --rounds) {
    do_both(discard, split);
    pages.now_zeros();
    pages.now_holds(kPages - 1, last);
    if (getenv("LOOKS_LATE") != nullptr) {
      std::this_thread::sleep_for(5s);
    }
    pages.check_all();
    SYS(madvise(pages.at(0), pages.bytes(), MADV_DODUMP));
    SYS(mprotect(pages.at(0), pages.bytes(), kReadWrite));
    pages.write_all();
  }
}

void beside_a_sharer(const Call& own, const Call& sharers) {
  std::vector<char> stack(16 * kPage, 1);
  const auto run = [](void* body) {
    (*static_cast<const Call*>(body))();
    return 0;
  };
  const pid_t sharer = SYS(
      clone(run, stack.data() + stack.size(), kShareMemory | SIGCHLD, const_cast<Call*>(&sharers)));
  own();
  join_child(sharer);
}

void beside_a_thread(const Call& own, const Call& others) {
  const Pipe done;
  const std::jthread other([&] {
    others();
    done.await();
  });
  own();
  done.post();
}

HAZARD(discard_while_another_thread_splits_the_mapping) {
  discard_beside_a_split(beside_a_thread);
}

HAZARD(discard_while_another_thread_splits_the_mapping_and_exits) {
  discard_beside_a_split([](const Call& discard, const Call& split) {
    const std::jthread splitter(split);
    discard();
  });
}

HAZARD(discard_over_a_hole_while_another_thread_splits_the_mapping) {
  discard_beside_a_split(beside_a_thread, true);
}

HAZARD(discard_while_a_sharer_splits_the_mapping) {
  discard_beside_a_split(beside_a_sharer);
}

HAZARD(split_the_mapping_while_a_sharer_discards) {
  discard_beside_a_split(
      [](const Call& discard, const Call& split) { beside_a_sharer(split, discard); });
}

// The pager stalls over the first, so the split comes before it has seen the discard. Reading the
// first then wakes the discard's thread.
void discard_between_two_unmappings(const Ring* ring) {
  const Pages spare = Pages::map(2);
  const auto await_the_others = [] { std::this_thread::sleep_for(200ms); };
  const auto do_all = [&](const Call& discard, const Call& split) {
    const std::jthread first([&] {
      await_the_others();
      if (const char* trigger = getenv("STALL_TRIGGER")) {
        close(SYS(creat(trigger, S_IRUSR)));
      }
      SYS(munmap(spare.at(0), kPage));
    });
    const std::jthread last([&] {
      await_the_others();
      split();
      SYS(munmap(spare.at(1), kPage));
    });
    await_the_others();
    discard();
  };
  discard_beside_a_split(do_all, false, ring);
}

HAZARD(discard_between_two_unmappings_while_its_mapping_is_split) {
  discard_between_two_unmappings(nullptr);
}

// What is left then looks like a short discard, though nothing has asked for zeros.
HAZARD(free_lazily_while_another_thread_splits_the_mapping) {
  constexpr size_t kHalf = 32;
  const Pages area = Pages::map(2 * kHalf);
  const Pages ballast = spilled();
  Pages tail(area.at(kHalf), kHalf);
  tail.write_all();
  std::this_thread::sleep_for(200ms);
  const auto free_lazily = [&] {
    std::this_thread::sleep_for(50ms);
    if (const char* trigger = getenv("STALL_TRIGGER")) {
      close(SYS(creat(trigger, S_IRUSR)));
    }
    SYS(madvise(area.at(0), area.bytes(), MADV_FREE));
  };
  beside_a_thread(free_lazily, [&] {
    std::this_thread::sleep_for(200ms);
    SYS(mprotect(area.at(0), tail.bytes(), PROT_NONE));
  });
  tail.write_all();
  std::this_thread::sleep_for(500ms);
  tail.check_all();
}

// A later kernel's pager lets no advice through a ring.
HAZARD(discard_by_a_ring_while_another_thread_splits_the_mapping) {
  const Ring ring(0, 2);
  const bool allowed = ring.advise(Pages::map(1), MADV_DONTNEED) == 0;
  discard_between_two_unmappings(allowed ? &ring : nullptr);
}

}  // namespace
}  // namespace programs
