#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace spillway {

// A thread for the system calls that would stall an event loop. It starts at once, while a thread
// can still be had, and takes no signals. Destroying it waits for the task at hand and drops the
// rest.
class Worker {
 public:
  using Task = std::function<void()>;

  explicit Worker(const char* name);
  ~Worker();

  // Tasks run in the order they were added; chores likewise, but only while no task waits.
  void add_task(Task task) { add(tasks_, std::move(task)); }
  void add_chore(Task chore) { add(chores_, std::move(chore)); }

 private:
  void add(std::deque<Task>& queue, Task task);
  void run();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> tasks_;
  std::deque<Task> chores_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace spillway
