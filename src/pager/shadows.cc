#include "pager/shadows.h"

#include <poll.h>

#include "container/procfs.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

constexpr Duration kOften = 2ms;
constexpr int kStreakForShadow = 4;
constexpr Duration kSentryRound = 300us;
constexpr Duration kUnneededAfter = 10ms;
constexpr Duration kStarvedAfter = 1ms;
constexpr int kMostMissed = 4;
constexpr Duration kShortestRest = 2ms;
constexpr Duration kLongestRest = 500ms;
constexpr uint64_t kStepsBetweenLooks = 64;

void set_policy(pid_t thread, int policy) {
  const sched_param none{};
  ::sched_setscheduler(thread, policy, &none);
}

bool has_message(const AddressSpace& space, int patience_milliseconds) {
  pollfd message{space.faults().fd().get(), POLLIN};
  return ::poll(&message, 1, patience_milliseconds) > 0;
}

// Faults name threads as the process's own PID namespace does.
std::optional<pid_t> outer_id(const AddressSpace& space, pid_t inner_thread) {
  const auto foothold = space.foothold();
  if (!foothold || inner_thread == foothold->helper->inner_id()) {
    return std::nullopt;
  }
  if (foothold->helper->id() == foothold->helper->inner_id()) {
    return inner_thread;
  }
  for (const pid_t thread : threads_of(space.process())) {
    if (inner_id_of(thread) == inner_thread) {
      return thread;
    }
  }
  return std::nullopt;
}

}  // namespace

Shadows::Shadow::Shadow(AddressSpaces::Pointer space, pid_t inner_thread, pid_t thread)
    : space_(std::move(space)),
      inner_thread_(inner_thread),
      self_(::gettid()),
      stat_(open_thread_stat(thread)),
      aside_since_(Instant::max()) {}

// Moves to the core on which the thread last ran.
bool Shadows::Shadow::follow() {
  const auto stat = read_stat(stat_);
  if (!stat || std::exchange(cpu_, stat->cpu) == stat->cpu) {
    return stat.has_value();
  }
  cpu_set_t only;
  CPU_ZERO(&only);
  CPU_SET(cpu_, &only);
  return ::sched_setaffinity(0, sizeof only, &only) == 0;
}

bool Shadows::Shadow::step_aside(const std::function<void()>& wake) {
  if (steps_++ % kStepsBetweenLooks == 0 && !follow()) {
    wake();
    return false;
  }
  owes_wake_ = true;
  aside_since_ = monotonic_now();
  set_policy(0, SCHED_IDLE);
  owes_wake_ = false;
  wake();
  // If we are running and there is no fault, the thread has probably been woken elsewhere.
  bool wanted = has_message(*space_, 0);
  while (!wanted && !dismissed_ && follow()) {
    wanted = has_message(*space_, kUnneededAfter / 1ms);
  }
  set_policy(0, SCHED_OTHER);
  aside_since_ = Instant::max();
  return wanted && !dismissed_;
}

Shadows::Shadows(AddressSpaces& spaces, size_t most) : spaces_(spaces), most_(most) {
  ::sched_getaffinity(0, sizeof all_cpus_, &all_cpus_);
  sentry_ = start_thread("sentry", [this] { keep_watch(); });
}

Shadows::~Shadows() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  changed_.notify_one();
  sentry_.join();
}

bool Shadows::faults_often(const AddressSpace& space, pid_t inner_thread, Instant now) {
  Sighting& last = sightings_[static_cast<size_t>(inner_thread) % sightings_.size()];
  const bool again = last.space == &space && last.thread == inner_thread && now - last.at < kOften;
  last = {&space, inner_thread, now, again ? last.streak + 1 : 1};
  return last.streak >= kStreakForShadow;
}

Shadows::Shadow* Shadows::consider(const AddressSpaces::Pointer& space, pid_t inner_thread) {
  const Instant now = monotonic_now();
  const std::lock_guard lock(mutex_);
  for (Shadow& shadow : shadows_) {
    if (shadow.space_ == space && shadow.inner_thread_ == inner_thread) {
      ++shadow.missed_;
      return nullptr;
    }
  }
  if (!faults_often(*space, inner_thread, now) || shadows_.size() >= most_ ||
      now < resting_until_) {
    return nullptr;
  }
  const auto thread = outer_id(*space, inner_thread);
  if (!thread) {
    return nullptr;
  }
  if (shadows_.empty()) {
    changed_.notify_one();
  }
  spaces_.set_listening(*space, AddressSpaces::Listening::kNever);
  return &shadows_.emplace_back(space, inner_thread, *thread);
}

void Shadows::end(Shadow* shadow) {
  const AddressSpaces::Pointer space = shadow->space_;
  {
    const std::lock_guard lock(mutex_);
    shadows_.remove_if([&](const Shadow& other) { return &other == shadow; });
    if (std::ranges::count(shadows_, space, &Shadow::space_) == 0) {
      spaces_.set_listening(*space, AddressSpaces::Listening::kAlways);
    }
  }
  ::sched_setaffinity(0, sizeof all_cpus_, &all_cpus_);
}

void Shadows::dismiss(Shadow& shadow) {
  shadow.dismissed_ = true;
  ::sched_setaffinity(shadow.self_, sizeof all_cpus_, &all_cpus_);
  set_policy(shadow.self_, SCHED_OTHER);
}

void Shadows::inspect(Shadow& shadow, Instant now) {
  const Instant since = shadow.aside_since_;
  const Duration aside = since < now ? now - since : 0s;
  if (aside < kSentryRound) {
    shadow.missed_ = 0;
  }
  const bool starved =
      (shadow.owes_wake_ && aside > kStarvedAfter) || shadow.missed_ >= kMostMissed;
  if (starved && !shadow.dismissed_) {
    rest_ = now - resting_until_ < 4 * rest_ ? std::min(2 * rest_, kLongestRest) : kShortestRest;
    resting_until_ = now + rest_;
  }
  if (starved || aside > kUnneededAfter || (shadow.dismissed_ && aside > 0s)) {
    dismiss(shadow);
  }
  if (has_message(*shadow.space_, 0)) {
    spaces_.set_listening(*shadow.space_, AddressSpaces::Listening::kOnce);
  }
}

void Shadows::keep_watch() {
  std::unique_lock lock(mutex_);
  while (!closed_) {
    changed_.wait(lock, [&] { return closed_ || !shadows_.empty(); });
    changed_.wait_for(lock, kSentryRound);
    const Instant now = monotonic_now();
    for (Shadow& shadow : shadows_) {
      inspect(shadow, now);
    }
  }
}

}  // namespace spillway::pager
