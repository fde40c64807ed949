#pragma once

#include <atomic>
#include <future>
#include <thread>

#include "block/kernel_device.h"
#include "swap/folder_marks.h"
#include "swap/settings.h"
#include "swap/write_gate.h"
#include "sweep/swept_device.h"

namespace spillway::swap {

// One swap area in the server: a thread that serves a kernel device from a volume. It lasts until
// the process exits, which leaves the device and the volume for the next server.
class Area {
 public:
  Area(Settings settings, uint32_t number, WriteTerms& write_terms, FolderMarks& marks)
      : settings_(std::move(settings)), number_(number), write_terms_(write_terms), marks_(marks) {}

  // Revives or creates the volume, and returns once the kernel's requests reach it. `kept` is as
  // for KernelDevice::open().
  Status start(Fd kept);
  // Fails all requests from now on, and frees the volume's slabs. Only after start() has succeeded.
  void close();

 private:
  Status serve(std::promise<Status>& serving);
  void start_sweeping();

  const Settings settings_;
  const uint32_t number_;
  WriteTerms& write_terms_;
  FolderMarks& marks_;
  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<block::KernelDevice> device_;
  sweep::SweptDevice* swept_ = nullptr;  // Only for the area's thread.
  std::atomic<bool> is_closing_ = false;
  std::promise<void> closed_;
};

}  // namespace spillway::swap
