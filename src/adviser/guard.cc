#include "adviser/guard.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/fanotify.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <climits>
#include <list>

#include "adviser/fence.h"
#include "adviser/growth_brake.h"
#include "adviser/homecoming.h"
#include "adviser/settings.h"
#include "adviser/shield_note.h"
#include "container/cgroups/hierarchy.h"
#include "container/cgroups/oom_shield.h"
#include "container/openings.h"
#include "container/procfs.h"
#include "os/pid_file.h"
#include "os/pidfd.h"
#include "os/swap_safety.h"
#include "os/threads.h"

namespace spillway::adviser {
namespace {

// On a guarded cgroup: the last guard to take it. Two would undo each other's writes for ever.
constexpr const char* kGuardAttribute = "trusted.spillway.guard";
constexpr uint64_t kGuardedEvents = FAN_OPEN_PERM | FAN_MODIFY | FAN_CLOSE_WRITE;
constexpr Duration kPatienceWithAdviser = 500ms;
constexpr Duration kPatienceWithWriter = 30s;
constexpr Duration kWaitWhileHolding = 2ms;
constexpr Duration kPruneInterval = 250ms;
constexpr Duration kPatienceWithPredecessor = 5s;
constexpr itimerspec kResumeAfter{.it_value = {.tv_sec = 1}};

ino_t inode_of(const Fd& file) {
  struct stat status {};
  return ::fstat(file.get(), &status) == 0 ? status.st_ino : 0;
}

// It may open no file that it has marked, since it would wait for its own answer.
class Guard {
 public:
  Guard(Fd agent, Fd events) : agent_(std::move(agent)), events_(std::move(events)) {}

  bool is_needed() const { return agent_ || !wards_.empty(); }
  void take_turn();

 private:
  struct Opening {
    Fd file;
    pid_t thread;
  };

  struct Ward {
    Cgroup cgroup;
    Fd limit;
    Fd swap_limit;
    ino_t id = cgroup.id();
    ino_t limit_inode = inode_of(limit);
    ino_t swap_limit_inode = inode_of(swap_limit);
    Instant hold_until{};
    std::vector<Opening> held;  // Of memory.swap.max.
    std::unique_ptr<OomShield> shield;
    Instant shield_until{};
    std::set<pid_t> writers;  // Threads for whose write of memory.max the shield is up.
  };

  void take_messages();
  void end_freezes_for_loans();
  Status add(const Path& path);
  void prune();
  bool is_mine(const Cgroup& cgroup) const;
  bool mark(const Ward& ward, unsigned action) const;
  void take(const fanotify_event_metadata& event);
  static void open_swap(const Ward& ward);
  static void prepare_for_limit(Ward& ward, pid_t opener);
  void lower_shield(Ward& ward) const;
  bool awaits_adviser(const Ward& ward) const;
  static bool has_owners_limit(const Ward& ward);
  void release_held(Ward& ward) const;
  void answer(const Fd& opened, uint32_t verdict) const;

