#pragma once

#include <deque>
#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "container/dumps/dump_notices.h"
#include "pager/services/services.h"

namespace spillway::pager {

// A core dump does not wait for a pager, and writes cold pages as zeros. This puts them into the
// file before the process's parent learns that it has died. Where it knows that it could not, it
// bans the dump. A dump that gets past both bears the warning of core_warning.h, and is logged.
class CoreDumps {
 public:
  explicit CoreDumps(Services& services);
  // Finishes with the dumps that have begun, and lifts the ban.
  ~CoreDumps();

 private:
  void listen();
  void review_ban();
  void consider(const DumpNotices::Notice& notice);
  void attend(pid_t thread, pid_t process);
  bool claim(pid_t process);

  Services& services_;
  const Result<DumpNotices> notices_;
  Fd closed_;
  std::list<std::future<void>> attendants_;
  std::mutex mutex_;
  std::deque<pid_t> claimed_;  // The latest processes whose dumps have been seen to.
  std::thread thread_;
};

}  // namespace spillway::pager
