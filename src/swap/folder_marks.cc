#include "swap/folder_marks.h"

#include "os/pid_file.h"
#include "swap/folder.h"

namespace spillway::swap {

void FolderMarks::note_whether_swept(bool works) {
  const Sweeping latest = works ? Sweeping::kWorks : Sweeping::kFails;
  if (sweeping_.exchange(latest) == latest) {
    return;
  }
  loop_.post([this] {
    if (sweeping_ == Sweeping::kWorks) {
      ::unlink(folder::kUnswept.c_str());
    } else {
      (void)write_file(folder::kUnswept, "");
    }
  });
}

bool FolderMarks::is_being_turned_off() {
  return look_again(seen_off_at_);
}

bool FolderMarks::is_being_forced_off() {
  return look_again(seen_forced_at_);
}

// Whether the last look saw the mark.
bool FolderMarks::look_again(const std::atomic<Instant>& seen_at) {
  constexpr Duration kLookLasts = 1s;
  if (!is_looking_.exchange(true)) {
    loop_.post([this] {
      seen_off_at_ = folder::has(folder::kOn) ? Instant::min() : monotonic_now();
      seen_forced_at_ = pid_file_owner(folder::kForcePid) ? monotonic_now() : Instant::min();
      is_looking_ = false;
    });
  }
  return monotonic_now() < seen_at.load() + kLookLasts;
}

}  // namespace spillway::swap
