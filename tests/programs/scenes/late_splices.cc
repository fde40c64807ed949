// A pipe is offered shared pages between their check and their punch: see slow_punching.cc. The
// pager may refuse the call. If it does not, the pipe must see later writes.

#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <thread>

#include "hazards/hazard.h"

namespace programs {
namespace {

// Another process, so that this one is not stopped for want of room.
class Presser {
 public:
  Presser() {
    SYS(close(SYS(creat(trigger_, 0600))));
    process_ = in_child([this] {
      go_.await();
      constexpr int kMostRounds = 20;  // On a busy host, shared memory is taken on late.
      const Pages pages = spilled();
      int round = 0;
      do {
        pages.check_all();
      } while (access(trigger_, F_OK) == 0 && ++round < kMostRounds);
      pressed_.post();
    });
  }

  void start_and_await_the_punch() const {
    go_.post();
    pollfd done{pressed_.reading_end(), POLLIN};
    while (access(trigger_, F_OK) == 0 && SYS(poll(&done, 1, 10)) == 0) {
    }
  }
  void join() const { join_child(process_); }

 private:
  const char* const trigger_ = getenv("STALL_TRIGGER");
  const Pipe go_;
  const Pipe pressed_;
  pid_t process_ = 0;
};

// The pages from `first` to `end`, which a pipe holds.
struct Spliced {
  Pages pages;
  size_t first;
  size_t end;
};

// Offers the pages from `first` on. The pipe takes none if the call fails with `refusal`.
void offer(const Pipe& pipe, Spliced& spliced, int refusal) {
  const iovec rest{spliced.pages.at(spliced.first), spliced.pages.bytes() - spliced.first * kPage};
  const ssize_t taken = vmsplice(pipe.writing_end(), &rest, 1, 0);
  const bool refused = taken < 0 && errno == refusal;
  spliced.end = spliced.first + (refused ? 0 : SYS(taken) / kPage);
  fmt::print(stderr, "the pipe took {} pages\n", spliced.end - spliced.first);
}

void expect_next_in_pipe(const Pipe& pipe, const Pages& pages, size_t page) {
  alignas(kPage) std::array<char, kPage> seen{};
  pipe.receive(seen.data(), kPage);
  EXPECT(!mismatch(seen.data(), pages.tag(page)), "the pipe has missed a write to page {}", page);
}

void write_and_then_read(const Pipe& pipe, Spliced spliced) {
  alarm(20);  // In case a write waits for the pipe to be read.
  for (size_t page = spliced.first; page < spliced.end; ++page) {
    spliced.pages.write(page);
    expect_next_in_pipe(pipe, spliced.pages, page);
  }
  spliced.pages.check_all();
}

Spliced splice_as_they_leave(const Pipe& pipe) {
  const Presser presser;
  SYS(mlockall(MCL_CURRENT));  // No fault is served while the punch waits.
  SYS(fcntl(pipe.writing_end(), F_SETPIPE_SZ, kPagesPerMiB * kPage));
  Spliced spliced{Pages::map(2 * kPagesPerMiB, kAnonymousShared), kPagesPerMiB, 2 * kPagesPerMiB};
  spliced.pages.write_all();
  presser.start_and_await_the_punch();
  offer(pipe, spliced, ENOSYS);
  presser.join();
  return spliced;
}

HAZARD(a_pipe_that_took_leaving_pages_misses_no_write) {
  const Pipe pipe;
  write_and_then_read(pipe, splice_as_they_leave(pipe));
}

HAZARD(a_pipe_that_took_leaving_pages_misses_no_write_after_reads_and_a_fork) {
  const Pipe pipe;
  const Spliced spliced = splice_as_they_leave(pipe);
  spliced.pages.check_all();
  join_child(in_child([&] { write_and_then_read(pipe, spliced); }));
}

HAZARD(a_pipe_that_took_leaving_pages_misses_no_write_through_a_second_mapping) {
  const Pipe pipe;
  Spliced spliced = splice_as_they_leave(pipe);
  Pages& pages = spliced.pages;
  pages.check_all();
  pages.now_at(SYS(mremap(pages.at(0), 0, pages.bytes(), MREMAP_MAYMOVE)), pages.count());
  write_and_then_read(pipe, spliced);
}

// The mapping loses the half that the pipe holds, and gets it back.
void shrink_grow_and_write(bool moves) {
  const Pipe pipe;
  Spliced spliced = splice_as_they_leave(pipe);
  Pages& pages = spliced.pages;
  pages.check_all();
  void* const place = moves ? Pages::map(pages.count()).at(0) : nullptr;
  const size_t half = spliced.first * kPage;
  SYS(munlockall());
  SYS(munmap(pages.at(spliced.first), half));
  const int flags = moves ? MREMAP_MAYMOVE | MREMAP_FIXED : 0;
  pages.now_at(SYS(mremap(pages.at(0), half, pages.bytes(), flags, place)), pages.count());
  write_and_then_read(pipe, spliced);
}

HAZARD(a_pipe_that_took_leaving_pages_misses_no_write_through_a_mapping_that_has_moved_and_grown) {
  shrink_grow_and_write(true);
}

HAZARD(a_pipe_that_took_leaving_pages_misses_no_write_through_a_mapping_that_has_grown_in_place) {
  shrink_grow_and_write(false);
}

// The call waits for room, which it gets just before its pages would be punched out.
Spliced splice_into_a_large_pipe(const Pipe& pipe, bool is_enlarged_late) {
  constexpr size_t kPipePages = 4 * kPagesPerMiB;
  const Presser presser;
  const auto enlarge = [&] { SYS(fcntl(pipe.writing_end(), F_SETPIPE_SZ, kPipePages * kPage)); };
  if (!is_enlarged_late) {
    enlarge();
  }
  const size_t filling = SYS(fcntl(pipe.writing_end(), F_GETPIPE_SZ));
  std::array<char, kPage> one{};
  for (size_t sent = 0; sent < filling; sent += kPage) {
    pipe.send(one.data(), kPage);
  }
  const int sink = SYS(open("/dev/null", O_WRONLY));
  Spliced spliced{Pages::map(kPipePages, kAnonymousShared), 0, 0};
  spliced.pages.write_all();
  std::jthread caller([&] { offer(pipe, spliced, ENOMEM); });
  usleep(200'000);
  presser.start_and_await_the_punch();
  enlarge();
  SYS(splice(pipe.reading_end(), nullptr, sink, nullptr, filling, 0));
  presser.join();
  caller.join();
  return spliced;
}

// These two need CAP_SYS_RESOURCE.
HAZARD(a_pipe_beyond_the_usual_size_misses_no_write) {
  const Pipe pipe;
  write_and_then_read(pipe, splice_into_a_large_pipe(pipe, false));
}

HAZARD(a_pipe_that_grows_beyond_the_usual_size_misses_no_write) {
  const Pipe pipe;
  write_and_then_read(pipe, splice_into_a_large_pipe(pipe, true));
}

}  // namespace
}  // namespace programs
