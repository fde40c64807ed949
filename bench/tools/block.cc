#include <csignal>
#include <future>

#include "block/block_device.h"
#include "block/kernel_device.h"
#include "borrower/borrower.h"
#include "os/signal_watch.h"
#include "os/swap_safety.h"
#include "tools.h"

namespace spillway::bench {
namespace {

struct BlockOptions {
  Path folder;
  uint64_t size = 0;
  bool does_nothing = false;
  BorrowerOptions borrower{.name = "block"};
};

// Answers at once and stores nothing, which leaves the cost of the transport alone.
class IdleDevice final : public block::Device {
 public:
  explicit IdleDevice(uint64_t size) : size_(size) {}

  uint64_t size() const override { return size_; }
  void submit(block::Request request) override { request.done(true); }

 private:
  uint64_t size_;
};

Status serve_until_signalled(const BlockOptions& options) {
  std::ignore = become_able_to_serve_swap();  // For the swap server's heap and priority.
  TRY_ASSIGN(const auto loop, EventLoop::create());
  bool stopping = false;
  TRY_ASSIGN(const auto signals,
             SignalWatch::start(*loop, {SIGINT, SIGTERM}, [&](int) { stopping = true; }));
  TRY_ASSIGN(const auto borrower, Borrower::start(*loop, options.borrower));
  block::BlockDevice volume(*loop, borrower->store(), options.size,
                            block::BlockDevice::Unwritten::kZeros);
  IdleDevice idle(options.size);
  TRY_ASSIGN(auto kernel, block::KernelDevice::create(options.folder, options.size, std::nullopt));
  TRY(kernel->serve(*loop, options.does_nothing ? static_cast<block::Device&>(idle) : volume));
  auto started = std::async(std::launch::async, [&]() -> Status {
    TRY(kernel->start(block::kMaxRequestBytes));
    return block::set_merging(kernel->node(), /*merges=*/true);
  });
  while (started.wait_for(0s) != std::future_status::ready) {
    loop->turn(1ms);
  }
  TRY(started.get());
  fmt::print("{}\n", kernel->node().string());
  std::fflush(stdout);
  while (!stopping) {
    loop->turn(Duration::max());
  }
  kernel.reset();
  borrower->close();
  return {};
}

Result<int> serve_block_device(const BlockOptions& options) {
  const Status served = serve_until_signalled(options);
  TRY_ASSIGN(const auto kernel, block::KernelDevice::open(options.folder, Fd()));
  TRY(kernel->remove());
  TRY(served);
  return 0;
}

}  // namespace

void add_block_command(Command program) {
  const auto options = std::make_shared<BlockOptions>();
  Command block = program.subcommand("block", "Serve a volume as a kernel device; print its name");
  block.path("--folder", options->folder, "An empty folder for its state", Presence::kRequired);
  block.size("--size", options->size, "The device's size", Presence::kRequired);
  block.flag("--do-nothing", options->does_nothing, "Answer at once, to time the transport alone");
  block.agent_socket(options->borrower.agent_socket);
  block.on_run([options] { return serve_block_device(*options); });
}

}  // namespace spillway::bench
