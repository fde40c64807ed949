#include "os/memory_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/size.h"
#include "base/text.h"
#include "env/memory.h"
#include "os/folder_lock.h"

namespace spillway {
namespace {

// A process that has been killed holds its lock for a moment.
constexpr Duration kTimeToUnlock = 5s;
constexpr size_t kMaxEarlierFolders = 4;
constexpr const char* kTableName = "records-1";

// The kernel copies a page of a write without looking for signals, so no kill tears one.
struct alignas(kPageSize) TablePage {
  MemoryFolder::FileNumber file;
  uint32_t size;  // Zero if the slot is free.
  std::array<std::byte, MemoryRecord::kMaxSize> contents;
};
static_assert(sizeof(TablePage) == kPageSize);

std::string file_name_of(MemoryFolder::FileNumber file) {
  return std::to_string(static_cast<uint32_t>(file));
}

off_t position_of(MemoryFolder::Slot slot) {
  return static_cast<off_t>(static_cast<uint32_t>(slot) * kPageSize);
}

// One that is mounted nowhere is not listed, and has come from make_unswappable_file_system().
bool is_mounted_without_noswap(dev_t device) {
  const std::string mounts = read_file("/proc/self/mountinfo").value_or("");
  const std::string wanted = fmt::format(" {}:{} ", major(device), minor(device));
  return std::ranges::any_of(split(mounts, '\n'), [&](std::string_view line) {
    return line.find(wanted) != std::string_view::npos &&
           line.find(",noswap") == std::string_view::npos;
  });
}

Status check_is_never_swapped(const Path& folder) {
  struct statfs system {};
  struct stat entry {};
  if (::statfs(folder.c_str(), &system) != 0 || ::stat(folder.c_str(), &entry) != 0) {
    return errno_failure("look at {}", folder.string());
  }
  if (system.f_type != RAMFS_MAGIC &&
      (system.f_type != TMPFS_MAGIC || is_mounted_without_noswap(entry.st_dev))) {
    return failure("{} is neither a tmpfs with `noswap` nor a ramfs", folder.string());
  }
  return {};
}

// A tmpfs that has a size, or any under strict overcommit, may refuse a page when it is first
// touched, and that is a SIGBUS. Either can be set at any time. Reserving always would make each
// lease wait for its pages.
bool reserve_if_refusable(const Fd& file) {
  struct statfs system {};
  struct stat entry {};
  if (::fstatfs(file.get(), &system) != 0 || ::fstat(file.get(), &entry) != 0) {
    return false;
  }
  const bool is_refusable =
      system.f_blocks != 0 || read_file("/proc/sys/vm/overcommit_memory").value_or("") == "2\n";
  return !is_refusable || entry.st_blocks * S_BLKSIZE >= entry.st_size ||
         ::fallocate(file.get(), 0, 0, entry.st_size) == 0 || errno == EOPNOTSUPP;
}

Fd make_file_system(const char* type, std::initializer_list<std::array<const char*, 2>> options) {
  const Fd context(::fsopen(type, FSOPEN_CLOEXEC));
  const auto set = [&](const auto& option) {
    const auto [key, value] = option;
    const auto command = value != nullptr ? FSCONFIG_SET_STRING : FSCONFIG_SET_FLAG;
    return ::fsconfig(context.get(), command, key, value, 0) == 0;
  };
  if (!context || !std::ranges::all_of(options, set) ||
      ::fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return {};
  }
  return Fd(::fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
}

}  // namespace

Result<Fd> make_unswappable_file_system() {
  Fd mount = make_file_system(
      "tmpfs", {{"noswap", nullptr}, {"huge", "within_size"}, {"size", "0"}, {"mode", "0700"}});
  if (!mount && !(mount = make_file_system("ramfs", {{"mode", "0700"}}))) {
    return errno_failure("make a file system in memory");
  }
  return mount;
}

Result<std::unique_ptr<MemoryFolder>> MemoryFolder::open(const Path& path) {
  TRY(check_is_never_swapped(path.parent_path()));
  TRY(make_private_directory(path));
  TRY_ASSIGN(Fd folder, lock_folder(path, kTimeToUnlock));
  TRY_ASSIGN(Fd table, open_file(path / kTableName, O_RDWR | O_CREAT, 0600));
  return std::unique_ptr<MemoryFolder>(new MemoryFolder(path, std::move(folder), std::move(table)));
}

// Beside the folder, since earlier releases refuse one that has any other file in it.
std::vector<Path> MemoryFolder::note_disk_folder(const Path& folder) const {
  const Path list = path_.string() + ".disks";
  const std::string noted = read_file(list).value_or("");
  std::string lines = folder.string() + '\n';
  std::vector<Path> earlier;
  for (const Path line : split(noted, '\n')) {
    if (line != folder && line.filename() == folder.filename() &&
        earlier.size() < kMaxEarlierFolders) {
      earlier.push_back(line);
      lines += line.string() + '\n';
    }
  }
  if (const Status written = lines == noted ? Status() : replace_file(list, lines); !written) {
    spdlog::warn(
        "drain before the next change of `disk_directory`, since this one cannot be noted: {}",
        written.error().message);
  }
  return earlier;
}

Result<std::vector<MemoryFolder::Entry>> MemoryFolder::load() {
  std::set<FileNumber> unnamed;
  TRY_ASSIGN(const std::vector<Path> files, list_folder(path_));
  for (const Path& file : files) {
    if (const auto number = parse_number<uint32_t>(file.filename().native())) {
      unnamed.insert(FileNumber{*number});
      last_file_number_ = std::max(last_file_number_, *number);
    } else if (file.filename() != kTableName) {
      return failure("{} is from a later version. Start that and drain it, or remove the folder",
                     file.string());
    }
  }
  std::vector<Entry> entries;
  for (TablePage page{};
       read_at(table_, &page, sizeof(page), position_of(Slot{slot_count_})) == sizeof(page);) {
    const Slot slot{slot_count_++};
    if (page.size == 0 || page.size > page.contents.size() ||
        (page.file != FileNumber::kNone && unnamed.erase(page.file) == 0)) {
      give_back(slot);
    } else {
      entries.push_back({slot, page.file, {page.contents.data(), &page.contents[0] + page.size}});
    }
  }
  std::ranges::for_each(unnamed, std::bind_front(&MemoryFolder::remove_slab, this));
  return entries;
}

MemoryFolder::FileNumber MemoryFolder::next_file_number() {
  last_file_number_ = last_file_number_ % UINT32_MAX + 1;
  return FileNumber{last_file_number_};
}

Result<Fd> MemoryFolder::create_slab(FileNumber file, uint64_t size) const {
  Fd slab(::openat(folder_.get(), file_name_of(file).c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC,
                   0600));
  if (slab && ::ftruncate(slab.get(), static_cast<off_t>(size)) == 0 &&
      reserve_if_refusable(slab)) {
    return slab;
  }
  Error error = errno_failure("make a slab in {}", path_.string());
  if (slab) {
    remove_slab(file);
  }
  return error;
}

Result<Fd> MemoryFolder::open_slab(FileNumber file) const {
  TRY_ASSIGN(Fd slab, open_file(path_ / file_name_of(file), O_RDWR));
  if (!reserve_if_refusable(slab)) {
    return errno_failure("find memory for the rest of a slab in {}", path_.string());
  }
  return slab;
}

// An earlier agent may live on in a thread that waits for swap, and so may its mappings.
void MemoryFolder::remove_slab(FileNumber file) const {
  const std::string name = file_name_of(file);
  const Fd emptied(::openat(folder_.get(), name.c_str(), O_WRONLY | O_TRUNC | O_CLOEXEC));
  ::unlinkat(folder_.get(), name.c_str(), 0);
}

// The first write takes the page, so that no later one can fail.
Result<MemoryFolder::Slot> MemoryFolder::take_slot() {
  if (free_slots_.empty()) {
    if (!try_to_write(Slot{slot_count_}, FileNumber::kNone, {})) {
      return errno_failure("add a record in {}", path_.string());
    }
    return Slot{slot_count_++};
  }
  const Slot slot = free_slots_.back();
  free_slots_.pop_back();
  return slot;
}

void MemoryFolder::write(Slot slot, FileNumber file, Bytes contents) const {
  CHECK(try_to_write(slot, file, contents));
}

void MemoryFolder::give_back(Slot slot) {
  write(slot, FileNumber::kNone, {});
  free_slots_.push_back(slot);
}

bool MemoryFolder::try_to_write(Slot slot, FileNumber file, Bytes contents) const {
  TablePage page{file, static_cast<uint32_t>(contents.size()), {}};
  CHECK(contents.size() <= page.contents.size());
  std::ranges::copy(contents, page.contents.begin());
  return ::pwrite(table_.get(), &page, sizeof(page), position_of(slot)) == sizeof(page);
}

}  // namespace spillway
