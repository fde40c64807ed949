#include "swap/area.h"

#include <spdlog/spdlog.h>

#include "block/block_device.h"
#include "borrower/borrower.h"
#include "os/threads.h"
#include "swap/folder.h"
#include "swap/formatted_device.h"

namespace spillway::swap {

Status Area::start(Fd kept) {
  TRY_ASSIGN(loop_, EventLoop::create());
  TRY_ASSIGN(device_, block::KernelDevice::open(folder::device_of(number_), std::move(kept)));
  const auto serving = std::make_shared<std::promise<Status>>();
  std::future<Status> is_serving = serving->get_future();
  start_thread("swap-area", [this, serving] { serving->set_value(serve(*serving)); }).detach();
  TRY(is_serving.get());
  TRY(device_->start());
  spdlog::info("serving {} of swap on {}", format_size(settings_.area_size()),
               device_->node().string());
  return {};
}

void Area::close() {
  is_closing_ = true;
  loop_->wake();
  closed_.get_future().wait();
}

// Returns only if it fails before it has set `serving`.
Status Area::serve(std::promise<Status>& serving) {
  TRY_ASSIGN(const auto borrower,
             Borrower::start(*loop_, {.agent_socket = settings_.agent_socket,
                                      .name = fmt::format("swap-{}", number_),
                                      .borrow_limit = settings_.borrow_limit / settings_.areas,
                                      .disk_limit = settings_.disk_limit / settings_.areas,
                                      .state_folder = folder::volume_of(number_)}));
  block::BlockDevice pages(borrower->store(), settings_.area_size(),
                           block::BlockDevice::Unwritten::kError);
  // No area is turned on before a server has served them all.
  FormattedDevice formatted(pages, folder::has(folder::kServing) ? FormattedDevice::Age::kInUse
                                                                 : FormattedDevice::Age::kNew);
  TRY(device_->serve(*loop_, formatted));
  serving.set_value({});
  while (!is_closing_) {
    loop_->turn(Duration::max());
  }
  formatted.close();
  borrower->close();
  closed_.set_value();
  while (true) {
    ::pause();  // The kernel may still be using the buffers of requests in flight.
  }
}

}  // namespace spillway::swap
