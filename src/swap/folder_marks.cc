#include "swap/folder_marks.h"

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
  constexpr Duration kLookLasts = 1s;
  if (!is_looking_.exchange(true)) {
    loop_.post([this] {
      seen_off_at_ = folder::has(folder::kOn) ? Instant::min() : monotonic_now();
      is_looking_ = false;
    });
  }
  return monotonic_now() < seen_off_at_.load() + kLookLasts;
}

}  // namespace spillway::swap
