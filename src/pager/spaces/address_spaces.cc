#include "pager/spaces/address_spaces.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

// A level-triggered source would wake a second thread for each fault, at the first one's expense.
constexpr uint32_t kNewMessages = EPOLLIN | EPOLLET;
constexpr Duration kBirthPause = 1ms;
constexpr Duration kParentPatience = 100ms;
constexpr int kMostMisses = 100;

void listen_to(const Fd& epoll, const Fd& source, uint32_t events) {
  epoll_event interest{.events = events, .data = {.fd = source.get()}};
  CHECK(::epoll_ctl(epoll.get(), EPOLL_CTL_ADD, source.get(), &interest) == 0);
}

std::optional<AddressSpace::Name> name_at(pid_t thread, uintptr_t page) {
  AddressSpace::Name name;
  return peek_memory(thread, page, name) ? std::optional(name) : std::nullopt;
}

bool find_among(std::span<const pid_t> processes, AddressSpace& space) {
  // The newest is the likeliest.
  for (auto next = processes.rbegin(); next != processes.rend(); ++next) {
    const pid_t process = *next;
    const auto thread = live_thread_of(process);
    if (thread && name_at(*thread, space.name_page()) == space.name()) {
      space.set_process(process);
      return true;
    }
  }
  return false;
}

bool name_waits_for_memory(const AddressSpace& space) {
  return !space.named() && space.faults().state_of(Range::of_pages(space.name_page(), 1)) ==
                               Userfaultfd::State::kRegistered;
}

// MADV_WIPEONFORK sends no event, and the parent's flags may have changed since the copy. The
// child's have not, if it has yet to run.
Status forget_what_was_wiped(PageMap& map, std::optional<pid_t> child, const BirthGate& gate) {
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

bool is_over(const std::future<void>& birth) {
  return birth.wait_for(0s) == std::future_status::ready;
}

}  // namespace

AddressSpaces::AddressSpaces(const Cgroup& cgroup, Tracer& tracer, Slots& slots, Trace& trace)
    : cgroup_(cgroup),
      tracer_(tracer),
      slots_(slots),
      trace_(trace),
      epoll_(::epoll_create1(EPOLL_CLOEXEC)),
      closed_(::eventfd(0, EFD_CLOEXEC)),
      summons_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE)) {
  listen_to(epoll_, closed_, EPOLLIN);
  listen_to(epoll_, summons_, EPOLLIN);
}

AddressSpaces::~AddressSpaces() {
  ending_ = true;
  births_.clear();
}

Result<std::shared_ptr<Anchor>> AddressSpaces::anchor() {
  const std::unique_lock lock(mutex_);
  if (!anchor_) {
    TRY_ASSIGN(anchor_, Anchor::create());
  }
  return anchor_;
}

void AddressSpaces::add(Pointer space) {
  const std::unique_lock lock(mutex_);
  const Fd& source = space->faults().fd();
  by_descriptor_.emplace(source.get(), std::move(space));
  listen_to(epoll_, source, kNewMessages);
}

// The rest of the fork may need the pager, so each birth is awaited on a thread of its own.
void AddressSpaces::add_child(Pointer space, std::optional<BirthGate> gate) {
  if (!gate) {
    add(std::move(space));
    return;
  }
  auto deliver = [this, space = std::move(space), gate = *std::move(gate)]() mutable {
    ::pthread_setname_np(::pthread_self(), "birth");
    const Pointer child = std::move(space);
    BirthGate closed = std::move(gate);
    const auto thread = await_first_thread(*child, closed);
    if (ending_ || child->gone()) {
      return;
    }
    if (const Status told = forget_what_was_wiped(child->map(), thread, closed); !told) {
      spdlog::warn("a forked child loses its cold pages, as the fork may have wiped some: {}",
                   told.error().message);
      child->map().lose(child->map().pages_out(kUserAddresses));
    }
    closed.open(child->faults());
    add(child);
  };
  auto delivery = std::async(std::launch::async, std::move(deliver));
  const std::unique_lock lock(mutex_);
  std::erase_if(births_, is_over);
  births_.push_back(std::move(delivery));
}

