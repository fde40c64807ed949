#include "borrower/disk_folders.h"

#include <algorithm>

#include "base/text.h"
#include "control/lasting_volumes.h"
#include "volume/state_file.h"

namespace spillway {
namespace {

constexpr const char* kDiskFoldersFile = "disk-folders";
// Only earlier versions put anything in these two. See docs/state-format.md.
constexpr const char* kMovesFile = "moves";
constexpr const char* kArrivalSuffix = ".arrival";

// For each folder, the list has one of these and then the path.
struct StoredFolder {
  FolderHandle handle;
  uint32_t path_size;
};

std::string_view as_text(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

Result<std::vector<DiskFolder>> read_list(StateStore& store) {
  TRY_ASSIGN(const StateFile file, StateFile::open(store, kDiskFoldersFile));
  std::vector<DiskFolder> folders;
  for (Bytes rest = file.fixed(); !rest.empty();) {
    const auto stored = decode_front<StoredFolder>(rest);
    if (!stored || sizeof *stored + stored->path_size > rest.size()) {
      return damaged_state(kDiskFoldersFile);
    }
    folders.push_back({as_text(rest.subspan(sizeof *stored, stored->path_size)), stored->handle});
    rest = rest.subspan(sizeof *stored + stored->path_size);
  }
  return folders;
}

}  // namespace

Status write_disk_folders(StateStore& store, std::span<const DiskFolder> folders,
                          const Path& first) {
  std::string list;
  for (const auto& [path, handle] : folders) {
    const StoredFolder stored{handle, static_cast<uint32_t>(path.native().size())};
    list.append(as_text(bytes_of(stored))).append(path.native());
  }
  TRY(StateFile::write(store, kDiskFoldersFile, std::as_bytes(std::span(list))));
  const auto is_elsewhere = [&](const DiskFolder& one) {
    return !one.path.empty() && one.path != first;
  };
  if (std::ranges::any_of(folders, is_elsewhere)) {
    return StateFile::write_unreadable(store, kMovesFile);
  }
  store.remove(kMovesFile);
  return {};
}

Result<std::vector<DiskFolder>> read_disk_folders(StateStore& store, const Path& first) {
  TRY_ASSIGN(const std::vector<std::string> names, store.list());
  if (std::ranges::count(names, kDiskFoldersFile) != 0) {
    return read_list(store);
  }
  std::vector<DiskFolder> folders{{first}};
  if (std::ranges::count(names, kMovesFile) != 0) {
    TRY_ASSIGN(const StateFile file, StateFile::open(store, kMovesFile));
    for (const std::string_view directory : split(as_text(file.fixed()), '\0')) {
      folders.push_back({volume_folders_in(directory) / first.filename()});
    }
  }
  return folders;
}

// The note has the file's path, which tells it from a copy of the two, and then a time.
uint64_t arrival_of(const Path& file) {
  const std::string note = read_file(Path(file) += kArrivalSuffix).value_or("");
  const std::string path = file.string() + '\n';
  return note.starts_with(path) ? to_number(note.substr(path.size())) : 0;
}

}  // namespace spillway
