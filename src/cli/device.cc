#include <spdlog/spdlog.h>

#include <csignal>

#include "borrower/borrower.h"
#include "cli/commands.h"
#include "nbd/server.h"
#include "os/limits.h"
#include "os/signal_watch.h"

namespace spillway {
namespace {

struct DeviceOptions {
  uint64_t size = 0;
  Path socket;
  BorrowerOptions borrower;
};

Result<int> serve_device(DeviceOptions options) {
  if (options.size == 0 || options.size > nbd::BlockDevice::kMaxSize) {
    return failure("--size must be from 1 byte to {}", format_size(nbd::BlockDevice::kMaxSize));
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
  device.protection(options->borrower.protection);
  device.agent_socket(options->borrower.agent_socket);
  device.on_run([options] { return serve_device(*options); });
}

}  // namespace spillway
