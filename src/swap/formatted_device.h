#pragma once

#include "block/device.h"

namespace spillway::swap {

// A device that the kernel accepts as a swap area. Its first page, the header that mkswap would
// write, is made up on each read, so an area that holds no page borrows nothing.
class FormattedDevice final : public block::Device {
 public:
  // A new area reads as zeros until its first write, for the programs that probe each new disk.
  // The kernel's swap reads nothing that it has not written.
  enum class Age : uint8_t { kNew, kInUse };

  FormattedDevice(block::Device& pages, Age age) : pages_(pages), age_(age) {}

  uint64_t size() const override { return pages_.size(); }
  void submit(block::Request request) override;

  // Fails all later requests, without passing them on.
  void close() { is_closed_ = true; }

 private:
  void fill_header(std::byte* page) const;

  block::Device& pages_;
  Age age_;
  bool is_closed_ = false;
};

}  // namespace spillway::swap
