#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/result.h"
#include "policy/pressure.h"

namespace spillway::policy {

// Chooses what leaves a host's containers, ahead of the kernel's own reclaim: see docs/policy.md.
// It has a few threads for the whole host, and no call waits for them.
class Eviction {
 public:
  Eviction();
  Eviction(const Eviction&) = delete;
  ~Eviction();

  void serve(Containers containers);

  // Whether it can work on this host, with the caller's privileges.
  static Status check();

 private:
  // These belong to the thread.
  Status work();
  bool await_containers();
  Containers containers();

  std::mutex mutex_;
  std::condition_variable changed_;
  Containers containers_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace spillway::policy
