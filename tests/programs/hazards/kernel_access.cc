// The kernel, or a device, reads and writes cold pages for the program.

#include <fcntl.h>
#include <linux/io_uring.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <fstream>
#include <iterator>

#include "hazards/hazard.h"

namespace programs {
namespace {

using CopyRun = std::function<void(char* to, char* from, size_t bytes)>;

// Has `copy` overwrite one half of some spilled pages with the other, `run` pages at a time.
void copy_halves(size_t run, size_t threads, const CopyRun& copy) {
  Pages pages = spilled();
  pages.check_all();  // Now some are clean, and the kernel's writes must count as dirtying them.
  const size_t half = pages.count() / 2;
  in_threads(threads, [&](size_t thread) {
    for (size_t first = thread * run; first + run <= half; first += threads * run) {
      const auto [to, from] =
          first / run % 2 == 0 ? std::pair(first, first + half) : std::pair(first + half, first);
      copy(pages.at(to), pages.at(from), run * kPage);
      for (size_t i = 0; i < run; ++i) {
        pages.now_holds(to + i, pages.tag(from + i));
      }
    }
  });
  pages.check_all();
  pages.check_all();
}

void expect_whole(size_t done, size_t bytes) {
  EXPECT(done == bytes, "a transfer of {} bytes stopped at {}", bytes, done);
}

HAZARD(pipe_between_cold_pages) {
  const Pipe pipe;
  copy_halves(8, 1, [&](char* to, char* from, size_t bytes) {
    pipe.send(from, bytes);
    pipe.receive(to, bytes);
  });
}

HAZARD(vmsplice_from_cold_pages) {
  const Pipe pipe;
  copy_halves(8, 1, [&](char* to, char* from, size_t bytes) {
    const iovec source{from, bytes};
    expect_whole(SYS(vmsplice(pipe.writing_end(), &source, 1, 0)), bytes);
    pipe.receive(to, bytes);
  });
}

HAZARD(process_vm_between_cold_pages) {
  copy_halves(32, 2, [](char* to, char* from, size_t bytes) {
    const iovec target{to, bytes};
    const iovec source{from, bytes};
    expect_whole(SYS(process_vm_readv(getpid(), &target, 1, &source, 1, 0)), bytes);
  });
}

HAZARD(direct_io_on_cold_pages) {
  copy_halves(kPagesPerMiB, 4, [](char* to, char* from, size_t bytes) {
    thread_local const int file = scratch_file(O_DIRECT);
    expect_whole(SYS(pwrite(file, from, bytes, 0)), bytes);
    expect_whole(SYS(pread(file, to, bytes, 0)), bytes);
  });
}

// Registered buffers stay pinned, as those of a direct read are while it is in flight.
HAZARD(pinned_pages_stay) {
  Pages pages = spilled();
  const size_t pinned = limit_pages() / 8;
  io_uring_params parameters{};
  const long ring = SYS(syscall(SYS_io_uring_setup, 1, &parameters));
  const iovec buffer{pages.at(0), pinned * kPage};
  SYS(syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &buffer, 1));
  spilled().check_all();
  EXPECT(absent_pages(pages.at(0), pinned) == 0, "pinned pages were taken away");
  pages.check_all();
}

HAZARD(page_cache_competes) {
  constexpr size_t kCopies = 2;
  Pages pages = spilled();
  const int file = scratch_file();
  for (size_t copy = 0; copy < kCopies; ++copy) {
    expect_whole(SYS(write(file, pages.at(0), pages.bytes())), pages.bytes());
  }
  SYS(madvise(pages.at(0), pages.bytes(), MADV_DONTNEED));
  expect_whole(SYS(pread(file, pages.at(0), pages.bytes(), 0)), pages.bytes());
  pages.check_all();
}

// The kernel would take a page that it cannot get for their end.
HAZARD(command_line_and_environment_stay_readable) {
  if (getenv("PADDING") == nullptr) {
    SYS(setenv("PADDING", std::string(16 * kPage, 'x').c_str(), 0));
    exec_hazard("command_line_and_environment_stay_readable");
  }
  const auto read_both = [] {
    std::string text;
    for (const char* name : {"/proc/self/cmdline", "/proc/self/environ"}) {
      std::ifstream file(name);
      text.append(std::istreambuf_iterator<char>(file), {});
    }
    return text;
  };
  const std::string before = read_both();
  for (int round = 0; round < 3; ++round) {
    spilled().check_all();
    const std::string after = read_both();
    EXPECT(after == before, "{} bytes became {}", before.size(), after.size());
  }
}

}  // namespace
}  // namespace programs
