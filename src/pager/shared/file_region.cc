#include "pager/shared/file_region.h"

#include <fcntl.h>
#include <linux/kernel-page-flags.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "base/bytes.h"
#include "os/file.h"
#include "pager/shared/punch_detector.h"

namespace spillway::pager {
namespace {

constexpr uint64_t kPagemapPresent = uint64_t{1} << 63;
constexpr uint64_t kPagemapFrame = (uint64_t{1} << 55) - 1;
constexpr uint64_t kLockedFlag = uint64_t{1} << KPF_UNEVICTABLE;
constexpr uint64_t kTailFlag = uint64_t{1} << KPF_COMPOUND_TAIL;
constexpr uint64_t kHeadFlag = uint64_t{1} << KPF_COMPOUND_HEAD;

// Both files are tables of 64-bit words.
bool read_words(const Result<Fd>& file, uint64_t first, std::span<uint64_t> into) {
  return file && ::pread(file->get(), into.data(), into.size_bytes(),
                         static_cast<off_t>(first * sizeof(uint64_t))) ==
                     static_cast<ssize_t>(into.size_bytes());
}

const Result<Fd>& own_pagemap() {
  static const Result<Fd> file = open_file("/proc/self/pagemap", O_RDONLY);
  return file;
}

const Result<Fd>& flags_of_frames() {
  static const Result<Fd> file = open_file("/proc/kpageflags", O_RDONLY);
  return file;
}

Status try_every_step() {
  TRY(flags_of_frames());
  const Fd file(::memfd_create("spillway-probe", MFD_CLOEXEC));
  // A whole region, since the host may give the file a huge page.
  const std::string contents(kRegionBytes, 'x');
  if (!file || ::write(file.get(), contents.data(), kRegionBytes) != kRegionBytes) {
    return errno_failure("make a file in memory");
  }
  TRY_ASSIGN(FileRegion region, FileRegion::map(file, 0));
  constexpr int kMostTries = 3;  // The kernel may be using the pages just now.
  PageSet pages;
  for (int tries = 0; pages.empty() && tries < kMostTries; ++tries) {
    pages = region.find_free_to_go(~PageSet(), ~PageSet());
  }
  if (pages.empty()) {
    return failure(
        "the pager cannot migrate pages, which needs CAP_SYS_ADMIN, CAP_SYS_NICE and a kernel "
        "with CONFIG_NUMA");
  }
  TRY(region.hold(pages));
  TRY_ASSIGN(const auto detector, PunchDetector::create(file, kRegionBytes));
  TRY(detector->arm(0, ~PageSet()));
  region.punch(pages);
  TRY_ASSIGN(const PageSet punched, detector->unarmed(0, ~PageSet()));
  Buffer buffer(kRegionBytes);
  TRY(region.read(buffer.data()));
  if (punched != pages) {
    return failure("this kernel does not show what is removed from it");
  }
  return {};
}

}  // namespace

Status FileRegion::check_support() {
  static std::atomic<bool> supported = false;
  TRY(supported ? Status() : try_every_step());
  supported = true;
  return {};
}

void FileRegion::Unmap::operator()(std::byte* start) const {
  ::munmap(start, kRegionBytes);
}

Result<FileRegion> FileRegion::map(const Fd& file, uint64_t base) {
  void* const start =
      ::mmap(nullptr, kRegionBytes, PROT_READ, MAP_SHARED, file.get(), static_cast<off_t>(base));
  if (start == MAP_FAILED) {
    return errno_failure("map shared memory");
  }
  // Should a page be removed just as it is mapped here, no huge page may cover its neighbours.
  ::madvise(start, kRegionBytes, MADV_NOHUGEPAGE);
  return FileRegion(file, base, static_cast<std::byte*>(start));
}

PageSet FileRegion::resident() const {
  std::array<unsigned char, kRegionPages> states{};
  ::mincore(start_.get(), kRegionBytes, states.data());
  PageSet pages;
  for (size_t page = 0; page < kRegionPages; ++page) {
    if ((states[page] & 1) != 0) {
      pages.add(page);
    }
  }
  return pages;
}

FileRegion::Frames FileRegion::frames() const {
  Frames entries{};
  if (!read_words(own_pagemap(), reinterpret_cast<uintptr_t>(start_.get()) / kPageSize, entries)) {
    return {};
  }
  for (uint64_t& entry : entries) {
    entry = (entry & kPagemapPresent) != 0 ? entry & kPagemapFrame : 0;
  }
  return entries;
}

void FileRegion::populate(const PageSet& pages) const {
  pages.for_each_run(
      0, [&](Range run) { ::madvise(start_.get() + run.start, run.bytes(), MADV_POPULATE_READ); });
}

// With no node named, every page counts as being on the wrong one. The default policy is the one
// that the mapping has, so the file's own policy stays as it is.
void FileRegion::migrate(const PageSet& pages) const {
  const std::vector<Range> runs = pages.runs(0);
  ::syscall(SYS_mbind, start_.get() + runs.front().start, runs.back().end - runs.front().start,
            MPOL_DEFAULT, nullptr, 0, MPOL_MF_MOVE_ALL);
}

PageSet FileRegion::find_free_to_go(const PageSet& pages, const PageSet& suspects) {
  Frames before{};
  if (!suspects.empty()) {
    populate(suspects);
    before = frames();
    migrate(suspects);
  }
  populate(pages - suspects);
  frames_ = frames();

  PageSet free_to_go;
  for (size_t page = pages.next(0); page < kRegionPages; page = pages.next(page + 1)) {
    const uint64_t frame = frames_[page];
    // The frame after a large folio's page tells whether the folio goes on.
    std::array<uint64_t, 2> flags{};
    if (frame == 0 || !read_words(flags_of_frames(), frame, flags)) {
      continue;
    }
    if ((flags[0] & kTailFlag) != 0) {
      tails_.add(page);
    }
    if ((flags[0] & (kHeadFlag | kTailFlag)) != 0 && (flags[1] & kTailFlag) != 0 &&
        page + 1 < kRegionPages) {
      tails_.add(page + 1);
    }
    const bool migrated = before[page] != 0 && before[page] != frame;
    if ((migrated || !suspects.has(page)) && (flags[0] & kLockedFlag) == 0) {
      free_to_go.add(page);
    }
  }
  return free_to_go;
}

std::vector<Range> FileRegion::held_runs(size_t pipe) const {
  return (held_ & PageSet::within(0, {pipe * kPipeBytes, (pipe + 1) * kPipeBytes})).runs(0);
}

Status FileRegion::hold(const PageSet& pages) {
  held_ = pages;
  for (size_t pipe = 0; pipe < kPipes; ++pipe) {
    std::array<int, 2> ends{};
    if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) < 0) {
      return errno_failure("make a pipe");
    }
    pipes_[pipe] = Fd(ends[0]);
    const Fd input(ends[1]);
    if (::fcntl(input.get(), F_SETPIPE_SZ, kPipeBytes) < 0) {
      return errno_failure("give a pipe 1 MiB (see fs.pipe-max-size)");
    }
    for (const Range run : held_runs(pipe)) {
      auto offset = static_cast<loff_t>(base_ + run.start);
      if (::splice(file_.get(), &offset, input.get(), nullptr, run.bytes(), SPLICE_F_NONBLOCK) !=
          static_cast<ssize_t>(run.bytes())) {
        return failure("cannot splice shared memory into a pipe");
      }
    }
  }
  // The references keep the pages as they are from now on. Until then, the kernel could have merged
  // them into a huge page.
  return unchanged() == pages ? Status() : failure("the kernel has replaced the pages meanwhile");
}

