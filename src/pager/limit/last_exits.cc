#include "pager/limit/last_exits.h"

#include <ctime>
#include <vector>

#include "container/procfs.h"

namespace spillway::pager {

void LastExits::watch(pid_t process) {
  if (!statuses_.try_emplace(process).second) {
    return;
  }
  if (!notices_) {
    notices_ = ExitNotices::subscribe();
  }
  if (notices_) {
    std::vector<pid_t> watched;
    watched.reserve(statuses_.size());
    for (const auto& entry : statuses_) {
      watched.push_back(entry.first);
    }
    notices_->narrow_to(watched);
  }
}

void LastExits::forget(pid_t process) {
  statuses_.erase(process);
}

// The newest are dropped, and that is reported ahead of the older ones.
void LastExits::collect() {
  bool has_missed = false;
  while (notices_) {
    const Result<ExitNotices::Notice> notice = notices_->read();
    if (!notice && notice.error().code != ENOBUFS) {
      break;
    }
    has_missed |= !notice;
    if (notice && statuses_.contains(notice->process)) {
      statuses_[notice->process] = notice->wait_status;
    }
  }
  for (auto& [process, status] : statuses_) {
    status = has_missed ? std::nullopt : status;
  }
}

std::optional<int> LastExits::status_of(pid_t process) const {
  const auto found = statuses_.find(process);
  return found == statuses_.end() ? std::nullopt : found->second;
}

// The process's clock keeps the time of threads that have gone, to the nanosecond.
std::optional<Duration> time_of_other_threads(pid_t process, pid_t helper) {
  const auto time_of = [&](pid_t thread) {
    const Path file = proc_path(process, fmt::format("task/{}/schedstat", thread));
    return std::strtoll(read_file(file).value_or("").c_str(), nullptr, 10);
  };
  while (true) {
    const auto of_both = time_of(process) + time_of(helper);
    clockid_t clock{};
    timespec of_all{};
    if (::clock_getcpuclockid(process, &clock) != 0 || ::clock_gettime(clock, &of_all) < 0) {
      return std::nullopt;
    }
    if (time_of(process) + time_of(helper) == of_both) {
      return std::chrono::seconds(of_all.tv_sec) + std::chrono::nanoseconds(of_all.tv_nsec) -
             std::chrono::nanoseconds(of_both);
    }
  }
}

// Asked afterwards, since a thread that has ended while the first lives cannot be the last.
Duration time_of_earlier_threads(pid_t process, pid_t helper) {
  const std::optional<Duration> time = time_of_other_threads(process, helper);
  const auto first = thread_stat(process);
  return time && first && first->state == 't' && first->threads == 2 ? *time : Duration();
}

}  // namespace spillway::pager
