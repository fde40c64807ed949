#include "os/worker.h"

#include "os/threads.h"

namespace spillway {

Worker::Worker(const char* name) {
  const SignalsBlocked blocked;
  thread_ = start_thread(name, [this] { run(); });
}

Worker::~Worker() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void Worker::add(std::deque<Task>& queue, Task task) {
  const std::lock_guard lock(mutex_);
  queue.push_back(std::move(task));
  changed_.notify_one();
}

void Worker::run() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return stopping_ || !tasks_.empty() || !chores_.empty(); });
    if (stopping_) {
      return;
    }
    std::deque<Task>& queue = tasks_.empty() ? chores_ : tasks_;
    Task task = std::move(queue.front());
    queue.pop_front();
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
  }
}

}  // namespace spillway
