#include "pager/process/cgroups/setting_changes.h"

#include <fcntl.h>
#include <sys/signalfd.h>

#include <csignal>

namespace spillway {

SettingChanges::SettingChanges(const Cgroup& cgroup) {
  // A signalfd also takes what is sent to the whole process, and this is one of the few signals
  // that `run` does not pass on to its command.
  constexpr int kSignal = SIGSYS;
  sigset_t notice;
  sigemptyset(&notice);
  sigaddset(&notice, kSignal);
  ::pthread_sigmask(SIG_BLOCK, &notice, nullptr);
  signals_.reset(::signalfd(-1, &notice, SFD_CLOEXEC | SFD_NONBLOCK));
  folder_.reset(::open(cgroup.path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const f_owner_ex this_thread{F_OWNER_TID, ::gettid()};
  if (::fcntl(folder_.get(), F_SETSIG, kSignal) == 0 &&
      ::fcntl(folder_.get(), F_SETOWN_EX, &this_thread) == 0) {
    ::fcntl(folder_.get(), F_NOTIFY, DN_MODIFY | DN_MULTISHOT);
  }
}

void SettingChanges::clear() const {
  signalfd_siginfo notice{};
  (void)!::read(signals_.get(), &notice, sizeof notice);
}

}  // namespace spillway
