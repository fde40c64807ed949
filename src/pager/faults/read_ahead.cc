#include "pager/faults/read_ahead.h"

#include "os/threads.h"
#include "pager/faults/page_installer.h"

namespace spillway::pager {
namespace {

constexpr Duration kPatienceForRoom = 20ms;

}  // namespace

ReadAhead::ReadAhead(const PageInPath& path, size_t threads) : path_(path) {
  while (threads_.size() < threads) {
    threads_.push_back(start_thread("read-ahead", [this] { work(); }));
  }
}

ReadAhead::~ReadAhead() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  changed_.notify_all();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void ReadAhead::submit(std::vector<Transfer> transfers) {
  if (transfers.empty()) {
    return;
  }
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(transfers, std::back_inserter(queue_));
  }
  changed_.notify_one();  // The caller has a fault to serve; that thread wakes the others.
}

std::optional<Transfer> ReadAhead::withdraw(const PagedSpace& space, uintptr_t page) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(queue_, [&](const Transfer& transfer) {
    return transfer.has(page) && transfer.space.get() == &space;
  });
  if (found == queue_.end()) {
    return std::nullopt;
  }
  Transfer transfer = std::move(*found);
  queue_.erase(found);
  return transfer;
}

void ReadAhead::work() {
  run_promptly(0);
  PageInstaller installer(path_);
  bool room_is_scarce = false;
  for (std::unique_lock lock(mutex_); true; lock.lock()) {
    changed_.wait(lock, [&] { return closed_ || !queue_.empty(); });
    if (queue_.empty()) {
      return;
    }
    const Transfer transfer = std::move(queue_.front());
    queue_.pop_front();
    const bool more = !queue_.empty();
    lock.unlock();
    if (more) {
      changed_.notify_one();
    }
    // Once one transfer has waited in vain, those behind it give up at once.
    room_is_scarce = !installer.install(transfer, room_is_scarce ? 0s : kPatienceForRoom) && more;
    PageInstaller::wake(transfer);
  }
}

}  // namespace spillway::pager
