#pragma once

#include <cstdint>
#include <functional>

// Running short of descriptors, in a process that must not mistake that for an answer. A pager that
// took a file which it could not open for a process that has gone would give up that one's pages.
// All of it is thread-safe.
namespace spillway {

// The soft limit, and how many more this process may open under it.
int64_t descriptor_limit();
int64_t spare_descriptors();

// While one of these exists, the two functions below wait for a shortage to pass, and call
// `relieve` meanwhile, which must not block. If the process stays at its own limit for ten seconds,
// they log that and end it. One at a time.
class DescriptorPatience {
 public:
  explicit DescriptorPatience(std::function<void()> relieve);
  ~DescriptorPatience();
  DescriptorPatience(const DescriptorPatience&) = delete;
  DescriptorPatience& operator=(const DescriptorPatience&) = delete;
};

// Makes a call that gives -1 and sets errno if it fails. With patience, it never fails for want of
// descriptors or of the kernel's memory.
long despite_shortage(const std::function<long()>& call);
// With patience, returns only when that many are spare.
void await_spare_descriptors(int64_t count);

}  // namespace spillway
