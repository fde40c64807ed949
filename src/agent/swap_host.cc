#include "agent/swap_host.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "os/pid_file.h"
#include "os/pidfd.h"
#include "os/spawn.h"
#include "swap/folder.h"
#include "swap/host_tuning.h"
#include "swap/kernel_swap.h"
#include "swap/switch.h"

namespace spillway {
namespace {

constexpr Duration kServerCheckInterval = 500ms;
constexpr Duration kUseCheckInterval = 5s;
constexpr Duration kFitnessCheckInterval = 5s;

bool swap_has_lost_its_server() {
  return swap::folder::is_created() && !swap::folder::has_server();
}

bool all_areas_are_on() {
  return swap::folder::has(swap::folder::kOn) && !swap::has_lost_an_area();
}

}  // namespace

bool SwapHost::is_ours() const {
  const Result<swap::Settings> present = swap::folder::read_settings();
  if (!present && swap::folder::is_created()) {
    return was_ours_;  // As when this process is short of descriptors.
  }
  return was_ours_ = present && present->agent_socket == settings_.agent_socket;
}

SwapHost::SwapHost(EventLoop& loop, swap::Settings settings, const SwapFitness& fitness)
    : loop_(loop),
      settings_(std::move(settings)),
      fitness_(fitness),
      program_(std::filesystem::read_symlink("/proc/self/exe")),
      next_use_check_(loop.now() + (is_ours() ? kUseCheckInterval : 0s)),
      server_check_(loop.new_timer([this] { check_server(); })) {
  if (is_ours()) {
    turn_on([](const Status&) {});
  } else if (swap_has_lost_its_server()) {
    run(recovering_, {"recover"}, [](const Status&) {});
  }
}

void SwapHost::need_swap(Done done) {
  if (const Status fit = is_ours() ? fitness_.check_while_on() : Status(); !fit) {
    return done(fit);
  }
  if (turning_on_.pid == 0 && is_ours() && swap::folder::has_server() && all_areas_are_on()) {
    return done({});
  }
  turn_on(std::move(done));
}

// A swap that is on already needs its server, whatever the host has become.
void SwapHost::turn_on(Done done) {
  server_check_->set(loop_.now() + kServerCheckInterval);
  const Status fit = is_ours() && swap::count_areas() != 0 ? Status() : fitness_.check();
  const std::string obstacle = fit ? "" : fit.error().message;
  if (std::exchange(obstacle_, obstacle) != obstacle && !fit) {
    spdlog::warn("this host lends, but pages no container: {}", obstacle);
  }
  if (!fit) {
    next_fitness_check_ = loop_.now() + kFitnessCheckInterval;
    return done(fit);
  }
  run(turning_on_, {"on", "--settings", settings_.to_string()}, std::move(done));
}

void SwapHost::turn_off_if_unfit_and_unused() {
  if (const Status fit = fitness_.check_while_on(); !fit && !is_needed_()) {
    next_use_check_ = next_fitness_check_ = loop_.now() + kUseCheckInterval;
    obstacle_ = fit.error().message;
    spdlog::warn("turning swap off: {}", obstacle_);
    run(turning_off_, {"off", "--only-of", settings_.agent_socket}, [](const Status&) {});
  }
}

bool SwapHost::is_on() const {
  return is_ours() && swap::folder::has(swap::folder::kOn);
}

bool SwapHost::takes_pages() const {
  return is_on() && !pid_file_owner(swap::folder::kEmptyingPid);
}

void SwapHost::stop_renewing() const {
  if (is_renewing()) {
    (void)send_signal(renewing_.process, SIGTERM);
  }
}

swap::Settings SwapHost::in_force() const {
  return is_ours() ? swap::folder::read_settings().value_or(settings_) : settings_;
}

std::vector<std::string> SwapHost::holds_back(const swap::Settings& wanted) const {
  if (is_ours()) {
    return in_force().changes_in(wanted);
  }
  const Result<swap::Settings> present = swap::folder::read_settings();
  return present && present->is_of_the_same_host_as(settings_) ? std::vector<std::string>{"socket"}
                                                               : std::vector<std::string>();
}

bool SwapHost::lacks_server() const {
  return is_ours() && !pid_file_owner(swap::folder::kServerPid);
}

bool SwapHost::lacks_standby() const {
  return is_ours() && !pid_file_owner(swap::folder::kStandbyPid);
}

void SwapHost::keep_descriptors() {
  if (is_ours() && !swap::folder::has(swap::folder::kClosed)) {
    keeper_.keep(areas());
  } else {
    keeper_.let_go();
  }
}

bool SwapHost::needs_recovery() const {
  return (swap_has_lost_its_server() || swap::folder::has(swap::folder::kClosed) ||
          (is_needed_() && (!all_areas_are_on() || swap::lacks_swappiness()))) &&
         !swap::is_being_turned_off();
}

void SwapHost::check_server() {
  keep_descriptors();
  if (next_use_check_ <= loop_.now() && turning_on_.pid == 0 && turning_off_.pid == 0 &&
      is_ours()) {
    turn_off_if_unfit_and_unused();
  }
  if (!obstacle_.empty() && !is_ours() && next_fitness_check_ <= loop_.now() &&
      fitness_.is_meant_to_page()) {
    turn_on([](const Status&) {});
  }
  if (turning_on_.pid == 0 && is_ours() && needs_recovery()) {
    run(recovering_, {"recover"}, [](const Status&) {});
  }
  server_check_->set(loop_.now() + kServerCheckInterval);
}

void SwapHost::run(Command& command, std::vector<std::string> arguments, Done done) {
  server_check_->set(loop_.now() + kServerCheckInterval);
  command.waiters.push_back(std::move(done));
  if (command.pid != 0) {
    return;
  }
  if (const Status spawned = spawn(command, std::move(arguments)); !spawned) {
    finish(command, spawned);
  }
}

// The command logs its own errors, and prints the one that it fails with.
Status SwapHost::spawn(Command& command, std::vector<std::string> arguments) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) < 0) {
    return errno_failure("start `spillway swap`");
  }
  command.output.reset(ends[0]);
  arguments.insert(arguments.begin(), {program_, "swap"});
  TRY_ASSIGN(command.pid, spawn_independent(arguments, Fd(ends[1])));
  TRY_ASSIGN(command.process, open_pidfd(command.pid));
  TRY_ASSIGN(command.exit_watch,
             loop_.watch(command.process.get(), EPOLLIN, [this, &command](uint32_t) {
               int status = 0;
               ::waitpid(command.pid, &status, 0);
               std::array<char, PIPE_BUF> reason{"`spillway swap` died"};
               const ssize_t got = ::read(command.output.get(), reason.data(), reason.size());
               const std::string text = got > 0 ? std::string(reason.data(), got) : reason.data();
               keep_descriptors();
               finish(command, status == 0 ? Status() : failure("{}", text));
             }));
  return {};
}

void SwapHost::finish(Command& command, const Status& status) {
  const Command ended = std::exchange(command, {});
  for (const Done& done : ended.waiters) {
    done(status);
  }
}

}  // namespace spillway
