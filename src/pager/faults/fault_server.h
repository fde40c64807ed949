#pragma once

#include <thread>

#include "pager/faults/fault_plan.h"
#include "pager/faults/page_installer.h"
#include "pager/faults/read_ahead.h"
#include "pager/faults/shadows.h"

namespace spillway::pager {

// The threads that read every userfaultfd. Each serves one fault from start to finish.
class FaultServer {
 public:
  explicit FaultServer(Services& services);
  ~FaultServer();

 private:
  class Server;

  Services& services_;
  ReadAhead read_ahead_;
  Shadows shadows_;
  std::atomic<Duration> round_trip_{};  // To fetch a page, on the quick side of lately.
  std::vector<std::thread> threads_;
};

}  // namespace spillway::pager
