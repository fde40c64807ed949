#include "pager/spaces/space_registry.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <thread>

#include "container/procfs.h"
#include "os/descriptors.h"

namespace spillway::pager {
namespace {

// A level-triggered source would wake a second thread for each fault, at the first one's expense.
constexpr uint32_t kNewMessages = EPOLLIN | EPOLLET;

void listen_to(const Fd& epoll, const Fd& source, uint32_t events) {
  epoll_event interest{.events = events, .data = {.fd = source.get()}};
  const auto add = [&] { return ::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, source.get(), &interest); };
  for (bool warned = false; despite_shortage(add) < 0; std::this_thread::sleep_for(10ms)) {
    CHECK(errno == ENOSPC || errno == ENOMEM);
    if (!std::exchange(warned, true)) {
      spdlog::warn("a process waits until there is room under fs.epoll.max_user_watches");
    }
  }
}

}  // namespace

SpaceRegistry::SpaceRegistry(const Cgroup& cgroup, Tracer& tracer, Slots& slots, Trace& trace,
                             ProcessHandle::MessageReader reader, EarlyFaultServer serve_early)
    : cgroup_(cgroup),
      tracer_(tracer),
      slots_(slots),
      trace_(trace),
      reader_(std::move(reader)),
      serve_early_(std::move(serve_early)),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      closed_(::eventfd(0, EFD_CLOEXEC)),
      wakeup_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE)) {
  listen_to(epoll_, closed_, EPOLLIN);
  listen_to(epoll_, wakeup_, EPOLLIN);
}

Result<std::shared_ptr<FdKeepAlive>> SpaceRegistry::keep_alive() {
  const std::unique_lock lock(mutex_);
  if (!keep_alive_) {
    TRY_ASSIGN(keep_alive_, FdKeepAlive::create());
  }
  return keep_alive_;
}

SpaceRegistry::Pointer SpaceRegistry::make(UffdHandles handles, PageMap map) {
  await_spare_descriptors(kSpareDescriptors);
  return std::make_shared<PagedSpace>(
      cgroup_, tracer_, trace_, reader_, std::move(handles), std::move(map),
      std::bind_front(&SpaceRegistry::add_child, this), serve_early_);
}

SpaceRegistry::Pointer SpaceRegistry::add_new(UffdHandles handles) {
  Pointer space = make(std::move(handles), PageMap(slots_));
  space->process().may_have_unheard_fork = true;
  add(space);
  return space;
}

void SpaceRegistry::add(Pointer space) {
  const std::unique_lock lock(mutex_);
  const Fd& source = space->process().uffd().fd();
  by_descriptor_.emplace(source.get(), std::move(space));
  listen_to(epoll_, source, kNewMessages);
}

void SpaceRegistry::add_child(UffdHandles handles, PageMap map) {
  const bool has_pages_out = map.has_pages_out(kUserAddresses);
  add(make(std::move(handles), std::move(map)));
  forks_with_pages_out_ += has_pages_out ? 1 : 0;
  ++forks_;
}

std::vector<SpaceRegistry::Pointer> SpaceRegistry::all() const {
  const std::shared_lock lock(mutex_);
  std::vector<Pointer> spaces;
  spaces.reserve(by_descriptor_.size());
  for (const auto& [descriptor, space] : by_descriptor_) {
    spaces.push_back(space);
  }
  return spaces;
}

bool SpaceRegistry::have_all_ended() const {
  const uint64_t forks_before = forks_;
  return std::ranges::all_of(all(), &PagedSpace::has_ended) && forks_ == forks_before;
}

std::vector<pid_t> SpaceRegistry::processes() const {
  std::vector<pid_t> found;
  for (const Pointer& space : all()) {
    ProcessHandle& process = space->process();
    if (!process.gone() && (process.find_pid() || process.find_pid_among(all_processes()))) {
      found.push_back(process.pid());
    }
  }
  return found;
}

void SpaceRegistry::drop_gone() {
  for (const Pointer& space : all()) {
    if (space->has_ended()) {
      {
        // Whoever still has the space may be waiting for the room that its pages take.
        const std::lock_guard layout(space->layout_lock());
        space->map().forget(kUserAddresses);
      }
      const std::unique_lock lock(mutex_);
      ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, space->process().uffd().fd().get(), nullptr);
      by_descriptor_.erase(space->process().uffd().fd().get());
      last_dropped_[dropped_++ % last_dropped_.size()] = space->process().pid();
    }
  }
}

bool SpaceRegistry::has_known(pid_t process) const {
  const std::shared_lock lock(mutex_);
  const auto runs_in = [&](const auto& entry) { return entry.second->process().pid() == process; };
  return process != 0 && (std::ranges::any_of(by_descriptor_, runs_in) ||
                          std::ranges::count(last_dropped_, process) > 0);
}

SpaceRegistry::Pointer SpaceRegistry::identify(pid_t thread) const {
  std::map<uintptr_t, std::optional<ProcessHandle::Name>> names;  // Nearly always one address.
  for (const Pointer& space : all()) {
    if (!space->process().named()) {
      space->process().write_name();
      names.clear();
    }
    const auto [name, unread] = names.try_emplace(space->process().name_page());
    if (unread) {
      name->second = ProcessHandle::name_at(thread, space->process().name_page());
    }
    if (name->second == space->process().name()) {
      return space;
    }
  }
  return nullptr;
}

std::optional<SpaceRegistry::Call> SpaceRegistry::wait_for_call() {
  while (true) {
    epoll_event ready{};
    if (::epoll_wait(epoll_.get(), &ready, 1, -1) < 1) {
      continue;
    }
    if (ready.data.fd == closed_.get()) {
      return std::nullopt;
    }
    if (eventfd_t one = 0;
        ready.data.fd == wakeup_.get() && ::eventfd_read(wakeup_.get(), &one) == 0) {
      const std::unique_lock lock(mutex_);
      Pointer space = std::move(wakeup_targets_.front());
      wakeup_targets_.pop_front();
      return Call{std::move(space), true};
    }
    const std::shared_lock lock(mutex_);
    if (const auto found = by_descriptor_.find(ready.data.fd); found != by_descriptor_.end()) {
      return Call{found->second, false};
    }
  }
}

void SpaceRegistry::wake_servers_for(const Pointer& space) {
  if (const size_t servers = space->fault_queue().announce(); servers > 0) {
    {
      const std::unique_lock lock(mutex_);
      wakeup_targets_.insert(wakeup_targets_.end(), servers, space);
    }
    ::eventfd_write(wakeup_.get(), servers);
  }
}

void SpaceRegistry::set_listening(const PagedSpace& space, Listening listening) {
  const int source = space.process().uffd().fd().get();
  epoll_event interest{.events = listening == Listening::kNever  ? 0
                                 : listening == Listening::kOnce ? kNewMessages | EPOLLONESHOT
                                                                 : kNewMessages,
                       .data = {.fd = source}};
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, source, &interest);
}

void SpaceRegistry::close() {
  ::eventfd_write(closed_.get(), 1);
}

}  // namespace spillway::pager