  Fd agent_;
  const pid_t agent_pid_ = ::getppid();
  const std::string name_ = unique_name_of(::getpid());
  const Fd events_;
  std::list<Ward> wards_;
  Instant pruned_at_{};
};

void Guard::take_turn() {
  const bool holds = std::ranges::any_of(
      wards_, [](const Ward& ward) { return !ward.held.empty() || ward.shield; });
  std::array waits{pollfd{events_.get(), POLLIN}, pollfd{agent_.get(), POLLIN}};
  ::poll(waits.data(), waits.size(),
         static_cast<int>((holds ? kWaitWhileHolding : kPruneInterval) / 1ms));
  if (fanotify_event_metadata event{}; ::read(events_.get(), &event, sizeof event) > 0) {
    take(event);
  }
  for (Ward& ward : wards_) {
    if (!ward.held.empty() && !awaits_adviser(ward)) {
      release_held(ward);
    }
    if (ward.shield) {
      lower_shield(ward);
    }
  }
  if (waits[1].revents != 0) {
    take_messages();
  }
  if (monotonic_now() - pruned_at_ >= kPruneInterval) {
    prune();
  }
}

void Guard::take_messages() {
  prune();
  std::array<char, PATH_MAX> text{};
  ssize_t length = 0;
  while ((length = ::recv(agent_.get(), text.data(), text.size(), MSG_DONTWAIT)) > 0) {
    const std::string path(text.data(), length);
    if (const Status added = add(path); !added && has_record(path)) {
      spdlog::warn("{}, so a change of its limits may kill {}", added.error().message, path);
    }
  }
  if (length == 0 || errno != EAGAIN) {
    agent_.reset();
    end_freezes_for_loans();
  }
}

void Guard::end_freezes_for_loans() {
  for (const Ward& ward : wards_) {
    if (std::optional<Record> record = load_record(ward.cgroup.folder());
        record && record->is_frozen_for_loan) {
      GrowthBrake(ward.cgroup, /*may_be_frozen=*/true).release();
      record->may_be_frozen = record->is_frozen_for_loan = false;
      save_record(ward.cgroup, *record);
    }
  }
  wards_.remove_if([](const Ward& ward) { return ward.cgroup.version() == 1; });
}

Status Guard::add(const Path& path) {
  TRY_ASSIGN(const Fd place, open_file(path, O_PATH));
  if (::setxattr(path.c_str(), kGuardAttribute, name_.data(), name_.size(), 0) < 0) {
    return errno_failure("set the attribute {}", kGuardAttribute);
  }
  if (std::ranges::count(wards_, inode_of(place), &Ward::id) != 0) {
    return {};
  }
  TRY_ASSIGN(Cgroup cgroup, Cgroup::open(path));
  if (cgroup.version() == 1) {
    wards_.push_back({std::move(cgroup)});
    return {};
  }
  restore_noted_oom_scores(cgroup);
  TRY_ASSIGN(Fd limit, open_file(cgroup.limit_file(), O_RDONLY));
  TRY_ASSIGN(Fd swap_limit, open_file(cgroup.folder() / kSwapMax, O_RDWR));
  wards_.push_back({std::move(cgroup), std::move(limit), std::move(swap_limit)});
  return mark(wards_.back(), FAN_MARK_ADD) ? Status() : errno_failure("use fanotify");
}

void Guard::prune() {
  pruned_at_ = monotonic_now();
  wards_.remove_if([this](const Ward& ward) {
    if (!ward.held.empty() || ward.shield ||
        (has_record(ward.cgroup.folder()) && !ward.cgroup.removed() && is_mine(ward.cgroup))) {
      return false;
    }
    if (is_mine(ward.cgroup)) {
      ::removexattr(ward.cgroup.folder().c_str(), kGuardAttribute);
    }
    mark(ward, FAN_MARK_REMOVE);
    return true;
  });
}

bool Guard::is_mine(const Cgroup& cgroup) const {
  std::string name(name_.size(), '\0');
  ::getxattr(cgroup.folder().c_str(), kGuardAttribute, name.data(), name.size());
  return name == name_;
}

bool Guard::mark(const Ward& ward, unsigned action) const {
  return std::ranges::all_of(std::array{ward.limit.get(), ward.swap_limit.get()}, [&](int file) {
    return ::fanotify_mark(events_.get(), action, kGuardedEvents, file, nullptr) == 0;
  });
}

// Events come in order, so swap is open again before its closer can open memory.max.
void Guard::take(const fanotify_event_metadata& event) {
  Fd file(event.fd);
  const ino_t inode = inode_of(file);
  const auto ward = std::ranges::find_if(wards_, [&](const Ward& each) {
    return each.limit_inode == inode || each.swap_limit_inode == inode;
  });
  const bool is_ours =
      event.pid == ::getpid() || (agent_ && ::tgkill(agent_pid_, event.pid, 0) == 0);
  const bool is_opening = (event.mask & FAN_OPEN_PERM) != 0;
  if (ward == wards_.end() || is_ours || !is_mine(ward->cgroup)) {
    return is_opening ? answer(file, FAN_ALLOW) : void();
  }
  if (inode == ward->limit_inode && is_opening) {
    prepare_for_limit(*ward, event.pid);
    answer(file, FAN_ALLOW);
  } else if (inode == ward->limit_inode) {
    ward->hold_until = monotonic_now() + kPatienceWithAdviser;
    ward->writers.erase(event.pid);
  } else if (is_opening) {
    ward->held.push_back({std::move(file), event.pid});
  } else if ((event.mask & FAN_MODIFY) != 0) {
    open_swap(*ward);
  }
}

void Guard::open_swap(const Ward& ward) {
  if (const std::optional<Record> record = load_record(ward.cgroup.folder())) {
    const std::string most = swap_max_for(total_limit(*record));
    (void)!::pwrite(ward.swap_limit.get(), most.data(), most.size(), 0);
  }
}

// A lower limit may need more than the container's share of swap.
void Guard::prepare_for_limit(Ward& ward, pid_t opener) {
  const Record record = load_record(ward.cgroup.folder()).value_or(Record());
  const bool may_be_stuck = record.stats.waiting != 0 || record.size_at_shortage != 0;
  if ((!may_be_stuck && record.swap_quota == Cgroup::kUnlimited) || !opens_to_write(opener)) {
    return;
  }
  open_swap(ward);
  if (may_be_stuck) {
    if (ward.shield) {
      ward.shield->extend();
    } else {
      note_oom_scores(ward.cgroup);
      ward.shield = std::make_unique<OomShield>(ward.cgroup);
    }
    ward.writers.insert(opener);
    ward.shield_until = monotonic_now() + kPatienceWithWriter;
  }
}

void Guard::lower_shield(Ward& ward) const {
  const Instant now = monotonic_now();
  if (now < ward.shield_until && (!ward.writers.empty() || awaits_adviser(ward))) {
    return;
  }
  ward.writers.clear();
  ward.shield->lower(now);
  if (ward.shield->is_gone(now)) {
    ward.shield.reset();
    forget_oom_scores(ward.cgroup);
  }
}

// Only the adviser raises memory.max again, since it must first record what the owner wrote there.
bool Guard::awaits_adviser(const Ward& ward) const {
  return agent_ && monotonic_now() < ward.hold_until && has_owners_limit(ward);
}

bool Guard::has_owners_limit(const Ward& ward) {
  const std::optional<uint64_t> limit = ward.cgroup.limit();
  const std::optional<Record> record = load_record(ward.cgroup.folder());
  return limit && record &&
         (is_owners_limit(*record, *limit) ||
          (!record->keeps_owners_limit &&
           *limit < killing_limit_for(record->configured, total_limit(*record))));
}

// With no adviser to raise the limit, a busy container could die before the write has been undone.
// So systemd is refused it. A runtime is not, since it would fail.
void Guard::release_held(Ward& ward) const {
  const bool is_exposed = has_owners_limit(ward);
  for (const auto& [file, thread] : std::exchange(ward.held, {})) {
    const bool refuses = is_exposed &&
                         read_file(proc_path(thread, "comm")).value_or("") == "systemd\n" &&
                         opens_to_write(thread);
    answer(file, refuses ? FAN_DENY : FAN_ALLOW);
  }
}

void Guard::answer(const Fd& opened, uint32_t verdict) const {
  const fanotify_response response{opened.get(), verdict};
  (void)!::write(events_.get(), &response, sizeof response);
}

// No other cgroup is safe from being frozen. A frozen guard would hold whoever could thaw it.
void move_to_root_cgroup() {
  if (const Status moved = write_file(root_of_cgroups("memory") / "cgroup.procs", "0"); !moved) {
    spdlog::warn("{}, so do not freeze the agent's cgroup", moved.error().message);
  }
}

void end_predecessor(const Path& pid_file) {
  const std::optional<pid_t> earlier = pid_file_owner(pid_file);
  if (const Result<Fd> handle = open_pidfd(earlier.value_or(0));
      handle && pid_file_owner(pid_file) == earlier && send_signal(*handle, SIGKILL)) {
    await_exit(*handle, kPatienceWithPredecessor);
  }
}

}  // namespace

Status run_guard(Fd agent, const Path& pid_file) {
  Fd events(::fanotify_init(
      FAN_CLASS_CONTENT | FAN_REPORT_TID | FAN_UNLIMITED_QUEUE | FAN_CLOEXEC | FAN_NONBLOCK,
      O_RDONLY | O_CLOEXEC));
  sigevent resumption{.sigev_signo = SIGCONT, .sigev_notify = SIGEV_SIGNAL};
  timer_t timer{};
  if (!events || ::timer_create(CLOCK_MONOTONIC, &resumption, &timer) < 0) {
    return errno_failure("guard the limits of containers with fanotify");
  }
  if (host_has_cgroup_v2()) {
    move_to_root_cgroup();
  }
  (void)lock_all_memory();
  run_promptly(0);
  end_predecessor(pid_file);
  TRY_ASSIGN(const Fd claim, claim_pid_file(pid_file));
  for (Guard guard(std::move(agent), std::move(events)); guard.is_needed(); guard.take_turn()) {
    ::timer_settime(timer, 0, &kResumeAfter, nullptr);
  }
  return {};
}

}  // namespace spillway::adviser
