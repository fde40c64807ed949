#include "pager/limit/last_exits.h"

#include <arpa/inet.h>
#include <sys/socket.h>

#include <vector>

namespace spillway::pager {
namespace {

constexpr int kQueuedNoticeBytes = 2 << 20;
// With more, the kernel might refuse the filter for its size.
constexpr size_t kMostProcessesInFilter = 256;

std::vector<sock_filter> exits_in(const std::map<pid_t, std::optional<int>>& processes) {
  const sock_filter pass = BPF_STMT(BPF_RET | BPF_K, ~0U);
  if (processes.size() > kMostProcessesInFilter) {
    return {pass};
  }
  std::vector code{ProcessEvents::load(offsetof(proc_event, event_data.exit.process_tgid))};
  for (const auto& [process, status] : processes) {
    code.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(process), 0, 1));
    code.push_back(pass);
  }
  code.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  return code;
}

}  // namespace

void LastExits::watch(pid_t process) {
  if (!statuses_.try_emplace(process).second) {
    return;
  }
  const std::vector<sock_filter> filter = exits_in(statuses_);
  if (events_) {
    (void)events_->set_filter(filter);
  } else if (auto fresh = ProcessEvents::subscribe(ProcessEvents::kExit, filter)) {
    events_.emplace(*std::move(fresh));
    ::setsockopt(events_->fd().get(), SOL_SOCKET, SO_RCVBUFFORCE, &kQueuedNoticeBytes,
                 sizeof kQueuedNoticeBytes);
  }
}

void LastExits::forget(pid_t process) {
  statuses_.erase(process);
}

// The newest are dropped, and that is reported ahead of the older ones.
void LastExits::collect() {
  bool has_missed = false;
  while (events_) {
    const Result<proc_event> event = events_->read();
    if (!event && event.error().code != ENOBUFS) {
      break;
    }
    has_missed |= !event;
    if (event && event->what == ProcessEvents::kExit &&
        statuses_.contains(event->event_data.exit.process_tgid)) {
      statuses_[event->event_data.exit.process_tgid] = event->event_data.exit.exit_code;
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

}  // namespace spillway::pager
