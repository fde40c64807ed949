#include "monitor/container.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "container/cgroups/cgroup_files.h"
#include "engine/attaching.h"
#include "limits/holds.h"
#include "limits/version1.h"
#include "os/memory_gauge.h"

namespace spillway::monitor {
namespace {

// Reclaim goes by counts that only a read of memory.stat keeps fresh. See journal/gate.md.
constexpr Duration kIdleLookInterval = 100ms;
constexpr Duration kBusyLookInterval = 10ms;
// For one with a resident size, which must not miss the start of a large allocation.
constexpr Duration kAlertLookInterval = 20ms;
constexpr Duration kOwnerCheckInterval = 500ms;

// A running container clears an excess over its memory.high well within this.
constexpr Duration kSmallExcessMayLast = 500ms;

constexpr Duration kStuckForGood = 500ms;
// `run` kills its own job sooner, unless it is paused.
constexpr Duration kJobStuckForGood = 15s;
constexpr Duration kTimeForAKill = 1s;
// Whether pages can leave is not known for sure until a hold is back.
constexpr Duration kHoldTriedAgainAfter = 10s;

constexpr uint64_t kLoanAhead = 512 * kMiB;
constexpr uint64_t kLoanStep = 64 * kMiB;
constexpr Duration kUnusedLoanKeptFor = 5s;
// Beside its locked pages, a container needs this much to work in.
constexpr uint64_t kRoomBesideLocked = 16 * kMiB;
constexpr uint64_t kSocketsStep = 4 * kMiB;
constexpr uint64_t kRoomAheadOfAllocation = 256 * kMiB;

uint64_t or_zero_for_no_end(uint64_t bytes) {
  return bytes < Cgroup::kUnlimited ? bytes : 0;
}

}  // namespace

Container::Container(Cgroup cgroup, const ContainerOptions& options)
    : cgroup_(std::move(cgroup)), id_(cgroup_.id()), options_(options), writer_(cgroup_) {}

Result<std::unique_ptr<Container>> Container::open(const Path& path,
                                                   const ContainerOptions& options) {
  TRY_ASSIGN(Cgroup cgroup, Cgroup::open(path));
  std::unique_ptr<Container> container(new Container(std::move(cgroup), options));
  TRY_ASSIGN(limits::Meter meter, limits::Meter::open(container->cgroup_));
  container->meter_.emplace(std::move(meter));
  const std::optional<limits::Label> label = limits::read_label(container->cgroup_.folder());
  container->is_labelled_ = label.has_value();
  container->label_ = label.value_or(limits::Label{.name = engine::container_name("", {}, path)});
  if (const uint64_t resident = container->label_.resident;
      resident != 0 && options.lends_locally && container->writer_.read() > resident) {
    // An earlier agent has lent it that.
    container->grant(round_down(minus_or_zero(container->cgroup_.usage(), resident), kPageSize));
  }
  return container;
}

bool Container::look(const HostState& host) {
  observe(host);
  if (charges_.resident == 0 && cgroup_.removed()) {
    return false;
  }
  if (host.now - owner_checked_at_ >= kOwnerCheckInterval) {
    owner_checked_at_ = host.now;
    if (!check_on_owner()) {
      return false;
    }
  }
  judge_being_stuck(host);
  keep_holds(host);
  update_loan(host);
  update_figures(host);
  const bool is_near_limit = usage_.needed > pressure_.limit / 2 || charges_.has_oom_waiters;
  const Duration calm = label_.resident != 0 ? kAlertLookInterval : kIdleLookInterval;
  const Duration rest =
      is_busy_ && (is_near_limit || label_.resident != 0) ? kBusyLookInterval : calm;
  // On a common beat, so that containers share one wake-up.
  next_look_ = host.now - host.now.time_since_epoch() % rest + rest;
  return true;
}

void Container::observe(const HostState& host) {
  const limits::Charges before = std::exchange(charges_, meter_->charges());
  is_limit_settled_ = !writer_.is_busy();
  is_busy_ = charges_ != before || charges_.has_oom_waiters || !is_limit_settled_;
  limit_ = cgroup_.limit().value_or(Cgroup::kUnlimited);
  high_ = cgroup_.version() == 2 ? writer_.read() : Cgroup::kUnlimited;
  if (is_busy_ || host.now - usage_read_at_ >= kIdleLookInterval - kAlertLookInterval) {
    usage_read_at_ = host.now;
    usage_ = meter_->usage();
    allowance_ = meter_->allowance(charges_.resident);
    if (process_ == 0 || ::kill(process_, 0) < 0) {
      const std::vector<pid_t> processes = cgroup_.processes();
      process_ = processes.empty() ? 0 : processes.front();
    }
  }
}

// Returns false if there is no more to do for it.
bool Container::check_on_owner() {
  if (is_labelled_ && !limits::read_label(cgroup_.folder())) {
    return false;
  }
  if (cgroup_.version() == 1) {
    limits::update_nested_cgroups(cgroup_, label_);
  }
  if (label_.is_job() && process_ != 0 && !is_lifted_ && !writer_.is_busy() &&
      (high_ < Cgroup::kUnlimited || limit_ < Cgroup::kUnlimited) && options_.has_swap()) {
    limits::restore_stop_of_job(cgroup_, label_);
  }
  return !label_.is_job() || Cgroup::is_claimed(cgroup_.folder()) || end_orphaned_job();
}

// Returns false once the cgroup has been removed.
bool Container::end_orphaned_job() {
  if (cgroup_.signal_all(SIGKILL)) {
    if (!std::exchange(has_been_killed_, true)) {
      spdlog::warn("killing {}, because its `spillway run` was killed", label_.name);
    }
    return true;
  }
  has_ended_ = true;
  return !ended_job_.clear_up(cgroup_, /*may_reclaim=*/options_.has_swap());
}

void Container::judge_being_stuck(const HostState& host) {
  const limits::StuckWatch::Reading reading{
      host.now, charges_, usage_, high_, allowance_, host.swap.is_full(), has_margin_};
  const Duration stuck_for = stuck_.follow(reading);
  const bool has_hold = cgroup_.version() == 1 || label_.resident != 0 || has_margin_;
  if (has_hold && !stuck_at_ && stuck_for >= (label_.is_job() ? kJobStuckForGood : kStuckForGood)) {
    stuck_at_ = host.now;
    spdlog::warn("no more of {} can go to swap, so the kernel may kill it at its limit of {}",
                 label_.name, format_size(limit_));
  } else if (stuck_at_ && host.now - *stuck_at_ >= kTimeForAKill) {
    const uint64_t hold = label_.resident != 0 && cgroup_.version() == 2
                              ? label_.resident
                              : limits::margin_under(limit_);
    const uint64_t room_in_swap = minus_or_zero(allowance_, charges_.swap);
    const uint64_t may_leave =
        std::min(usage_.evictable,
                 room_in_swap + minus_or_zero(charges_.resident + usage_.swapped, usage_.needed));
    // A margin would only take the files that it is using from such a container.
    const bool is_cramped = cgroup_.version() == 2 && label_.resident == 0 &&
                            limits::StuckWatch::has_used_up_allowance(reading);
    if (charges_.resident <= hold || (host.now - *stuck_at_ >= kHoldTriedAgainAfter &&
                                      charges_.resident < hold + may_leave && !is_cramped)) {
      stuck_at_.reset();
    }
  }
}

// The most that a resident size can come to.
uint64_t Container::total() const {
  if (!label_.is_job()) {
    return limits::margin_under(limit_);
  }
  if (label_.total != 0) {
    return label_.total;
  }
  return cgroup_.version() == 2 ? limits::margin_under(limit_) : Cgroup::kUnlimited;
}

// To take back what its locked pages need would get it killed. So that part is late instead.
uint64_t Container::rightful_loan() const {
  const uint64_t unpageable = minus_or_zero(usage_.unevictable, usage_.droppable);
  const uint64_t for_locked =
      unpageable > label_.resident / 2
          ? round_up(minus_or_zero(unpageable + kRoomBesideLocked, label_.resident), 4 * kMiB)
          : 0;
  return std::max(granted_, std::min(loan_.held, for_locked));
}

uint64_t Container::resident_size(const HostState& host) {
  // Unread sockets pass any limit, and the program that is to read them needs room to run.
  const uint64_t beside_sockets = round_up(usage_.sockets, kSocketsStep) + label_.resident / 2;
  uint64_t size = std::max(label_.resident + rightful_loan(),
                           usage_.sockets > label_.resident / 2 ? beside_sockets : 0);
  if (large_allocation_.is_under_way(cgroup_, usage_, label_.resident / 8, host.now)) {
    const uint64_t spare = read_memory({}).value_or(MemoryReading()).available / 2;
    size = std::max(size, charges_.resident + std::min(kRoomAheadOfAllocation, spare));
  }
  return round_down(std::min(size, total()), kPageSize);
}

// A job that is merely stuck keeps the limit at which the kernel stops it.
void Container::lift_holds(bool lifts_jobs_limit) {
  const bool lifts_limit = lifts_jobs_limit && label_.is_job();
  if (std::exchange(is_lifted_, true) && !(lifts_limit && limit_ < Cgroup::kUnlimited)) {
    return;
  }
  if (lifts_limit) {
    limits::lift_limit_of_job(cgroup_);
  }
  limits::lift_holds(cgroup_, label_);
  if (writer_.is_busy() && (lifts_limit || cgroup_.version() == 2)) {
    wanted_hold_ = Cgroup::kUnlimited;
    writer_.set(wanted_hold_, LimitWriter::Pace::kAtOnce);
  }
  has_margin_ = false;
}

void Container::keep_holds(const HostState& host) {
  if (!host.has_swap || has_ended_ || stuck_at_) {
    return lift_holds(/*lifts_jobs_limit=*/!host.has_swap || has_ended_);
  }
  // `run` lifts the limit itself when its job ends, and `swap off` may just have lifted it too.
  if ((label_.is_job() && process_ == 0 && loan_.held == 0) ||
      (is_lifted_ && !options_.has_swap())) {
    return;
  }
  if (cgroup_.version() == 1) {
    keep_version1_settings();
  }
  is_lifted_ = false;
  if (label_.resident != 0) {
    const uint64_t size = resident_size(host);
    write_hold(label_.is_job() && cgroup_.version() == 2 ? limits::just_under(size) : size,
               host.now);
  } else if (cgroup_.version() == 2) {
    keep_margin(host.now);
  }
}

void Container::keep_margin(Instant now) {
  const uint64_t margin = limits::margin_under(limit_);
  if (writer_.is_busy() || (has_margin_ && high_ == margin)) {
    return;
  }
  has_margin_ = limits::is_high_ours(cgroup_.folder());
  if (has_margin_ && high_ != margin && limits::note_margin(cgroup_.folder(), margin)) {
    write_hold(margin, now);
  }
}

void Container::keep_version1_settings() {
  limits::wake_oom_waiters(cgroup_, charges_);
  const auto keep = [&](const char* file, const char* value) {
    if (read_setting(cgroup_.folder() / file) != value) {
      (void)write_file(cgroup_.folder() / file, value);
      limits::update_nested_cgroups(cgroup_, label_);
    }
  };
  const bool is_full = usage_.needed > limits::just_under(limit_);
  if (std::exchange(is_full_, is_full) != is_full || is_lifted_ ||
      owner_checked_at_ == usage_read_at_) {
    keep(kSwappiness, is_full ? limits::kSwappinessOnceFull : limits::kSwappinessWhileItFits);
    keep(kOomControl, "1");
  }
}

// Cgroup v2 holds only the container's own threads to memory.high, and only as they allocate. But
// others, such as swapoff, can take it past that, and a reclaim can end while its writes are under
// way. The same value is then written again, which reclaims.
void Container::write_hold(uint64_t bytes, Instant now) {
  const uint64_t present = cgroup_.version() == 2 ? high_ : limit_;
  if (charges_.resident <= bytes || writer_.is_busy()) {
    excess_since_ = now;
  }
  const bool is_overfilled = label_.resident != 0 && usage_.writeback == 0 &&
                             (charges_.resident > bytes + std::max(bytes / 32, 4 * kMiB) ||
                              now - excess_since_ >= kSmallExcessMayLast);
  const bool is_needed =
      writer_.is_busy() ? bytes != wanted_hold_ : bytes != present || is_overfilled;
  if (is_needed && (bytes > present || options_.has_swap())) {
    wanted_hold_ = bytes;
    excess_since_ = now;
    writer_.set(bytes, has_margin_ ? LimitWriter::Pace::kAtOnce : LimitWriter::Pace::kInSteps);
  }
}

// A margin that was written after its note had gone would pass for the owner's.
void Container::drop_margin() {
  writer_.stop();
  limits::drop_margin(cgroup_.folder());
}

void Container::grant(uint64_t bytes) {
  granted_ = bytes;
  loan_.held = std::max(loan_.held, bytes);
  next_look_ = {};
}

void Container::update_loan(const HostState& host) {
  if (label_.resident == 0) {
    return;
  }
  const uint64_t beyond = minus_or_zero(charges_.resident, label_.resident);
  uint64_t may_hold = beyond;
  if (cgroup_.version() == 1 && !is_lifted_) {
    // A thread that is slow with an earlier step raises the limit again, until its next step.
    const uint64_t unsettled = is_limit_settled_ ? 0 : rightful_loan() + kPageSize;
    may_hold = std::max(minus_or_zero(limit_, label_.resident), unsettled);
  }
  loan_.held = std::max(rightful_loan(), std::min(loan_.held, may_hold));
  loan_.used = std::min(loan_.held, beyond);

  const uint64_t ahead = minus_or_zero(usage_.needed + kLoanAhead, label_.resident);
  const uint64_t wanted =
      std::min(round_up(ahead, kLoanStep), minus_or_zero(total(), label_.resident));
  if (!options_.lends_locally || has_ended_) {
    loan_.wanted = 0;
  } else if (wanted >= loan_.wanted || host.now - loan_needed_at_ > kUnusedLoanKeptFor) {
    loan_.wanted = wanted;
    loan_needed_at_ = host.now;
  }
}

void Container::update_figures(const HostState& host) {
  limits::add_reading(stats_, usage_);
  const uint64_t size = label_.resident != 0 ? label_.resident
                        : has_margin_        ? limit_
                                             : std::min(limit_, high_);
  const uint64_t allowance = cgroup_.version() == 1 && allowance_ < Cgroup::kUnlimited
                                 ? minus_or_zero(allowance_ + charges_.resident, limit_)
                                 : allowance_;
  stats_.limit_bytes = or_zero_for_no_end(size);
  stats_.total_bytes = label_.is_job() ? label_.total : or_zero_for_no_end(limit_ + allowance);
  stats_.allowance_bytes = label_.is_job() ? label_.total : or_zero_for_no_end(allowance);
  stats_.resident_bytes = charges_.resident;
  stats_.overdrawn_bytes = minus_or_zero(charges_.resident, size + loan_.held);
  stats_.peak_loan_bytes = std::max(stats_.peak_loan_bytes, loan_.used);

  const bool is_being_lowered = writer_.is_busy();
  const uint64_t room = std::min({limit_, high_, is_being_lowered ? wanted_hold_ : limit_});
  pressure_ = {.limit = room,
               .is_limit_soft = cgroup_.version() == 2 && room < limit_,
               .swapped_bytes = usage_.swapped,
               .may_page_out = !is_lifted_ && host.swap.left_before_shortage() != 0 &&
                               charges_.swap < allowance_ - allowance_ / 8};

  const WaitWatch::Wait wait =
      waits_.follow(cgroup_, usage_,
                    {.is_full = usage_.needed > limits::just_under(room),
                     .is_short_of_swap = stuck_.is_held_back() && host.swap.is_full(),
                     .is_swap_being_read = options_.is_swap_being_read},
                    host.now);
  const bool is_waiting = wait != WaitWatch::Wait::kNone;
  if (std::exchange(stats_.waiting, is_waiting) == 0 && is_waiting) {
    spdlog::warn("{} is waiting, with {} in swap, for {}", label_.name, format_size(usage_.swapped),
                 wait == WaitWatch::Wait::kForRoom ? "more pages to leave" : "a page to come back");
  }
}

ContainerStatus Container::status() const {
  return {id_, process_, label_.name, cgroup_.path(), label_.pod, stats_, loan_};
}

}  // namespace spillway::monitor
