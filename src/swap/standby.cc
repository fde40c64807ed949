#include "swap/standby.h"

#include <sched.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <thread>

#include "os/pid_file.h"
#include "os/pidfd.h"
#include "swap/folder.h"

namespace spillway::swap {
namespace {

constexpr Duration kShortestStandbyLife = 1s;  // So that one which cannot run costs little.
constexpr Duration kReadinessCheckInterval = 10ms;

}  // namespace

Standby::Standby(EventLoop& loop, const Inheritance& inheritance)
    : loop_(loop),
      inheritance_(inheritance),
      restart_(loop.new_timer([this] { start(); })),
      readiness_check_(loop.new_timer([this] { check_readiness(); })) {
  start();
}

void Standby::replace(std::function<void()> on_ready) {
  if (const Status started = try_start(); !started) {
    spdlog::error("the swap server stays as it is: {}", started.error().message);
    return;
  }
  on_ready_ = std::move(on_ready);
  check_readiness();
}

void Standby::dismiss() {
  restart_->cancel();
  exit_watch_.reset();
  process_.reset();
  if (const pid_t pid = std::exchange(pid_, 0)) {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
}

void Standby::start() {
  if (const Status started = try_start(); !started) {
    spdlog::error("the swap server has no standby: {}", started.error().message);
    restart_->set(loop_.now() + kShortestStandbyLife);
  }
}

// The new one has the descriptors before the old one loses them.
Status Standby::try_start() {
  TRY_ASSIGN(const pid_t pid, inheritance_.start_server(::getpid()));
  dismiss();
  pid_ = pid;
  started_at_ = loop_.now();
  TRY_ASSIGN(process_, open_pidfd(pid));
  TRY_ASSIGN(exit_watch_, loop_.watch(process_.get(), EPOLLIN, [this](uint32_t) {
    spdlog::warn("the swap server's standby has died; starting another");
    dismiss();
    restart_->set(started_at_ + kShortestStandbyLife);
  }));
  return {};
}

void Standby::check_readiness() {
  if (pid_file_owner(folder::kStandbyPid) == pid_) {
    return on_ready_();
  }
  readiness_check_->set(loop_.now() + kReadinessCheckInterval);
}

void give_way_to(pid_t predecessor) {
  // It has inherited real-time priority, and is about to clear a hundred megabytes.
  constexpr sched_param kOrdinary{};
  ::sched_setscheduler(0, SCHED_OTHER, &kOrdinary);
  while (::getppid() == predecessor &&
         read_file(folder::kServing).value_or("") != fmt::format("{}\n", predecessor)) {
    std::this_thread::sleep_for(kReadinessCheckInterval);
  }
}

Status stand_by_for(pid_t predecessor) {
  const Result<Fd> process = open_pidfd(predecessor);
  if (::getppid() != predecessor) {
    return {};
  }
  TRY(process);
  // The standby that this one replaces may hold the file for another moment.
  Result<Fd> claim = claim_pid_file(folder::kStandbyPid);
  while (!await_exit(*process, claim ? 1h : kReadinessCheckInterval)) {
    if (!claim) {
      claim = claim_pid_file(folder::kStandbyPid);
    }
  }
  return {};
}

}  // namespace spillway::swap
