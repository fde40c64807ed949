#include "swap/server_control.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <thread>

#include "base/clock.h"
#include "block/command_ring.h"
#include "block/device_record.h"
#include "container/procfs.h"
#include "os/pid_file.h"
#include "swap/folder.h"
#include "swap/inheritance.h"

namespace spillway::swap {
namespace {

constexpr Duration kServerStartPatience = 60s;
constexpr Duration kServerStopPatience = 10s;
constexpr Duration kServerPollInterval = 20ms;  // The server may need this very processor.

bool await(Duration patience, const std::function<bool()>& condition) {
  const Instant deadline = monotonic_now() + patience;
  while (!condition()) {
    if (monotonic_now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(kServerPollInterval);
  }
  return true;
}

void signal_server_and_standby(int signal) {
  for (const Path& file : {folder::kStandbyPid, folder::kServerPid}) {
    // Zero stands for a process in a PID namespace that we cannot see.
    if (const pid_t pid = pid_file_owner(file).value_or(0); pid > 0) {
      ::kill(pid, signal);
    }
  }
}

// Gives the id of a server that serves, and is not `former`.
Result<pid_t> await_serving(pid_t former = 0) {
  pid_t server = 0;
  const auto serves = [&] {
    server = pid_file_owner(folder::kServerPid).value_or(0);
    return server != former &&
           read_file(folder::kServing).value_or("") == fmt::format("{}\n", server);
  };
  await(kServerStartPatience,
        [&] { return serves() || folder::has(folder::kFailure) || !folder::has_server(); });
  if (!serves()) {
    return failure("the swap server did not start: {}",
                   read_file(folder::kFailure).value_or("see the agent's log"));
  }
  return server;
}

Status link_to_this_program() {
  const Path link = Path(folder::kProgram) += ".new";
  const Path program = std::filesystem::read_symlink("/proc/self/exe");
  ::unlink(link.c_str());
  if (::symlink(program.c_str(), link.c_str()) != 0 ||
      ::rename(link.c_str(), folder::kProgram.c_str()) != 0) {
    return errno_failure("link {}", folder::kProgram.string());
  }
  ::unlink(folder::kFailure.c_str());  // It may have been another program's.
  return {};
}

}  // namespace

Status start_server(std::vector<Fd> kept) {
  TRY(link_to_this_program());
  TRY_ASSIGN(Fd claim, folder::claim_for_server());
  TRY(Inheritance(std::move(claim), std::move(kept)).start_server());
  TRY(await_serving());
  return {};
}

Status check_a_successor_could_serve() {
  TRY_ASSIGN(const block::DeviceRecord device, block::DeviceRecord::read(folder::device_of(0)));
  if (device.transport != block::Transport::kUblk) {
    return {};
  }
  const Result<block::CommandRing> ring = block::CommandRing::create(1);
  return ring ? Status()
              : ring.error().within(
                    "no other server could take the swap over; check kernel.io_uring_disabled");
}

Status upgrade_server() {
  TRY(link_to_this_program());
  TRY_ASSIGN(const pid_t server, await_serving());
  std::error_code gone;
  if (!std::filesystem::equivalent("/proc/self/exe", fmt::format("/proc/{}/exe", server), gone)) {
    TRY(check_a_successor_could_serve());
    ::kill(server, SIGHUP);
    TRY(await_serving(server));
  }
  return {};
}

void resume_server() {
  signal_server_and_standby(SIGCONT);
}

Status stop_server() {
  TRY(write_file(folder::kClosed, ""));
  resume_server();
  for (const int signal : {SIGTERM, SIGKILL}) {
    // Again and again, in case one is just taking over.
    if (await(kServerStopPatience, [signal] {
          signal_server_and_standby(signal);
          return !folder::has_server();
        })) {
      return {};
    }
  }
  // A thread that hangs on local disk keeps the server's locks, but will never serve again.
  const pid_t server = pid_file_owner(folder::kServerPid).value_or(0);
  if (const std::optional<TaskStat> first_thread = thread_stat(server);
      first_thread && first_thread->state == 'Z' && !pid_file_owner(folder::kStandbyPid)) {
    spdlog::warn("process {}, the killed swap server, cannot exit yet; check the local disk",
                 server);
    return {};
  }
  return failure("the swap server does not exit, even when killed");
}

}  // namespace spillway::swap
