#include "swap/inheritance.h"

#include <fcntl.h>

#include "os/spawn.h"
#include "swap/folder.h"

namespace spillway::swap {

Inheritance::Inheritance(Fd claim, std::vector<Fd> kept) : descriptors_(std::move(kept)) {
  descriptors_.insert(descriptors_.begin(), std::move(claim));
}

Inheritance Inheritance::receive(uint32_t count) {
  Inheritance inheritance;
  for (int i = 0; i < static_cast<int>(count); ++i) {
    inheritance.descriptors_.emplace_back(kFirstPassedDescriptor + i);
    ::fcntl(kFirstPassedDescriptor + i, F_SETFD, FD_CLOEXEC);
  }
  return inheritance;
}

Result<pid_t> Inheritance::start_server(pid_t predecessor) const {
  TRY_ASSIGN(const Fd nowhere, open_file("/dev/null", O_WRONLY));
  return spawn_independent(
      {folder::kProgram, "swap", "serve", "--descriptors", std::to_string(descriptors_.size()),
       "--after", std::to_string(predecessor)},
      nowhere, descriptors_);
}

Fd Inheritance::kept_for(uint32_t area) const {
  return area + 1 < descriptors_.size()
             ? Fd(::fcntl(descriptors_[area + 1].get(), F_DUPFD_CLOEXEC, 0))
             : Fd();
}

}  // namespace spillway::swap
