#pragma once

#include <thread>

#include "pager/page_installer.h"
#include "pager/read_ahead.h"

namespace spillway::pager {

// The threads that read every userfaultfd. Each serves one fault from start to finish.
class FaultServer {
 public:
  explicit FaultServer(Services& services);
  ~FaultServer();

 private:
  void work();
  void serve_next(const AddressSpaces::Pointer& space, PageInstaller& installer);

  Services& services_;
  ReadAhead read_ahead_;
  std::vector<std::thread> threads_;
};

}  // namespace spillway::pager
