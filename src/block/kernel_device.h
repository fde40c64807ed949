#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "base/size.h"
#include "block/device.h"
#include "block/queue_settings.h"
#include "os/event_loop.h"
#include "os/file.h"

namespace spillway::block {

// How the kernel's requests reach this process, best first.
enum class Transport : uint8_t { kUblk, kNbd, kLoop };

// "ublk", "nbd" or "loop".
std::string_view name_of(Transport transport);
Result<Transport> parse_transport(std::string_view name);

// A block device of the kernel's, with 4 KiB blocks, whose requests go to a Device in this process.
//
// It outlives this object and this process, until remove(). While no process serves it, requests
// wait without limit; the next one to serve it is given every request that was not answered.
// What that process needs to know is kept in `folder`, which belongs to this device alone.
class KernelDevice {
 public:
  // Whether a device will do that ends with the last holder of its kept_descriptor().
  enum class Mortality : uint8_t { kAllowed, kRefused };

  // Uses the best transport that this kernel has, unless one is given. The folder must be empty.
  static Result<std::unique_ptr<KernelDevice>> create(const Path& folder, uint64_t size,
                                                      std::optional<Transport> transport,
                                                      Mortality mortality = Mortality::kAllowed);
  // Finds the device that was created with this folder, at whatever step its last user died.
  // `kept` is a duplicate of that user's kept_descriptor(), if one has survived.
  static Result<std::unique_ptr<KernelDevice>> open(const Path& folder, Fd kept);

  // Once serve() has been called, only on that thread.
  virtual ~KernelDevice() = default;

  virtual Transport transport() const = 0;
  // A descriptor that some process must hold at all times, or -1 if there is no such thing. Once
  // its last duplicate has been closed, all requests fail for good, and so does serve().
  virtual int kept_descriptor() const = 0;
  // Such as /dev/ublkb0. Empty until start() has first succeeded, in any process.
  virtual Path node() const = 0;

  // Call it on the thread of `loop`. Both arguments must outlive this object.
  virtual Status serve(EventLoop& loop, Device& device) = 0;
  // Makes the device appear, or resumes its requests. Call it after each serve(), from another
  // thread while the loop turns: it blocks, and the kernel may wait for requests to be answered.
  // `request_bytes` comes from request_bytes_for(). A device keeps what it first appeared with.
  virtual Status start(uint32_t request_bytes) = 0;

  // For a device that nobody serves or ever will: has all requests fail, the waiting ones too. Its
  // node stays. Once this object has been destroyed, requests may wait again.
  virtual Status fail_requests() = 0;
  // For a device that nobody serves or has open: takes it out of the kernel, and empties the
  // folder.
  virtual Status remove() = 0;
};

}  // namespace spillway::block