// The held pages that are still the file's. One that the program has removed is not.
PageSet FileRegion::unchanged() const {
  const Frames now = frames();
  PageSet same;
  held_.for_each([&](size_t page) {
    if (now[page] == frames_[page]) {
      same.add(page);
    }
  });
  return same;
}

// The kernel would clear part of a large folio, and could then not take that part away.
PageSet FileRegion::whole_folios(const PageSet& pages) const {
  PageSet whole = pages;
  const PageSet heads = ~tails_;
  for (size_t head = 0, end = 0; head < kRegionPages && !tails_.empty(); head = end) {
    end = heads.next(head + 1);
    if (const PageSet folio = PageSet::within(0, {head * kPageSize, end * kPageSize});
        !(folio - pages).empty()) {
      whole -= folio;
    }
  }
  return whole;
}

PageSet FileRegion::punch(const PageSet& pages) {
  PageSet punched;
  whole_folios(pages & unchanged()).for_each_run(base_, [&](Range run) {
    if (::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                    static_cast<off_t>(run.start), static_cast<off_t>(run.bytes())) == 0) {
      punched |= PageSet::within(base_, run);
    }
  });
  return punched;
}

Status FileRegion::read(std::byte* buffer) {
  for (size_t page = held_.next(0); page < kRegionPages; page = held_.next(page + 1)) {
    const Fd& pipe = pipes_[page * kPageSize / kPipeBytes];
    if (::read(pipe.get(), buffer + page * kPageSize, kPageSize) != kPageSize) {
      return failure("cannot read shared memory from a pipe");
    }
  }
  return {};
}

}  // namespace spillway::pager
