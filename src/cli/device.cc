#include <spdlog/spdlog.h>

#include <csignal>

#include "borrower/borrower.h"
#include "cli/commands.h"
#include "nbd/server.h"
#include "os/limits.h"
#include "os/signal_watch.h"
#include "os/swap_safety.h"

namespace spillway {
namespace {

struct DeviceOptions {
  uint64_t size = 0;
  Path socket;
  // Lets a guest that swapped to its own device finish, where it used to hang. Off because a
  // real-time process that polls takes a processor from all others. Turn it on only if this host's
  // swap is to be on the device. See journal/bug-169-own-swap-on-the-device.md.
  bool holds_swap = false;
  BorrowerOptions borrower;
};

Result<int> serve_device(DeviceOptions options) {
  if (options.size == 0 || options.size > block::BlockDevice::kMaxSize) {
    return failure("--size must be from 1 byte to {}", format_size(block::BlockDevice::kMaxSize));
  }
  if (options.holds_swap) {
    TRY(lock_all_memory());
    TRY(become_able_to_serve_swap());
  }
  raise_descriptor_limit();
  std::signal(SIGPIPE, SIG_IGN);  // Losing the reader of the log must not lose the volume.
  TRY_ASSIGN(const auto loop, EventLoop::create());
  bool stopping = false;
  TRY_ASSIGN(const auto signals,
             SignalWatch::start(*loop, {SIGINT, SIGTERM}, [&](int) { stopping = true; }));
  options.borrower.name = fmt::format("device-{}", ::getpid());
  TRY_ASSIGN(const auto borrower, Borrower::start(*loop, options.borrower));
  TRY_ASSIGN(const auto server,
             nbd::Server::open(*loop, options.socket, borrower->store(), options.size));
  spdlog::info("serving {} at nbd+unix:///?socket={}", format_size(options.size),
               options.socket.string());
  while (!stopping) {
    loop->turn(Duration::max());
  }
  server->stop();
  borrower->close();
  return 0;
}

}  // namespace

void add_device_command(Command program) {
  const auto options = std::make_shared<DeviceOptions>();
  Command device = program.subcommand("device", "Serve one volume over NBD, in the foreground");
  device.size("--size", options->size, "The device's size", Presence::kRequired);
  device.path("--nbd", options->socket, "The Unix socket to serve on", Presence::kRequired);
  device.flag("--swap", options->holds_swap, "This host's own swap will be on it");
  // Off by default, since the slabs of a device that is killed then stay until someone revives it
  // or deletes the folder. Use it where a supervisor restarts the device. See
  // journal/lasting-state.md.
  device.path(
      "--state", options->borrower.state_folder,
      "A folder on a ramfs, from which the next device revives the volume if this one is killed");
  device.protection(options->borrower.protection);
  device.agent_socket(options->borrower.agent_socket);
  device.on_run([options] { return serve_device(*options); });
}

}  // namespace spillway
