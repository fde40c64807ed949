#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

namespace spillway::block {

enum class Operation : uint8_t {
  kRead,
  kWrite,
  kDiscard,  // Frees the range's whole pages, and zeroes the rest of it.
};

struct Request {
  Operation operation;
  uint64_t offset;
  uint64_t length;
  std::byte* data;  // `length` bytes, valid until `done`; unused by kDiscard.
  // False if a page that was needed is lost. May be called from inside submit(), and must not
  // itself submit.
  std::function<void(bool ok)> done;
  const void* client = nullptr;
};

// A disk, as a transport sees it. Requests that share a page take effect in the order submitted,
// and all others run at once. The caller bounds how many there are. Only the thread of the device's
// event loop may call.
class Device {
 public:
  virtual ~Device() = default;

  virtual uint64_t size() const = 0;
  // The range must lie inside the device.
  virtual void submit(Request request) = 0;
};

}  // namespace spillway::block
