#include "pager/process/dumps/core_file.h"

#include <elf.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/procfs.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <bit>
#include <cstring>

#include "base/size.h"
#include "base/text.h"
#include "container/procfs.h"
#include "os/threads.h"
#include "pager/process/dumps/core_search.h"
#include "pager/process/dumps/core_warning.h"
#include "pager/process/memory/userfaultfd.h"

namespace spillway {
namespace {

constexpr uint64_t kMostNoteBytes = 256 * kMiB;
constexpr uint64_t kNoteBytesAtOnce = 64 * kKiB;
// The container can forge cores, and its process cannot even be killed while they are read.
constexpr uint64_t kMostHeaders = 1 << 21;
constexpr Duration kMostProcessorTimeToSearch = 5s;

// statfs() does not tell what lies under an overlay. But a mapping is of the file underneath, and a
// userfaultfd takes no other file's than one in memory.
bool maps_shared_memory(const Fd& file) {
  const auto faults = Userfaultfd::for_own_faults();
  void* const start = ::mmap(nullptr, kPageSize, PROT_NONE, MAP_PRIVATE, file.get(), 0);
  if (start == MAP_FAILED) {
    return false;
  }
  const Range page = Range::of_pages(reinterpret_cast<uintptr_t>(start), 1);
  const bool registered = faults && faults->register_missing_only(page);
  ::munmap(start, kPageSize);
  return registered;
}

// prlimit() is refused for another user's process without CAP_SYS_RESOURCE.
uint64_t soft_limit(pid_t thread, std::string_view name) {
  const std::string limits = read_file(proc_path(thread, "limits")).value_or("");
  const size_t at = limits.find(name);
  if (at == std::string::npos) {
    return 0;
  }
  const std::string_view value =
      std::string_view(limits).substr(limits.find_first_not_of(' ', at + name.size()));
  return value.starts_with("unlimited") ? UINT64_MAX : to_number(value);
}

uint64_t core_limit(pid_t thread) {
  return soft_limit(thread, "Max core file size");
}

Status whole(ssize_t done, size_t wanted) {
  if (done == static_cast<ssize_t>(wanted)) {
    return {};
  }
  return error_from_errno(done < 0 ? errno : EIO, "cannot access the file");
}

template <typename T>
Result<T> read_at(const Fd& file, uint64_t offset) {
  T value;
  TRY(whole(::pread(file.get(), &value, sizeof value, static_cast<off_t>(offset)), sizeof value));
  return value;
}

bool could_be_a_layout(std::vector<Range> ranges) {
  std::ranges::sort(ranges, {}, &Range::start);
  uintptr_t end = 0;
  uint64_t bytes = 0;
  for (const Range range : ranges) {
    if (range.start < end || range.end < range.start) {
      return false;
    }
    end = range.end;
    bytes += range.bytes();
  }
  return bytes <= kUserAddresses.bytes();
}

}  // namespace

Result<std::string> CoreFile::pattern() {
  TRY_ASSIGN(const std::string setting, read_file("/proc/sys/kernel/core_pattern"));
  if (setting.starts_with('|') || setting.starts_with('@')) {
    return failure("kernel.core_pattern hands dumps to a program, not to a file");
  }
  return setting.substr(0, setting.find('\n'));
}

Result<CoreFile> CoreFile::find(const HeldDump& dump, uintptr_t address,
                                std::span<const std::byte> mark) {
  TRY_ASSIGN(const std::string names, pattern());
  const CoreSearch search(dump.thread);
  const uid_t owner = file_owner_of(dump.thread);
  std::vector<std::byte> seen(mark.size());
  const std::vector<std::string> candidates = search.candidates(names);
  const Duration give_up_at = thread_cpu_time() + kMostProcessorTimeToSearch;
  for (const std::string& path : candidates) {
    if (thread_cpu_time() > give_up_at) {
      return failure("too many other files look like it");
    }
    auto core = open(search.open(path, O_NOFOLLOW), owner);
    // A young child may have died before it got its mark.
    const bool has_mark =
        core && core->read(address, seen) && seen != std::vector<std::byte>(mark.size());
    if (has_mark ? std::ranges::equal(seen, mark) : core && core->has_notes_of(dump)) {
      TRY_ASSIGN(core->file_, open_file(path_to(core->file_), O_RDWR));
      return core;
    }
  }
  return failure("the file cannot be found");
}

// The first note has the id and the registers of the thread that dumped. A program that is started
// again in a container may have had the same, so the file must also be new.
bool CoreFile::has_notes_of(const HeldDump& dump) const {
  constexpr uint64_t kNoteHeaderBytes = sizeof(Elf64_Nhdr) + 8;  // With its name, "CORE".
  constexpr time_t kMostSecondsOld = 60;
  if (!first_note_) {
    return false;
  }
  const auto header = read_at<Elf64_Nhdr>(file_, *first_note_);
  const auto noted = read_at<elf_prstatus>(file_, *first_note_ + kNoteHeaderBytes);
  struct stat status {};
  if (!header || header->n_type != NT_PRSTATUS || !noted || ::fstat(file_.get(), &status) < 0) {
    return false;
  }
  const auto then = std::bit_cast<user_regs_struct>(noted->pr_reg);
  return noted->pr_pid == inner_id_of(dump.thread) && then.rip == dump.instruction_pointer &&
         then.rsp == dump.stack_pointer && dump.written_at - status.st_mtime < kMostSecondsOld;
}

// The container chooses what lies at the path, so it must be a file that it could write itself.
Result<CoreFile> CoreFile::open(const Fd& handle, uid_t owner) {
  struct stat status {};
  if (::fstat(handle.get(), &status) < 0 || !S_ISREG(status.st_mode) || status.st_uid != owner) {
    return failure("not a file of the process's own");
  }
  CoreFile core;
  TRY_ASSIGN(core.file_, open_file(path_to(handle), O_RDONLY));
  TRY_ASSIGN(const auto header, read_at<Elf64_Ehdr>(core.file_, 0));
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0 || header.e_type != ET_CORE) {
    return failure("not a core dump");
  }
  uint64_t count = header.e_phnum;
  if (count == PN_XNUM) {
    TRY_ASSIGN(const auto first_section, read_at<Elf64_Shdr>(core.file_, header.e_shoff));
    count = first_section.sh_info;
  }
  if (count > kMostHeaders) {
    return failure("not the kernel's work");
  }
  const auto size = static_cast<uint64_t>(status.st_size);
  std::vector<Range> layout;
  for (uint64_t i = 0; i < count; ++i) {
    TRY_ASSIGN(const auto part,
               read_at<Elf64_Phdr>(core.file_, header.e_phoff + i * sizeof(Elf64_Phdr)));
    if (part.p_type != PT_NOTE && part.p_type != PT_LOAD) {
      return failure("not the kernel's work");
    }
    if (part.p_type == PT_LOAD && part.p_filesz > 0) {
      layout.push_back({part.p_vaddr, part.p_vaddr + part.p_filesz});
    }
    if (part.p_type == PT_NOTE) {
      core.notes_end_ = std::min({part.p_offset + part.p_filesz, size, kMostNoteBytes});
      if (part.p_offset + part.p_filesz <= size) {
        core.first_note_ = part.p_offset;
      }
    }
    const uint64_t pages = std::min(part.p_filesz, minus_or_zero(size, part.p_offset)) / kPageSize;
    if (part.p_type == PT_LOAD && pages > 0) {
      core.segments_.push_back({Range::of_pages(part.p_vaddr, pages), part.p_offset});
    }
    if (const uint64_t held = pages * kPageSize; part.p_type == PT_LOAD && held < part.p_filesz) {
      core.cut_off_.push_back(
          {{part.p_vaddr + held, part.p_vaddr + part.p_filesz}, part.p_offset + held});
    }
  }
  if (!could_be_a_layout(std::move(layout))) {
    return failure("not the kernel's work");
  }
  core.sort_segments();
  return core;
}

