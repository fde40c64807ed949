#include "os/signal_watch.h"

#include <sys/signalfd.h>

#include <csignal>

namespace spillway {

Result<SignalWatch> SignalWatch::start(EventLoop& loop, std::initializer_list<int> signals,
                                       std::function<void(int)> on_signal) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) {
    sigaddset(&set, signal);
  }
  SignalWatch watch;
  watch.signals_.reset(::signalfd(-1, &set, SFD_CLOEXEC | SFD_NONBLOCK));
  if (!watch.signals_ || ::pthread_sigmask(SIG_BLOCK, &set, nullptr) != 0) {
    return errno_failure("watch for signals");
  }
  const int fd = watch.signals_.get();
  auto deliver = [fd, on_signal = std::move(on_signal)](uint32_t) {
    signalfd_siginfo signal{};
    if (::read(fd, &signal, sizeof(signal)) == sizeof(signal)) {
      on_signal(static_cast<int>(signal.ssi_signo));
    }
  };
  TRY_ASSIGN(watch.watch_, loop.watch(fd, EPOLLIN, std::move(deliver)));
  return watch;
}

}  // namespace spillway
