// A pipe takes shared pages between their check and their punch: see slow_punching.cc.

#include <fcntl.h>
#include <poll.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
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

void expect_next_in_pipe(const Pipe& pipe, const Pages& pages, size_t page) {
  alignas(kPage) std::array<char, kPage> seen{};
  pipe.receive(seen.data(), kPage);
  EXPECT(!mismatch(seen.data(), pages.tag(page)), "the pipe has missed a write to page {}", page);
}

void write_and_then_read(const Pipe& pipe, Spliced spliced) {
  for (size_t page = spliced.first; page < spliced.end; ++page) {
    spliced.pages.write(page);
    expect_next_in_pipe(pipe, spliced.pages, page);
  }
}

// A write may wait for the reader. But one that has ended must show.
void write_beside_a_reader(const Pipe& pipe, Spliced spliced) {
  std::atomic<size_t> written = spliced.first;
  std::jthread writer([&] {
    for (; written < spliced.end; ++written) {
      spliced.pages.write(written);
    }
  });
  usleep(500'000);
  const size_t written_before = written;
  std::array<char, kPage> either{};
  for (size_t page = spliced.first; page < spliced.end; ++page) {
    page < written_before ? expect_next_in_pipe(pipe, spliced.pages, page)
                          : pipe.receive(either.data(), kPage);
  }
  writer.join();
  spliced.pages.check_all();
}

Spliced splice_as_they_leave(const Pipe& pipe) {
  const Presser presser;
  SYS(mlockall(MCL_CURRENT));  // No fault is served while the punch waits.
  SYS(fcntl(pipe.writing_end(), F_SETPIPE_SZ, kPagesPerMiB * kPage));
  Spliced spliced{Pages::map(2 * kPagesPerMiB, kAnonymousShared), kPagesPerMiB, 2 * kPagesPerMiB};
  spliced.pages.write_all();
  presser.start_and_await_the_punch();
  const iovec second_half{spliced.pages.at(spliced.first), kPagesPerMiB * kPage};
  EXPECT(SYS(vmsplice(pipe.writing_end(), &second_half, 1, 0)) == kPagesPerMiB * kPage, "short");
  presser.join();
  return spliced;
}

HAZARD(a_pipe_that_took_leaving_pages_misses_no_write) {
  const Pipe pipe;
  write_beside_a_reader(pipe, splice_as_they_leave(pipe));
}

HAZARD(a_pipe_that_took_leaving_pages_misses_no_write_after_reads_and_a_fork) {
  const Pipe pipe;
  const Spliced spliced = splice_as_they_leave(pipe);
  spliced.pages.check_all();
  join_child(in_child([&] { write_beside_a_reader(pipe, spliced); }));
}

HAZARD(a_pipe_that_took_leaving_pages_misses_no_write_through_a_second_mapping) {
  const Pipe pipe;
  Spliced spliced = splice_as_they_leave(pipe);
  Pages& pages = spliced.pages;
  pages.check_all();
  pages.now_at(SYS(mremap(pages.at(0), 0, pages.bytes(), MREMAP_MAYMOVE)), pages.count());
  write_beside_a_reader(pipe, spliced);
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
  write_beside_a_reader(pipe, spliced);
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
  std::jthread caller([&] {
    const iovec all{spliced.pages.at(0), spliced.pages.bytes()};
    spliced.end = SYS(vmsplice(pipe.writing_end(), &all, 1, 0)) / kPage;
  });
  usleep(200'000);
  presser.start_and_await_the_punch();
  enlarge();
  SYS(splice(pipe.reading_end(), nullptr, sink, nullptr, filling, 0));
  presser.join();
  caller.join();
  return spliced;
}

// These three need CAP_SYS_RESOURCE.
HAZARD(shared_pages_stay_for_a_pipe_beyond_the_usual_size) {
  const Pipe pipe;
  write_and_then_read(pipe, splice_into_a_large_pipe(pipe, false));
}

HAZARD(a_pipe_that_grows_beyond_the_usual_size_misses_no_write) {
  const Pipe pipe;
  write_beside_a_reader(pipe, splice_into_a_large_pipe(pipe, true));
}

HAZARD(shared_pages_stay_for_a_pipe_that_grows_beyond_the_usual_size) {
  const Pipe pipe;
  const Spliced spliced = splice_into_a_large_pipe(pipe, true);
  alarm(5);
  write_and_then_read(pipe, spliced);
}

}  // namespace
}  // namespace programs
