#include "os/slab_file.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <cstring>
#include <set>

#include "base/size.h"
#include "os/direct_io.h"
#include "os/slab_area.h"

namespace spillway {
namespace {

constexpr std::array<char, 8> kHeaderMagic = {'s', 'p', 'w', 's', 'l', 'a', 'b', '1'};

// For a stamp that is to prove nothing.
constexpr uint64_t kNoAuthor = 0;

// It follows the note. A copy of a file that was in use can have the latest stamps and lack pages,
// so a stamp proves something only in the file that it was written to.
struct StoredStamp {
  DiskStamp stamp;
  uint64_t file;
};

// The first page of a header. The slots follow in the next.
struct FirstPage {
  uint64_t checksum;  // Of the rest of this structure, and the slots.
  std::array<char, 8> magic;
  uint64_t position;
  uint64_t spare_position;
  uint32_t slot_count;
  uint32_t label_size;
  std::array<std::byte, SlabFile::kMaxLabelSize> label;
};

// FNV-1a. It is for accidents: what a slab holds is checked by its borrower.
uint64_t checksum_of(const FirstPage& page, std::span<const uint16_t> slots) {
  uint64_t sum = 0xcbf29ce484222325;
  for (const Bytes part : {bytes_of(page).subspan(sizeof page.checksum), std::as_bytes(slots)}) {
    for (const std::byte byte : part) {
      sum = (sum ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
    }
  }
  return sum;
}

// On btrfs, the room that is set aside would otherwise serve only the first write of each block.
void avoid_copy_on_write(const Fd& empty_file) {
  if (int flags = 0; ::ioctl(empty_file.get(), FS_IOC_GETFLAGS, &flags) == 0) {
    flags |= FS_NOCOW_FL;
    ::ioctl(empty_file.get(), FS_IOC_SETFLAGS, &flags);
  }
}

// An inode's number is used again, but not with the same time of birth.
uint64_t identity_of(const Fd& file) {
  struct statx found {};
  ::statx(file.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &found);
  return std::rotl(uint64_t{found.stx_ino}, 32) ^
         (static_cast<uint64_t>(found.stx_btime.tv_sec) * std::nano::den + found.stx_btime.tv_nsec);
}

bool is_open_elsewhere(const Fd& file) {
  ::fcntl(file.get(), F_SETSIG, SIGURG);  // Which is ignored, should the lease be broken.
  if (::fcntl(file.get(), F_SETLEASE, F_WRLCK) != 0) {
    return errno == EAGAIN;
  }
  ::fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return false;
}

uint64_t header_size_for(uint64_t slots) {
  return kPageSize + round_up(slots * sizeof(uint16_t), kPageSize);
}

uint64_t most_slots_for(uint64_t slab_size) {
  return SlabArea::can_gather(slab_size) ? slab_size / kPageSize : 0;
}

}  // namespace

SlabFile::SlabFile(Path directory, std::string name, uint64_t slab_size)
    : directory_(std::move(directory)),
      name_(std::move(name)),
      slab_size_(slab_size),
      header_size_(name_.empty() ? 0 : header_size_for(most_slots_for(slab_size))) {}

Status SlabFile::reserve_descriptor() {
  if (!file_) {
    file_.reset(::eventfd(0, EFD_CLOEXEC));  // It keeps a number until the worker has the file.
  }
  if (!file_) {
    return errno_failure("open a file in {}", directory_.string());
  }
  return {};
}

Result<uint64_t> SlabFile::take_position() {
  if (const std::lock_guard lock(mutex_); !free_.empty()) {
    const uint64_t position = free_.back();
    free_.pop_back();
    return position;
  }
  if (rlimit most{};
      ::getrlimit(RLIMIT_FSIZE, &most) == 0 && offset_of(end_) + stride() > most.rlim_cur) {
    return Error{ENOSPC, fmt::format("the files in {} have reached `ulimit -f`, which is {}",
                                     directory_.string(), format_size(most.rlim_cur))};
  }
  end_ += stride();
  return end_ - slab_size_;
}

Status SlabFile::open() {
  if (is_open_) {
    return {};
  }
  if (!name_.empty()) {
    TRY(make_private_directory(directory_));
    Result<Fd> file = open_file(directory_ / name_, O_RDWR | O_CREAT | O_EXCL, 0600);
    if (!file) {
      return file.error().code == EEXIST ? open_behind_unread_places() : file.error();
    }
    avoid_copy_on_write(*file);
    return adopt(*std::move(file));
  }
  TRY(make_directories(directory_));
  std::string name = directory_ / "pages-XXXXXX";
  Fd file(::mkostemp(name.data(), O_CLOEXEC));
  if (!file) {
    return errno_failure("create a file in {}", directory_.string());
  }
  ::unlink(name.c_str());
  avoid_copy_on_write(file);
  return adopt(std::move(file));
}

// The file has come late, or could not be loaded.
Status SlabFile::open_behind_unread_places() {
  const Path path = directory_ / name_;
  TRY_ASSIGN(Fd file, open_file(path, O_RDWR | O_NOFOLLOW));
  if (is_open_elsewhere(file)) {
    return failure("{} is in use, and may be only half restored", path.string());
  }
  const off_t size = ::lseek(file.get(), 0, SEEK_END);
  if (size < 0) {
    return errno_failure("look at {}", path.string());
  }
  file_size_ = size;
  start_ = round_up(file_size_, stride());
  spdlog::warn("the slabs in {} were not read at the start, and will be after a restart",
               path.string());
  return adopt(std::move(file));
}

Status SlabFile::adopt(Fd file) {
  static std::atomic<bool> has_warned = false;
  if (::fcntl(file.get(), F_SETFL, O_DIRECT) != 0 && !has_warned.exchange(true)) {
    spdlog::warn("{} has no direct I/O, so what is written there also takes up memory",
                 directory_.string());
  }
  if (::dup3(file.get(), file_.get(), O_CLOEXEC) < 0) {
    return errno_failure("open a file in {}", directory_.string());
  }
  identity_ = identity_of(file);
  is_open_ = true;
  return {};
}

// A file system that was read-only when the file was loaded may have been mended since.
Status SlabFile::make_writable() {
  if (is_read_only_) {
    TRY_ASSIGN(Fd file, open_file(directory_ / name_, O_RDWR | O_NOFOLLOW));
    TRY(adopt(std::move(file)));
    is_read_only_ = false;
  }
  return {};
}

Status SlabFile::prepare(uint64_t position) {
  TRY(make_writable());
  if (const uint64_t end = offset_of(position) + slab_size_; end > file_size_) {
    if (::ftruncate(file_.get(), static_cast<off_t>(end)) != 0) {
      return errno_failure("grow a file in {}", directory_.string());
    }
    file_size_ = end;
  }
  // Where the file system can't do this, or has filled up in the last moment, a write may fail.
  ::fallocate(file_.get(), FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(offset_of(position) - header_size_), static_cast<off_t>(stride()));
  return {};
}

Status SlabFile::write_header(const Header& header) const {
  CHECK(header.label.size() + header.note.size() + sizeof(StoredStamp) < kMaxLabelSize &&
        header.note.size() <= UINT8_MAX && header_size_for(header.slots.size()) <= header_size_);
  FirstPage page{
      .magic = kHeaderMagic,
      .position = offset_of(header.position),
      .spare_position = header.spare_position == 0 ? 0 : offset_of(header.spare_position),
      .slot_count = static_cast<uint32_t>(header.slots.size()),
      .label_size = static_cast<uint32_t>(header.label.size())};
  std::byte* const note_size = std::ranges::copy(header.label, page.label.data()).out;
  *note_size = static_cast<std::byte>(header.note.size());
  std::ranges::copy(bytes_of(StoredStamp{header.stamp, identity_}),
                    std::ranges::copy(header.note, note_size + 1).out);
  page.checksum = checksum_of(page, header.slots);
  const MutableBytes all = disk_buffer().first(header_size_for(header.slots.size()));
  std::ranges::fill(all, std::byte{0});
  std::ranges::copy(bytes_of(page), all.begin());
  std::ranges::copy(std::as_bytes(std::span(header.slots)), all.subspan(kPageSize).begin());
  return write_at(file_.get(), page.position - header_size_, all);
}

Status SlabFile::erase_header(uint64_t position) {
  TRY(make_writable());
  const MutableBytes zeros = disk_buffer().first(kPageSize);
  std::ranges::fill(zeros, std::byte{0});
  return is_open_ ? write_at(file_.get(), offset_of(position) - header_size_, zeros) : Status();
}

void SlabFile::give_back(uint64_t position) {
  // A place that cannot be cleared is never given to another tenant.
  if (!is_open_ || ::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                               static_cast<off_t>(offset_of(position) - header_size_),
                               static_cast<off_t>(stride())) == 0) {
    const std::lock_guard lock(mutex_);
    free_.push_back(position);
  } else if (errno != EOPNOTSUPP) {
    uncleared_.push_back(position);
    has_uncleared_ = true;
  }
}

void SlabFile::clear_again() {
  // A disk that still refuses is asked only once.
  while (!uncleared_.empty() && make_writable()) {
    const size_t count = uncleared_.size();
    const uint64_t position = uncleared_.back();
    uncleared_.pop_back();
    give_back(position);
    if (uncleared_.size() == count) {
      break;
    }
  }
  has_uncleared_ = !uncleared_.empty();
}

void SlabFile::close() {
  is_open_ = has_uncleared_ = false;
  uncleared_.clear();
  file_.reset();
}

Result<std::optional<SlabFile::Header>> SlabFile::read_header(uint64_t position) const {
  const Buffer all(header_size_);
  TRY(read_at(file_.get(), position - header_size_, all.bytes()));
  FirstPage page{};
  std::memcpy(&page, all.data(), sizeof page);
  if (page.magic != kHeaderMagic || page.position != position || page.label_size >= kMaxLabelSize ||
      (page.slot_count != 0 && page.slot_count != most_slots_for(slab_size_))) {
    return std::optional<Header>();
  }
  Header header{position,
                {page.label.begin(), page.label.begin() + page.label_size},
                page.spare_position,
                std::vector<uint16_t>(page.slot_count)};
  const Bytes rest = Bytes(page.label).subspan(page.label_size + 1);
  const Bytes note =
      rest.first(std::min(static_cast<size_t>(page.label.at(page.label_size)), rest.size()));
  header.note.assign(note.begin(), note.end());
  const Bytes after_note = rest.subspan(note.size());
  StoredStamp stored{};
  std::memcpy(&stored, after_note.data(), std::min(after_note.size(), sizeof stored));
  header.stamp = stored.stamp;
  header.stamp.author = stored.file == identity_ ? stored.stamp.author : kNoAuthor;
  const MutableBytes slots = std::as_writable_bytes(std::span(header.slots));
  std::ranges::copy(all.bytes().subspan(kPageSize, slots.size()), slots.begin());
  return page.checksum == checksum_of(page, header.slots) ? std::optional(std::move(header))
                                                          : std::nullopt;
}

Result<std::vector<SlabFile::Header>> SlabFile::load(std::vector<uint64_t>& unused,
                                                     const std::function<void()>& on_progress) {
  Result<Fd> file = open_file(directory_ / name_, O_RDWR | O_NOFOLLOW);
  if (!file) {
    TRY_ASSIGN(file, open_file(directory_ / name_, O_RDONLY | O_NOFOLLOW));
    is_read_only_ = true;
  }
  file_size_ = std::max<off_t>(::lseek(file->get(), 0, SEEK_END), 0);
  TRY(reserve_descriptor());
  TRY(adopt(*std::move(file)));
  std::vector<Header> headers;
  std::set<uint64_t> blank;
  for (; end_ < file_size_; end_ += stride()) {
    on_progress();
    // A place whose header cannot be read just now is left as it is.
    if (const auto header = read_header(end_ + header_size_); !header) {
      spdlog::warn("passing over a slab in {}: {}", (directory_ / name_).string(),
                   header.error().message);
    } else if (const std::optional<Header>& sound = *header) {
      headers.push_back(*sound);
    } else {
      blank.insert(end_ + header_size_);
    }
  }
  // Without its second place, a gathered slab still has the pages that never moved.
  for (Header& header : headers) {
    if (!header.slots.empty() && blank.erase(header.spare_position) == 0) {
      header.slots.clear();
      header.stamp.author = kNoAuthor;
    }
    // A backup that was made while the file was in use has read such a place before the stamp.
    if (!header.slots.empty() && header.spare_position < header.position) {
      header.stamp.author = kNoAuthor;
    }
  }
  unused.assign(blank.begin(), blank.end());
  return headers;
}

}  // namespace spillway
