// Preloaded into a pager, stalls it around the reading of a userfaultfd: for long before the first
// read after the file $STALL_TRIGGER has been made, and briefly after each read of a discard or an
// unmapping, and before each registration of the program's memory. With $SLOW_AFTER_MOVES, so it
// does after a move.
//
// With $PHANTOM_CHANGE, the layout also seems to be changing just before the long stall, as it does
// while a fork is failing or the last event's thread has yet to run. A thread in the call numbered
// $HIDDEN_CALL seems to be in munmap(), somewhere else, so that its event is a surprise. One in
// $RUNNING_CALL seems to be running, and then the pager also stalls on finding a thread in mmap().
// One in $LATER_HIDDEN_CALL is hidden only while a long stall is due, from the fifth on. One in
// $WOKEN_CALL seems to be running from the long stall until a discard has been read, which
// another long stall follows. In place of a number, "worker" stands for those of an io_uring. With
// $NO_FREEZER, no cgroup can be made to freeze a thread in.

#include <linux/ioctl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

namespace {

constexpr useconds_t kLongStall = 300'000;
constexpr useconds_t kBriefStall = 3'000;
const char* const trigger = getenv("STALL_TRIGGER");
const bool phantom_change = getenv("PHANTOM_CHANGE") != nullptr;
const bool slow_after_moves = getenv("SLOW_AFTER_MOVES") != nullptr;
const char* const hidden_call = getenv("HIDDEN_CALL");
const char* const later_hidden_call = getenv("LATER_HIDDEN_CALL");
std::atomic<int> long_stalls = 0;
const char* const woken_call = getenv("WOKEN_CALL");
std::atomic<bool> awaits_discard = false;
const char* const running_call = getenv("RUNNING_CALL");

bool tells_of_call(std::string_view text, const char* number) {
  if (number != nullptr && std::string_view(number) == "worker") {  // It has no stack, and no code.
    return text.ends_with(" 0x0 0x0\n") && text.find('(') == std::string_view::npos;
  }
  return number != nullptr && text.starts_with(number) &&
         text.substr(strlen(number)).starts_with(" 0x");
}

}  // namespace

extern "C" ssize_t read(int descriptor, void* buffer, size_t length) {
  const bool message = length == sizeof(uffd_msg);
  if (message && trigger != nullptr && unlink(trigger) == 0) {
    ++long_stalls;
    awaits_discard = true;
    usleep(kLongStall);
  }
  const ssize_t got = syscall(SYS_read, descriptor, buffer, length);
  const int event = message && got > 0 ? static_cast<uffd_msg*>(buffer)->event : 0;
  if (event == UFFD_EVENT_REMOVE && awaits_discard.exchange(false) && woken_call != nullptr) {
    usleep(kLongStall);
  }
  if (event == UFFD_EVENT_REMOVE || event == UFFD_EVENT_UNMAP ||
      (event == UFFD_EVENT_REMAP && slow_after_moves)) {
    usleep(kBriefStall);
  }
  return got;
}

extern "C" ssize_t pread(int descriptor, void* buffer, size_t length, off_t offset) {
  const ssize_t got = syscall(SYS_pread64, descriptor, buffer, length, offset);
  auto* text = static_cast<char*>(buffer);
  const std::string_view answer(text, got > 0 ? got : 0);
  if (tells_of_call(answer, hidden_call) ||
      (long_stalls >= 4 && tells_of_call(answer, later_hidden_call) &&
       access(trigger, F_OK) == 0)) {
    return snprintf(text, length, "11 0x1000 0x1000 0x0 0x0 0x0 0x0 0x1000 0x1000");
  }
  if (tells_of_call(answer, running_call) ||
      (awaits_discard && tells_of_call(answer, woken_call))) {
    return snprintf(text, length, "running");
  }
  if (running_call != nullptr && tells_of_call(answer, "9")) {
    usleep(kBriefStall);
  }
  return got;
}

extern "C" int mkdir(const char* path, mode_t mode) {
  if (getenv("NO_FREEZER") != nullptr && strstr(path, "frozen-thread") != nullptr) {
    errno = EOPNOTSUPP;
    return -1;
  }
  return static_cast<int>(syscall(SYS_mkdir, path, mode));
}

extern "C" int stalling_ioctl(int descriptor, unsigned long request, void* argument) asm("ioctl");
int stalling_ioctl(int descriptor, unsigned long request, void* argument) {
  if (request == UFFDIO_REGISTER &&
      (static_cast<uffdio_register*>(argument)->mode & UFFDIO_REGISTER_MODE_WP) != 0) {
    usleep(kBriefStall);
  }
  if (pollfd message{descriptor, POLLIN, 0}; request == UFFDIO_CONTINUE && phantom_change &&
                                             access(trigger, F_OK) == 0 &&
                                             poll(&message, 1, 0) > 0) {
    errno = EAGAIN;
    return -1;
  }
  return static_cast<int>(syscall(SYS_ioctl, descriptor, request, argument));
}
