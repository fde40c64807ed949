#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "os/fd.h"

namespace spillway {

using Path = std::filesystem::path;

// open(2), always with O_CLOEXEC.
Result<Fd> open_file(const Path& path, int flags, mode_t mode = 0644);
Fd open_or_nothing(const Path& path, int flags, mode_t mode = 0644);
Result<std::vector<Path>> list_folder(const Path& folder);

// pread(2).
ssize_t read_at(const Fd& file, void* into, size_t bytes, off_t offset = 0);

// A path that leads to the open file, whatever has become of its name.
Path path_to(const Fd& file);

// The whole file, also where its size is unknown, as under /proc and /sys.
Result<std::string> read_file(const Path& path);

// Creates or replaces the file's contents. Not atomic, not synced.
Status write_file(const Path& path, std::string_view contents, mode_t mode = 0644);

// The same, but a reader sees the old contents or the new. Not synced.
Status replace_file(const Path& path, std::string_view contents);

// Creates a directory and its missing parents; one that exists is fine.
Status make_directories(const Path& path);

// Creates a directory for this user alone. It fails if another user could write to what is there.
Status make_private_directory(const Path& path);

// None if the directory is missing, or if another user could have put them there.
std::vector<Path> files_in_private_directory(const Path& path);

// Maps a file of `size` bytes, made of zeros if need be, that other processes map too.
Result<std::shared_ptr<void>> map_shared_file(const Path& path, size_t size);

}  // namespace spillway
