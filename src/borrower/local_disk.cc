#include "borrower/local_disk.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "control/lasting_volumes.h"
#include "os/folder_lock.h"
#include "os/run_to_end.h"

namespace spillway {
namespace {

constexpr Duration kBusyFolderPoll = 10ms;
constexpr Duration kEmptyingPoll = 500ms;
constexpr Duration kRestAfterFailure = 30s;

// The dot makes it the folder itself, and not a link to it.
Path way_into(const Fd& folder) {
  return path_to(folder) / ".";
}

Path name_of(const DiskFolder& folder) {
  return folder.path.filename();
}

bool leads_to(const Path& path, const Fd& folder) {
  std::error_code absent;
  return std::filesystem::equivalent(path, path_to(folder), absent);
}

std::vector<Path> slab_files_in(std::span<const Fd> folders) {
  struct Copy {
    Path file;
    uint64_t arrival;
  };
  std::map<Path, Copy> latest;  // By the names of the folder and the file.
  for (const Fd& folder : folders) {
    const Path path = present_path_of(folder);
    for (const Path& file : files_in_private_directory(way_into(folder))) {
      const Copy copy{file, arrival_of(path / file.filename())};
      Copy& best = latest.try_emplace(path.filename() / file.filename(), copy).first->second;
      best = copy.arrival > best.arrival ? copy : best;
    }
  }
  std::vector<Path> files;
  files.reserve(latest.size());
  for (const auto& [name, copy] : latest) {
    files.push_back(copy.file);
  }
  return files;
}

}  // namespace

LocalDisk::LocalDisk(EventLoop& loop, DirectDisk& disk, StateFolder& state, std::string name,
                     std::function<void()> on_folder_chosen)
    : loop_(loop),
      disk_(disk),
      state_(state),
      name_(std::move(name)),
      on_folder_chosen_(std::move(on_folder_chosen)),
      has_taken_up_(state.is_new()),
      folders_(state.disk_folders().size()),
      retry_(loop.new_timer([this] { advance(); })),
      release_check_(loop.new_timer([this] { release_empty_folders(); })) {
  if (!has_taken_up_) {
    disk_.await_files();
  }
}

void LocalDisk::use(const Path& disk_directory) {
  directory_ = disk_directory;
  advance();
}

// A volume that outlasts this process must have no slabs that vanish with it.
void LocalDisk::set_limit(uint64_t limit) {
  limit_ = limit;
  disk_.set_limit(chosen_ ? limit : 0);
}

void LocalDisk::advance() {
  if (!has_taken_up_ && !take_up_folders()) {
    return retry_->set(loop_.now() + kBusyFolderPoll);
  }
  const Result<size_t> chosen = choose_folder();
  if (chosen) {
    chosen_ = *chosen;
    disk_.set_lasting_folder(way_into(folders_[*chosen]), directory_);
    set_limit(limit_);
    on_folder_chosen_();
    return release_check_->set_soon();
  }
  if (std::exchange(last_complaint_, chosen.error().message) != chosen.error().message) {
    spdlog::error(
        "{}: {}: {}", name_,
        chosen_ ? "new slabs still go to its earlier `disk_directory`" : "doing without local disk",
        last_complaint_);
  }
  retry_->set(loop_.now() + kRestAfterFailure);
}

// Fails for as long as a folder is in use. A process that was killed keeps its folders until none
// of its writes can land.
Status LocalDisk::take_up_folders() {
  TRY(state_.check_that_it_is_alone());
  std::vector<DiskFolder> records = state_.disk_folders();
  std::vector<Fd> locked(records.size());
  for (size_t i = 0; i < records.size(); ++i) {
    const Result<Fd> found = find_folder(records[i].path, records[i].handle);
    // A link can lead two paths to one folder.
    if (found && std::ranges::none_of(locked, std::bind_front(leads_to, way_into(*found)))) {
      TRY_ASSIGN(locked[i], lock_folder(way_into(*found), 0s));
      records[i].handle = FolderHandle::of(*found);
    }
  }
  std::ignore = state_.save_disk_folders(std::move(records));  // Or their paths must do.
  folders_ = std::move(locked);
  has_taken_up_ = true;
  for (const Fd& folder : folders_) {
    if (folder) {
      pinner_.add_task(pinning_of(folder));
    }
  }
  disk_.load_files(slab_files_in(folders_));
  return {};
}

// A copy of a folder is of no use, since it lacks later writes. Nor are folders that share a name:
// see arrival_of().
Result<size_t> LocalDisk::choose_folder() {
  const Path parent = volume_folders_in(directory_);
  std::vector<DiskFolder> records = state_.disk_folders();
  for (size_t i = 0; i < records.size(); ++i) {
    const Path path = parent / name_of(records[i]);
    if (std::ranges::count(records, path.filename(), name_of) == 1 && leads_to(path, folders_[i])) {
      if (std::exchange(records[i].path, path) != path) {
        std::ignore = state_.save_disk_folders(std::move(records));  // Or its handle must do.
        is_moving_ = true;
      }
      return i;
    }
  }
  const std::string number = records.empty() ? "" : fmt::format("-{}", records.size());
  TRY(add_folder(parent / (state_.marker().filename() += number)));
  return records.size();
}

Status LocalDisk::add_folder(const Path& folder) {
  TRY(make_volume_folder(folder, state_.marker()));
  TRY_ASSIGN(Fd locked, lock_folder(folder, 0s));
  std::vector<DiskFolder> records = state_.disk_folders();
  records.push_back({folder, FolderHandle::of(locked)});
  TRY(state_.save_disk_folders(std::move(records)));
  pinning_of(locked)();
  folders_.push_back(std::move(locked));
  return {};
}

void LocalDisk::release_empty_folders() {
  bool is_done = true;
  for (size_t i = 0; i < folders_.size(); ++i) {
    if (i != chosen_ && folders_[i] && !state_.disk_folders()[i].path.empty()) {
      is_moving_ = true;
      is_done &= !disk_.may_have_slabs_in(way_into(folders_[i])) && release_folder(i);
    }
  }
  if (!is_done) {
    release_check_->set(loop_.now() + kEmptyingPoll);
  } else if (std::exchange(is_moving_, false)) {
    pinner_.add_task([this, place = state_.disk_folders()[chosen_.value_or(0)].path] {
      spdlog::info("{}: all its slabs on local disk are now in {}", name_, place.string());
    });
  }
}

// Its disk may be frozen. So the files are left to the operator, and another process unpins it:
// while a thread of this one waited, no later process could have this volume's disk.
Status LocalDisk::release_folder(size_t index) {
  std::vector<DiskFolder> records = state_.disk_folders();
  records[index] = {};
  TRY(state_.save_disk_folders(std::move(records)));
  pinner_.add_task([this, folder = present_path_of(folders_[index])] {
    if (const Status unpinned = run_to_end({"/usr/bin/chattr", "-a", folder}); !unpinned) {
      spdlog::warn("{}: {} is no longer in use, but may resist deletion: {}", name_,
                   folder.string(), unpinned.error().message);
    }
  });
  return {};
}

std::function<void()> LocalDisk::pinning_of(const Fd& folder) const {
  return [this, way = way_into(folder), marker = state_.marker()] {
    if (const Status pinned = pin_volume_folder(way, marker); !pinned) {
      spdlog::warn(
          "{}: do not delete or move `disk_directory` while this volume lasts, since nothing "
          "prevents that, and a revival would lose the pages there: {}",
          name_, pinned.error().message);
    }
  };
}

}  // namespace spillway