void CoreFile::sort_segments() {
  std::ranges::sort(segments_, {}, [](const Segment& segment) { return segment.range.end; });
}

Result<std::vector<Range>> CoreFile::extend(pid_t thread) {
  std::vector<Range> blank;
  if (cut_off_.empty()) {
    return blank;
  }
  const uint64_t length = cut_off_.back().offset + cut_off_.back().range.bytes();
  if (length > std::min(core_limit(thread), soft_limit(thread, "Max file size"))) {
    return blank;
  }
  if (::ftruncate(file_.get(), static_cast<off_t>(length)) < 0) {
    return errno_failure("the kernel cut it short, and it cannot be extended");
  }
  for (const Segment& segment : std::exchange(cut_off_, {})) {
    segments_.push_back(segment);
    blank.push_back(segment.range);
  }
  sort_segments();
  return blank;
}

// The kernel counts what it writes, and not the holes.
uint64_t CoreFile::room_under_limit_of(pid_t thread) const {
  constexpr uint64_t kBlockBytes = 512;
  const uint64_t limit = core_limit(thread);
  struct stat status {};
  if (::fstat(file_.get(), &status) < 0) {
    return 0;
  }
  return std::cmp_greater_equal(limit, status.st_size)
             ? UINT64_MAX
             : minus_or_zero(limit, status.st_blocks * kBlockBytes);
}

