#pragma once

#include <future>
#include <map>

#include "container/procfs.h"
#include "pager/services.h"

namespace spillway::pager {

// Keeps track of the container's processes for the warden: adopts them, watches their new mappings,
// and holds still those that grow faster than pages can leave. Not thread-safe.
class Census {
 public:
  // `on_news` is called, from any thread, when an adoption has ended.
  Census(Services& services, std::function<void()> on_news)
      : services_(services), on_news_(std::move(on_news)) {}

  void take(const Room::Reading& reading);
  void release_brakes();

  // Whether nothing can be evicted, and no process is about to get a helper and change that.
  bool starved() const;

 private:
  struct Member {
    std::weak_ptr<AddressSpace> space;
    std::future<Result<AddressSpaces::Pointer>> adoption;
    std::optional<Instant> helper_due;  // From the first attempt at adoption until one succeeds.
    Instant adopt_after{};
    int failures = 0;
    uint64_t watched_size = 0;  // Its virtual size when all its mappings were last watched.
    Instant watched_at{};
    uint64_t page_faults = 0;
    std::optional<Tracer::Hold> brake;
  };

  void visit(pid_t process, Member& member, const Room::Reading& reading);
  void consider_braking(pid_t process, Member& member, const TaskStat& stat,
                        const Room::Reading& reading);
  void consider_adopting(pid_t process, Member& member, const TaskStat& stat,
                         const Room::Reading& reading);
  void finish_adoption(pid_t process, Member& member);

  Services& services_;
  const std::function<void()> on_news_;
  std::map<pid_t, Member> members_;
};

}  // namespace spillway::pager
