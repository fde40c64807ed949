#include "pager/shared/open_guard.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/fanotify.h>
#include <sys/stat.h>

#include <csignal>

#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr int kMostWaitingOpens = 64;
// A mapping may be moving just as its pages are asked for.
constexpr int kMostRoundsOfPageIns = 3;

bool has_pages_out(SharedObject& object) {
  bool any = false;
  object.for_each(object.positions(),
                  [&](uintptr_t, const Region& region) { any |= !region.out().empty(); });
  return any;
}

}  // namespace

Result<std::unique_ptr<OpenGuard>> OpenGuard::start(SharedObjects& objects,
                                                    const SpaceRegistry& spaces,
                                                    MemoryBudget& budget) {
  // An event that a full queue dropped would count as allowed.
  Fd group(::fanotify_init(
      FAN_CLASS_CONTENT | FAN_CLOEXEC | FAN_NONBLOCK | FAN_UNLIMITED_MARKS | FAN_UNLIMITED_QUEUE,
      O_RDONLY | O_CLOEXEC));
  Fd closing(group ? ::eventfd(0, EFD_CLOEXEC) : -1);
  if (!closing) {
    return errno_failure("guard it with fanotify (see the limits in /proc/sys/fs/fanotify)");
  }
  return std::unique_ptr<OpenGuard>(
      new OpenGuard(objects, spaces, budget, std::move(group), std::move(closing)));
}

OpenGuard::OpenGuard(SharedObjects& objects, const SpaceRegistry& spaces, MemoryBudget& budget,
                     Fd group, Fd closing)
    : objects_(objects),
      spaces_(spaces),
      budget_(budget),
      group_(std::move(group)),
      closing_(std::move(closing)),
      thread_(start_thread("open-guard", [this] { listen(); })) {}

// The worker may be waiting for an eviction, and that for its open to be allowed.
OpenGuard::~OpenGuard() {
  std::unique_lock lock(mutex_);
  std::unique_ptr<Worker> worker = std::move(worker_);
  lock.unlock();
  worker.reset();
  ::eventfd_write(closing_.get(), 1);
  thread_.join();
}

// The kernel grants a lease only if no other open counts, and one counts from before it is held up
// until it has been closed and unmapped. The mappings that need no open do not count.
Status OpenGuard::guard(const Fd& file) const {
  if (::fanotify_mark(group_.get(), FAN_MARK_ADD, FAN_OPEN_PERM, file.get(), nullptr) < 0) {
    return errno_failure("guard it with fanotify, which needs CONFIG_FANOTIFY_ACCESS_PERMISSIONS");
  }
  ::fcntl(file.get(), F_SETSIG, SIGURG);  // Unlike SIGIO, it kills nobody.
  if (::fcntl(file.get(), F_SETLEASE, F_WRLCK) < 0) {
    return errno == EAGAIN ? failure("a process has opened it through /proc/PID/map_files")
                           : errno_failure("take a lease on it (see fs.leases-enable)");
  }
  ::fcntl(file.get(), F_SETLEASE, F_UNLCK);
  return {};
}

// It must not wait for anything: the pager's own opens come here too, with any lock held.
void OpenGuard::listen() {
  run_promptly(0);
  std::array waits = {pollfd{group_.get(), POLLIN}, pollfd{closing_.get(), POLLIN}};
  while (waits[1].revents == 0) {
    fanotify_event_metadata event{};
    if (::poll(waits.data(), waits.size(), -1) <= 0 ||
        ::read(group_.get(), &event, sizeof event) != sizeof event || event.fd < 0) {
      continue;
    }
    Fd file(event.fd);
    struct stat status {};
    const std::lock_guard lock(mutex_);
    if (event.pid == ::getpid()) {
      file.reset();  // Or it might still count as open when the pager asks for a lease.
      answer(event.fd, true);
    } else if (!worker_ || ::fstat(file.get(), &status) < 0 || waiting_ == kMostWaitingOpens) {
      answer(event.fd, false);
    } else {
      ++waiting_;
      worker_->add_task([this, opener = event.pid, object = objects_.find(status.st_ino),
                         held = std::make_shared<Fd>(std::move(file))] {
        const Status resident = object ? make_resident(*object) : Status();
        if (!resident) {
          spdlog::warn("process {} may not open paged shared memory through map_files: {}", opener,
                       resident.error().message);
        }
        answer(held->get(), static_cast<bool>(resident));
        --waiting_;
      });
    }
  }
}

void OpenGuard::answer(int event, bool allowed) const {
  const fanotify_response response{event, allowed ? uint32_t{FAN_ALLOW} : uint32_t{FAN_DENY}};
  (void)!::write(group_.get(), &response, sizeof response);
}

// The SharedRegistrar then takes it for new, and makes it evictable again when it can.
Status OpenGuard::make_resident(SharedObject& object) const {
  // One that no process maps any more has no detector, but may have pages out.
  if (!object.begin_open() && !has_pages_out(object)) {
    object.end_open(true);
    return {};
  }
  {
    const std::lock_guard no_eviction_commits(objects_.event_lock);
    object.note_all_writable();
  }
  const MemoryBudget::Reading reading = budget_.measure();
  const int64_t room = reading.limit * 3 / 4 - reading.unpageable();
  const bool fits = std::cmp_less_equal(object.bytes(), room);
  for (int round = 0; fits && round < kMostRoundsOfPageIns && has_pages_out(object); ++round) {
    touch_pages_out(object);
  }
  const bool resident = fits && !has_pages_out(object);
  object.end_open(resident);
  if (!fits) {
    return failure("all of its {} would have to stay resident; raise the limit first",
                   format_size(object.bytes()));
  }
  return resident ? Status() : failure("some of its pages cannot be brought back");
}

// As the program would, so that they wait for room like any others.
void OpenGuard::touch_pages_out(SharedObject& object) const {
  (void)object.forget_removed();
  for (const SpaceRegistry::Pointer& space : spaces_.all()) {
    const auto view = space->process().lasting_view();
    const auto thread = view ? space->process().any_thread() : std::nullopt;
    for (const SharedMapping& mapping :
         thread ? mappings_of(object, objects_, *space, *view) : std::vector<SharedMapping>()) {
      std::vector<std::pair<uintptr_t, PageSet>> out;
      object.for_each(mapping.positions(), [&](uintptr_t base, const Region& region) {
        out.emplace_back(base, region.out() & PageSet::within(base, mapping.positions()));
      });
      for (const auto& [base, pages] : out) {
        pages.for_each([&, base = base](size_t page) {
          std::array<std::byte, 1> first;
          (void)read_memory(*thread, mapping.address_of(base + page * kPageSize), first);
        });
      }
    }
  }
}

}  // namespace spillway::pager
