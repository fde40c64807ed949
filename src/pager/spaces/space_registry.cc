#include "pager/spaces/space_registry.h"

#include <poll.h>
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
constexpr Duration kChildPollInterval = 1ms;
constexpr Duration kParentPatience = 100ms;
constexpr int kMostMisses = 100;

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

bool name_waits_for_memory(const PagedSpace& space) {
  return !space.process().named() &&
         space.process().uffd().state_of(Range::of_pages(space.process().name_page(), 1)) ==
             Userfaultfd::State::kRegistered;
}

// MADV_WIPEONFORK sends no event, and the parent's flags may have changed since the copy. The
// child's have not, if it has yet to run.
Status forget_what_was_wiped(PageMap& map, std::optional<pid_t> child, const ChildGate& gate) {
  if (!child) {
    return failure("it was not found");
  }
  TRY_ASSIGN(const std::vector<Range> wiped, ranges_wiped_on_fork(*child));
  TRY(gate.has_stopped(*child));
  for (const Range range : wiped) {
    map.forget(range);
  }
  return {};
}

bool is_over(const std::future<void>& new_child) {
  return new_child.wait_for(0s) == std::future_status::ready;
}

}  // namespace

SpaceRegistry::SpaceRegistry(const Cgroup& cgroup, Tracer& tracer, Slots& slots, Trace& trace,
                             ProcessHandle::MessageReader reader)
    : cgroup_(cgroup),
      tracer_(tracer),
      slots_(slots),
      trace_(trace),
      reader_(std::move(reader)),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      closed_(::eventfd(0, EFD_CLOEXEC)),
      wakeup_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE)) {
  listen_to(epoll_, closed_, EPOLLIN);
  listen_to(epoll_, wakeup_, EPOLLIN);
}

SpaceRegistry::~SpaceRegistry() {
  ending_ = true;
  new_children_.clear();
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
  return std::make_shared<PagedSpace>(cgroup_, tracer_, trace_, reader_, std::move(handles),
                                      std::move(map),
                                      std::bind_front(&SpaceRegistry::add_and_count_child, this));
}

SpaceRegistry::Pointer SpaceRegistry::add_new(UffdHandles handles) {
  Pointer space = make(std::move(handles), PageMap(slots_));
  add(space);
  return space;
}

void SpaceRegistry::add(Pointer space) {
  const std::unique_lock lock(mutex_);
  const Fd& source = space->process().uffd().fd();
  by_descriptor_.emplace(source.get(), std::move(space));
  listen_to(epoll_, source, kNewMessages);
}

void SpaceRegistry::add_and_count_child(UffdHandles handles, PageMap map,
                                        std::optional<ChildGate> gate) {
  const bool has_pages_out = map.has_pages_out(kUserAddresses);
  add_child(std::move(handles), std::move(map), std::move(gate));
  forks_with_pages_out_ += has_pages_out ? 1 : 0;
  ++forks_;
}

// The rest of the fork may need the pager, so each child is awaited on a thread of its own.
void SpaceRegistry::add_child(UffdHandles handles, PageMap map, std::optional<ChildGate> gate) {
  Pointer space = make(std::move(handles), std::move(map));
  if (!gate) {
    add(std::move(space));
    return;
  }
  auto deliver = [this, space = std::move(space), gate = *std::move(gate)]() mutable {
    ::pthread_setname_np(::pthread_self(), "new-child");
    const Pointer child = std::move(space);
    ChildGate closed = std::move(gate);
    const auto thread = await_first_thread(*child, closed);
    if (ending_ || child->process().gone()) {
      return;
    }
    if (const Status told = forget_what_was_wiped(child->map(), thread, closed); !told) {
      spdlog::warn("a forked child loses its cold pages, as the fork may have wiped some: {}",
                   told.error().message);
      child->map().lose(child->map().pages_out(kUserAddresses));
    }
    closed.open(child->process().uffd());
    add(child);
  };
  auto delivery = std::async(std::launch::async, std::move(deliver));
  const std::unique_lock lock(mutex_);
  std::erase_if(new_children_, is_over);
  new_children_.push_back(std::move(delivery));
}

std::optional<pid_t> SpaceRegistry::await_first_thread(PagedSpace& space,
                                                       const ChildGate& gate) const {
  const Instant start = monotonic_now();
  pollfd at_gate{space.process().uffd().fd().get(), POLLIN};
  for (int misses = 0; !ending_ && !space.process().gone() && misses < kMostMisses;) {
    // A child in a FreezerCgroup takes no fault.
    const bool born = ::poll(&at_gate, 1, kChildPollInterval / 1ms) > 0;
    const bool late = monotonic_now() - start > kParentPatience;
    // It may have been put into another cgroup straight away.
    if (space.process().find_pid() ||
        ((misses > 0 || late) && space.process().find_pid_among(all_processes()))) {
      return live_thread_of(space.process().pid());
    }
    if (late && !space.process().named()) {
      gate.release_parents();
    }
    if (born || (late && !space.process().named())) {
      misses += name_waits_for_memory(space) ? 0 : 1;  // The child waits for memory too.
      std::this_thread::sleep_for(kChildPollInterval);
    }
  }
  return std::nullopt;
}

size_t SpaceRegistry::unlisted_children() const {
  const std::shared_lock lock(mutex_);
  return new_children_.size() - std::ranges::count_if(new_children_, is_over);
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
  return unlisted_children() == 0 && std::ranges::all_of(all(), &PagedSpace::has_ended) &&
         forks_ == forks_before;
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
