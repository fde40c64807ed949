// Usage: spliced MIB [restless]
//
// A pipe holds the pages that vmsplice() gives it by plain references, as NFS holds the buffer of a
// direct read, and for as long as a test likes. So it shows whether the kernel and the program
// still mean the same page after the MIB around it have been paged, while the layout kept changing.
// If restless, it also moves those very pages, and forks, as they are being evicted.

#include <fcntl.h>
#include <sys/uio.h>

#include <thread>
#include <utility>

#include "kit/expect.h"
#include "kit/pages.h"
#include "kit/system.h"

using namespace programs;

namespace {

// The child does without the subject, or the next write would copy it away from the pipe.
void move_and_fork(Pages& subject) {
  constexpr int kFlags = MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP;
  SYS(madvise(subject.at(0), subject.bytes(), MADV_DONTFORK));
  char* other = Pages::map(subject.count()).at(0);
  for (size_t page = 0; page < 2 * subject.count(); ++page) {
    subject.write(page % subject.count());
    if (page % kPagesPerMiB == 0) {
      void* const place = std::exchange(other, subject.at(0));
      subject.now_at(SYS(mremap(other, subject.bytes(), subject.bytes(), kFlags, place)),
                     subject.count());
    } else if (page % (4 * kPagesPerMiB) == kPagesPerMiB / 2) {
      join_child(in_child([] {}));
    }
  }
  subject.check_all();
}

}  // namespace

int main(int argc, char** argv) {
  constexpr size_t kSpliced = 128;
  constexpr int kRounds = 4;
  EXPECT(argc == 2 || argc == 3, "usage: spliced MIB [restless]");
  Pages subject = Pages::map(std::stoul(argv[1]) * kPagesPerMiB);
  const size_t stride = subject.count() / kSpliced;
  const Pipe pipe;
  SYS(fcntl(pipe.writing_end(), F_SETPIPE_SZ, kSpliced * kPage));
  for (size_t page = 0; page < subject.count(); page += stride) {
    subject.write(page);
    const iovec one{subject.at(page), kPage};
    SYS(vmsplice(pipe.writing_end(), &one, 1, 0));
  }

  const std::jthread discarder([&](const std::stop_token& token) {
    constexpr size_t kRegion = 2 * kPagesPerMiB;
    for (const Pages scratch = Pages::map(2 * kRegion); !token.stop_requested();) {
      SYS(madvise(scratch.at(kRegion), kPage, MADV_DONTNEED));
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  });
  for (int round = 0; round < kRounds; ++round) {
    subject.check_all();
    subject.write_all();
  }
  if (argc == 3) {
    move_and_fork(subject);
  }
  expect_were_out(subject.pages_out(), subject.count() / 3);

  for (size_t page = 0; page < subject.count(); page += stride) {
    alignas(kPage) char seen[kPage];
    pipe.receive(seen, kPage);
    EXPECT(!mismatch(seen, subject.tag(page)), "page {} is no longer the kernel's", page);
  }
}