std::vector<Range> CoreFile::ranges() const {
  std::vector<Range> all(segments_.size());
  std::ranges::transform(segments_, all.begin(), &Segment::range);
  return all;
}

Result<off_t> CoreFile::offset_of(uintptr_t address) const {
  const auto segment = std::ranges::upper_bound(segments_, address, {},
                                                [](const Segment& each) { return each.range.end; });
  if (segment == segments_.end() || !segment->range.contains(address)) {
    return failure("{:#x} is not in the file", address);
  }
  return static_cast<off_t>(segment->offset + (address - segment->range.start));
}

Status CoreFile::read(uintptr_t address, std::span<std::byte> into) const {
  TRY_ASSIGN(const off_t offset, offset_of(address));
  return whole(::pread(file_.get(), into.data(), into.size(), offset), into.size());
}

Status CoreFile::write(uintptr_t address, std::span<const std::byte> from) const {
  TRY_ASSIGN(const off_t offset, offset_of(address));
  if (written_ + from.size() > most_written_) {
    return failure(
        "it lies in memory, where the container has room for only {} more of it; have cores "
        "written to a disk",
        format_size(most_written_));
  }
  written_ += from.size();
  return whole(::pwrite(file_.get(), from.data(), from.size(), offset), from.size());
}

bool CoreFile::is_in_memory() const {
  struct statfs system {};
  if (::fstatfs(file_.get(), &system) < 0) {
    return false;
  }
  return system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC ||
         (system.f_type == OVERLAYFS_SUPER_MAGIC && maps_shared_memory(file_));
}

void CoreFile::discard_memory() const {
  (void)!::ftruncate(file_.get(), static_cast<off_t>(notes_end_));
}

Status CoreFile::set_valid(bool valid) const {
  return whole(::pwrite(file_.get(), valid ? ELFMAG : "PART", SELFMAG, 0), SELFMAG);
}

Status CoreFile::withdraw_warning() const {
  std::string text;
  for (uint64_t offset = 0; offset < notes_end_; offset += kNoteBytesAtOnce) {
    text.resize(std::min(kNoteBytesAtOnce + kCoreWarning.size(), notes_end_ - offset));
    TRY(whole(::pread(file_.get(), text.data(), text.size(), static_cast<off_t>(offset)),
              text.size()));
    for (size_t at = text.find(kCoreWarning); at != text.npos;
         at = text.find(kCoreWarning, at + 1)) {
      TRY(whole(::pwrite(file_.get(), kCoreAllClear.data(), kCoreAllClear.size(),
                         static_cast<off_t>(offset + at)),
                kCoreAllClear.size()));
    }
  }
  return {};
}

}  // namespace spillway
