// A pipe refers to the very pages that vmsplice() gives it, so its reader sees later writes.

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <unistd.h>

#include <chrono>
#include <random>
#include <thread>
#include <utility>

#include "hazards/hazard.h"

namespace programs {
namespace {

constexpr size_t kSplicedPages = 16;  // As many as a pipe holds.

// One page of each sixteenth, which `meanwhile` may have evicted by the time that it is written.
void expect_pipe_sees_writes(Pages& pages, size_t offset, const std::function<void()>& meanwhile) {
  const size_t stride = pages.count() / kSplicedPages;
  const Pipe pipe;
  for (size_t i = 0; i < kSplicedPages; ++i) {
    const iovec tag{pages.at(i * stride + offset % stride), sizeof(Tag)};
    SYS(vmsplice(pipe.writing_end(), &tag, 1, 0));
  }
  meanwhile();
  for (size_t i = 0; i < kSplicedPages; ++i) {
    const size_t page = i * stride + offset % stride;
    pages.write(page);
    Tag seen = kZeros;
    pipe.receive(&seen, sizeof seen);
    EXPECT(seen == pages.tag(page), "the pipe has missed a write to page {}", page);
  }
}

void splice_after_reading(Pages pages) {
  pages.check_all();
  // Until those to be spliced are in, and no page is leaving.
  for (size_t out = SIZE_MAX; pages.pages_out() != out;) {
    out = pages.pages_out();
    for (size_t i = 0; i < kSplicedPages; ++i) {
      pages.check(i * (pages.count() / kSplicedPages));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
  expect_pipe_sees_writes(pages, 0, [&] {
    pages.check_all();
    press_on_memory();
  });
  pages.check_all();
}

HAZARD(a_pipe_sees_writes_after_vmsplice) {
  splice_after_reading(spilled());
}

void splice_before_growing(int flags) {
  Pages pages = Pages::map(kSplicedPages, flags);
  pages.write_all();
  expect_pipe_sees_writes(pages, 0, [] {
    press_on_memory();
    press_on_memory();
  });
}

HAZARD(a_pipe_sees_writes_to_pages_that_it_took_before_paging_began) {
  splice_before_growing(kPrivate);
}

HAZARD(a_pipe_sees_writes_to_shared_pages_that_it_took_before_paging_began) {
  splice_before_growing(kAnonymousShared);
}

HAZARD(cold_shared_pages_stay_in_a_pipe_that_took_them_unwritten) {
  splice_after_reading(spilled_shared());
}

HAZARD(cold_shared_pages_stay_in_a_pipe_that_takes_them_as_they_leave) {
  using namespace std::chrono_literals;
  constexpr int kRounds = 200;
  Pages pages = spilled_shared();
  const std::jthread reader([&](const std::stop_token& stop) {
    for (size_t page = 0; !stop.stop_requested(); page = (page + 1) % pages.count()) {
      (void)*static_cast<volatile char*>(pages.at(page));
    }
  });
  std::minstd_rand random(fresh_tag());
  for (int round = 0; round < kRounds; ++round) {
    expect_pipe_sees_writes(pages, random(), [] { std::this_thread::sleep_for(3ms); });
  }
}

// A splice() from an idle socket sleeps with its pipe locked.
HAZARD(a_locked_pipe_holds_up_no_vmsplice_into_another) {
  using namespace std::chrono_literals;
  Tag word = kZeros;
  const iovec tag{&word, sizeof word};
  const Pipe locked;
  const Pipe other;
  std::array<int, 2> sockets{};
  SYS(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()));
  const std::jthread locker(
      [&] { splice(sockets[0], nullptr, locked.writing_end(), nullptr, 1, 0); });
  std::this_thread::sleep_for(200ms);
  const std::jthread waiter([&] { vmsplice(locked.writing_end(), &tag, 1, 0); });
  std::this_thread::sleep_for(200ms);
  SYS(vmsplice(other.writing_end(), &tag, 1, 0));
  SYS(write(sockets[1], "x", 1));
  spilled().check_all();
}

HAZARD(cold_shared_pages_stay_in_a_pipe_that_grew_while_the_call_waited) {
  using namespace std::chrono_literals;
  constexpr size_t kGrownPages = 256;
  Pages pages = spilled_shared();
  const Pipe pipe;
  std::vector<char> filling(kSplicedPages * kPage);
  SYS(write(pipe.writing_end(), filling.data(), filling.size()));
  size_t taken = 0;
  std::jthread caller([&] {
    const iovec all{pages.at(0), kGrownPages * kPage};
    taken = SYS(vmsplice(pipe.writing_end(), &all, 1, 0)) / kPage;
  });
  std::this_thread::sleep_for(200ms);
  pages.check_all();
  press_on_memory();
  SYS(fcntl(pipe.writing_end(), F_SETPIPE_SZ, kGrownPages * kPage));
  caller.join();
  pipe.receive(filling.data(), filling.size());
  pages.check_all();
  press_on_memory();
  for (size_t page = 0; page < taken; ++page) {
    pages.write(page);
    pipe.receive(filling.data(), kPage);
    EXPECT(std::memcmp(filling.data(), pages.at(page), kPage) == 0,
           "the pipe has missed a write to page {}", page);
  }
}

// A pipe holds pages by plain references, as NFS holds the buffer of a direct read. The kernel and
// the program must still mean the same page after it has been moved, and its neighbours have been
// paged.
HAZARD(pages_in_a_pipe_follow_moves_and_outlast_forks) {
  constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP;
  Pages pages = spilled();
  // The child does without them, or the next write would copy them away from the pipe.
  SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTFORK));
  pages.write_all();
  char* other = Pages::map(pages.count()).at(0);
  expect_pipe_sees_writes(pages, 0, [&] {
    for (size_t page = 0; page < 2 * pages.count(); ++page) {
      pages.write(page % pages.count());
      if (page % kPagesPerMiB == 0) {
        void* const place = std::exchange(other, pages.at(0));
        pages.now_at(SYS(mremap(other, pages.bytes(), pages.bytes(), kFlags, place)),
                     pages.count());
      } else if (page % (4 * kPagesPerMiB) == kPagesPerMiB / 2) {
        join_child(in_child([] {}));
      }
    }
    expect_overflow_out(pages.pages_out());
  });
  pages.check_all();
}

}  // namespace
}  // namespace programs