std::optional<pid_t> AddressSpaces::await_first_thread(AddressSpace& space,
                                                       const BirthGate& gate) const {
  const Instant start = monotonic_now();
  pollfd at_gate{space.faults().fd().get(), POLLIN};
  for (int misses = 0; !ending_ && !space.gone() && misses < kMostMisses;) {
    // A child in a nursery takes no fault.
    const bool born = ::poll(&at_gate, 1, kBirthPause / 1ms) > 0;
    const bool late = monotonic_now() - start > kParentPatience;
    // It may have been put into another cgroup straight away.
    if (find_process_of(space) || ((misses > 0 || late) && find_among(all_processes(), space))) {
      return live_thread_of(space.process());
    }
    if (late && !space.named()) {
      gate.release_parents();
    }
    if (born || (late && !space.named())) {
      misses += name_waits_for_memory(space) ? 0 : 1;  // So would the child.
      std::this_thread::sleep_for(kBirthPause);
    }
  }
  return std::nullopt;
}

size_t AddressSpaces::unborn() const {
  const std::shared_lock lock(mutex_);
  return births_.size() - std::ranges::count_if(births_, is_over);
}

std::vector<AddressSpaces::Pointer> AddressSpaces::all() const {
  const std::shared_lock lock(mutex_);
  std::vector<Pointer> spaces;
  spaces.reserve(by_descriptor_.size());
  for (const auto& [descriptor, space] : by_descriptor_) {
    spaces.push_back(space);
  }
  return spaces;
}

void AddressSpaces::drop_gone() {
  for (const Pointer& space : all()) {
    if (space->gone()) {
      const std::unique_lock lock(mutex_);
      ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, space->faults().fd().get(), nullptr);
      by_descriptor_.erase(space->faults().fd().get());
      last_dropped_[dropped_++ % last_dropped_.size()] = space->process();
    }
  }
}

bool AddressSpaces::has_known(pid_t process) const {
  const std::shared_lock lock(mutex_);
  const auto runs_in = [&](const auto& entry) { return entry.second->process() == process; };
  return process != 0 && (std::ranges::any_of(by_descriptor_, runs_in) ||
                          std::ranges::count(last_dropped_, process) > 0);
}

AddressSpaces::Pointer AddressSpaces::identify(pid_t thread) const {
  std::map<uintptr_t, std::optional<AddressSpace::Name>> names;  // Nearly always one address.
  for (const Pointer& space : all()) {
    if (!space->named()) {
      space->write_name();
      names.clear();
    }
    const auto [name, unread] = names.try_emplace(space->name_page());
    if (unread) {
      name->second = name_at(thread, space->name_page());
    }
    if (name->second == space->name()) {
      return space;
    }
  }
  return nullptr;
}

bool AddressSpaces::find_process_of(AddressSpace& space) const {
  space.write_name();
  return find_among(std::array{space.process()}, space) || find_among(cgroup_.processes(), space);
}

std::vector<pid_t> AddressSpaces::processes_sharing(pid_t thread) const {
  const auto own = static_cast<pid_t>(status_number(thread, "Tgid"));
  std::vector<pid_t> processes = cgroup_.processes();
  std::erase_if(processes,
                [&](pid_t other) { return other == own || !share_memory(thread, other); });
  processes.push_back(own);
  return processes;
}

std::optional<AddressSpaces::Call> AddressSpaces::wait_for_call() {
  while (true) {
    epoll_event ready{};
    if (::epoll_wait(epoll_.get(), &ready, 1, -1) < 1) {
      continue;
    }
    if (ready.data.fd == closed_.get()) {
      return std::nullopt;
    }
    if (eventfd_t one = 0;
        ready.data.fd == summons_.get() && ::eventfd_read(summons_.get(), &one) == 0) {
      const std::unique_lock lock(mutex_);
      Pointer space = std::move(summoned_to_.front());
      summoned_to_.pop_front();
      return Call{std::move(space), true};
    }
    const std::shared_lock lock(mutex_);
    if (const auto found = by_descriptor_.find(ready.data.fd); found != by_descriptor_.end()) {
      return Call{found->second, false};
    }
  }
}

void AddressSpaces::summon_to(const Pointer& space) {
  if (const size_t servers = space->inbox().announce(); servers > 0) {
    {
      const std::unique_lock lock(mutex_);
      summoned_to_.insert(summoned_to_.end(), servers, space);
    }
    ::eventfd_write(summons_.get(), servers);
  }
}

void AddressSpaces::set_listening(const AddressSpace& space, Listening listening) {
  const int source = space.faults().fd().get();
  epoll_event interest{.events = listening == Listening::kNever  ? 0
                                 : listening == Listening::kOnce ? kNewMessages | EPOLLONESHOT
                                                                 : kNewMessages,
                       .data = {.fd = source}};
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, source, &interest);
}

void AddressSpaces::close() {
  ::eventfd_write(closed_.get(), 1);
}

}  // namespace spillway::pager
