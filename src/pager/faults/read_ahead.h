#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "pager/faults/page_in_path.h"
#include "pager/spaces/transfer.h"

namespace spillway::pager {

// Threads that install the transfers for which nobody is waiting yet. Thread-safe.
class ReadAhead {
 public:
  ReadAhead(const PageInPath& path, size_t threads);
  // Finishes what is queued.
  ~ReadAhead();

  void submit(std::vector<Transfer> transfers);
  // Takes back the transfer that has this page, unless a thread has begun it.
  std::optional<Transfer> withdraw(const PagedSpace& space, uintptr_t page);

 private:
  void work();

  const PageInPath path_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Transfer> queue_;
  bool closed_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace spillway::pager
