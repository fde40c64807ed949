#include "agent/volume_folder_cleanup.h"

#include <spdlog/spdlog.h>

#include "control/lasting_volumes.h"
#include "os/folder_lock.h"

namespace spillway {
namespace {

constexpr Duration kFolderCleanupInterval = 5s;

}  // namespace

VolumeFolderCleanup::VolumeFolderCleanup(Clock& clock, const Path& disk_directory)
    : clock_(clock),
      folders_(volume_folders_in(disk_directory)),
      timer_(clock.new_timer([this] { start_pass(); })) {
  timer_->set_soon();
}

void VolumeFolderCleanup::start_pass() {
  if (!is_busy_.exchange(true)) {
    worker_.add_task([this] {
      remove_abandoned();
      is_busy_ = false;
    });
  }
  timer_->set(clock_.now() + kFolderCleanupInterval);
}

void VolumeFolderCleanup::remove_abandoned() {
  for (const Path& entry : files_in_private_directory(folders_)) {
    const Path folder = folders_ / entry.stem();
    if (!is_volume_folder_abandoned(folder)) {
      continue;
    }
    // A process that is still running can do without its state, but not without these.
    if (const Result<Fd> lock = lock_folder(folder, 0s); !lock && lock.error().code != ENOENT) {
      continue;
    }
    if (const Status removed = remove_volume_folder(folder);
        !removed && !std::exchange(has_warned_, true)) {
      spdlog::warn("a dead volume's files stay on the disk: {}", removed.error().message);
    }
  }
}

}  // namespace spillway
