#include "monitor/monitor.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "limits/holds.h"
#include "limits/opt_in.h"
#include "os/poll_pacer.h"
#include "os/swap_safety.h"
#include "os/threads.h"

namespace spillway::monitor {
namespace {

constexpr Duration kHostStateInterval = 250ms;
constexpr Duration kNewsMayWait = 20ms;

}  // namespace

Monitor::Monitor(EventLoop& loop, Options options, LoanListener on_loan)
    : loop_(loop),
      options_(std::move(options)),
      on_loan_(std::move(on_loan)),
      posted_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  post([this] {
    migration_.begin(options_.agent_socket);
    host_.swap = limits::HostSwap::read();
    read_host_state();
    for (const Path& cgroup : limits::find_labelled(options_.agent_socket)) {
      if (const Status taken = take_up(cgroup); !taken) {
        spdlog::warn("cannot watch {}: {}", cgroup.string(), taken.error().message);
      }
    }
  });
  const SignalsBlocked blocked;
  thread_ = start_thread("monitor", [this] { work(); });
}

Monitor::~Monitor() {
  post([this] { stopping_ = true; });
  thread_.join();
}

void Monitor::post(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  tasks_.push_back(std::move(task));
  ::eventfd_write(posted_.get(), 1);
}

void Monitor::admit(Admission admission, Done done) {
  post([this, admission = std::move(admission), done = std::move(done)] {
    loop_.post(std::bind_front(done, opt_in(admission)));
  });
}

void Monitor::let_go(const Path& cgroup, Done done) {
  post([this, cgroup, done = std::move(done)] {
    loop_.post(std::bind_front(done, opt_out(cgroup)));
  });
}

void Monitor::grant(uint64_t id, uint64_t loan_bytes) {
  post([this, id, loan_bytes] {
    if (const auto container = containers_.find(id); container != containers_.end()) {
      container->second->grant(loan_bytes);
      reported_loans_.erase(id);  // A grant is answered even if it changes nothing.
    }
  });
}

void Monitor::work() {
  run_promptly(0);
  allow_waiting_for_swap();
  PollPacer pacer;
  for (Instant next_look{}; !stopping_; next_look = look_at_those_due()) {
    sleep_until(std::max(next_look, monotonic_now() + pacer.least_rest()));
    std::unique_lock lock(mutex_);
    eventfd_t count = 0;
    ::eventfd_read(posted_.get(), &count);
    const auto tasks = std::exchange(tasks_, {});
    lock.unlock();
    for (const auto& task : tasks) {
      task();
    }
  }
}

// A container that is paging causes events all the time, so a short sleep is not cut for those.
void Monitor::sleep_until(Instant time) {
  const Duration rest = std::max(time - monotonic_now(), Duration{});
  std::array waits = {
      pollfd{posted_.get(), POLLIN},
      pollfd{finder_ && rest > kNewsMayWait ? finder_->events().get() : -1, POLLIN}};
  const timespec timeout{rest / 1s, (rest % 1s) / 1ns};
  ::ppoll(waits.data(), waits.size(), &timeout, nullptr);
}

Status Monitor::opt_in(const Admission& admission) {
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(admission.cgroup));
  const bool was_labelled = limits::read_label(cgroup.folder()).has_value();
  if (const auto earlier = containers_.find(cgroup.id()); earlier != containers_.end()) {
    if (admission.label.is_job() && was_labelled) {
      return {};  // The request has come twice.
    }
    drop(earlier);
  }
  Status outcome = limits::opt_in(cgroup, admission.label, admission.allowance);
  if (!outcome && !was_labelled) {
    (void)limits::opt_out(cgroup);
    return outcome;
  }
  read_host_state();
  TRY(take_up(admission.cgroup));
  return outcome;
}

Status Monitor::opt_out(const Path& path) {
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(path));
  const auto container = containers_.find(cgroup.id());
  if (container != containers_.end() && container->second->is_writing()) {
    return Error{kNotYet, "its memory.high is just being lowered"};
  }
  TRY(limits::opt_out(cgroup));
  if (container != containers_.end()) {
    drop(container);
  }
  return {};
}

Status Monitor::take_up(const Path& cgroup) {
  TRY_ASSIGN(auto container, Container::open(cgroup, options_.containers));
  host_.now = monotonic_now();
  if (container->look(host_)) {
    const ContainerStatus status = container->status();
    spdlog::info("watching {} in {}, whose limit is {}", status.name, status.cgroup,
                 format_size(status.stats.limit_bytes));
    containers_[status.id] = std::move(container);
    host_read_at_ = {};  // So that the margin's dropper is armed at once.
  }
  return {};
}

Monitor::Containers::iterator Monitor::drop(Containers::iterator container) {
  const uint64_t id = container->first;
  container->second->drop_margin();
  reported_loans_.erase(id);
  loop_.post([this, id] { on_loan_(id, "", std::nullopt); });
  return containers_.erase(container);
}

void Monitor::read_host_state() {
  host_read_at_ = monotonic_now();
  host_.has_swap = options_.containers.has_swap();
  if (host_.has_swap && !finder_ && is_version2_) {
    finder_.emplace(options_.finder);
  }
  migration_.go_on(host_.has_swap);
  if (std::ranges::any_of(containers_,
                          [](const auto& each) { return each.second->has_margin(); })) {
    margin_dropper_.arm();
  }
}

// Takes up the containers that have been given an allowance, and drops those that have lost it.
void Monitor::follow_allowances() {
  if (!finder_ || !finder_->is_due(monotonic_now())) {
    return;
  }
  std::set<Path> found = finder_->search();
  for (auto each = containers_.begin(); each != containers_.end();) {
    const Container& container = *each->second;
    const bool stays = container.is_labelled() ||
                       (!container.cgroup().removed() &&
                        (found.erase(container.cgroup().path()) != 0 || container.is_writing()));
    each = stays ? std::next(each) : drop(each);
  }
  for (const Path& cgroup : found) {
    (void)take_up(cgroup);  // It may have gone.
  }
}

// Gives the time at which to call it again.
Instant Monitor::look_at_those_due() {
  if (monotonic_now() - host_read_at_ >= kHostStateInterval) {
    read_host_state();
  }
  host_.swap = limits::HostSwap::read();
  follow_allowances();
  host_.now = monotonic_now();
  Instant next = std::min(host_read_at_ + kHostStateInterval,
                          finder_ ? finder_->next_search() : Instant::max());
  for (auto each = containers_.begin(); each != containers_.end();) {
    Container& container = *each->second;
    if (container.next_look() <= host_.now && !container.look(host_)) {
      each = drop(each);
    } else {
      next = std::min(next, container.next_look());
      ++each;
    }
  }
  publish();
  return next;
}

void Monitor::publish() {
  std::vector<ContainerStatus> all;
  policy::Containers running;
  for (const auto& [id, container] : containers_) {
    ContainerStatus status = container->status();
    const auto reported = reported_loans_.find(id);
    if (reported == reported_loans_.end() || reported->second != status.loan) {
      reported_loans_[id] = status.loan;
      loop_.post([this, status] { on_loan_(status.id, status.name, status.loan); });
    }
    if (status.pid != 0) {
      running[container->cgroup().path()] = container->pressure();
      all.push_back(std::move(status));
    }
  }
  published_.store(std::move(all));
  // One lost page fails all that are read with it.
  const bool has_unreadable_pages =
      !running.empty() && ::access(options_.unreadable_mark.c_str(), F_OK) == 0;
  read_ahead_.serve(has_unreadable_pages ? policy::Containers{} : running);
  eviction_.serve(std::move(running));
}

}  // namespace spillway::monitor
