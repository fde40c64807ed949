#include "pager/faults/shadows.h"

#include "container/procfs.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

using Listening = AddressSpaces::Listening;

constexpr Duration kOften = 2ms;
constexpr int kStreakForShadow = 3;

constexpr Duration kSentryRound = 1ms;
constexpr Duration kStarvedAfter = 500us;
// One that yields gets its turn within a time slice.
constexpr Duration kLostAfter = 5ms;
constexpr Duration kUnneededAfter = 10ms;
// An open ring adds a microsecond or two to every fault, the kernel's own included.
constexpr Duration kSpareTrailLifetime = 500ms;
// From this many faults in a round, shadows read so often that nobody else needs to.
constexpr uint64_t kBusySteps = 4;
constexpr Duration kUnreadTooLong = 400us;

constexpr Duration kSlowFetch = 300us;
constexpr int kMostSlowness = 64;
constexpr uint64_t kMissesPerTrail = 16;  // One may never be used again, or be refused.

// A fault that waits for the sentry loses what so many gain by a shadow.
constexpr int64_t kCostOfStarving = 64;
constexpr int64_t kMostCredit = 8 * kCostOfStarving;
constexpr Duration kShortestYielding = 2ms;
constexpr Duration kLongestYielding = 500ms;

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

Shadows::Shadows(AddressSpaces& spaces, size_t most) : spaces_(spaces), most_(most) {
  ::sched_getaffinity(0, sizeof all_cores_, &all_cores_);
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

bool Shadows::several_fault(Instant now) const {
  const auto recent = [&](const Sighting& sighting) { return now - sighting.at < kOften; };
  const auto serving = [](const Post& post) { return !post.shadow.dismissed(); };
  return std::ranges::any_of(posts_, serving) || std::ranges::count_if(sightings_, recent) > 1;
}

Shadow* Shadows::consider(const AddressSpaces::Pointer& space, pid_t inner_thread) {
  const Instant now = monotonic_now();
  const std::lock_guard lock(mutex_);
  const bool often = faults_often(*space, inner_thread, now);
  for (Post& post : posts_) {
    Shadow& shadow = post.shadow;
    if (shadow.space() == space && shadow.inner_thread() == inner_thread && !shadow.dismissed()) {
      if (const uint64_t steps = shadow.steps();
          std::exchange(post.steps_at_miss, steps) != steps) {
        post.missing_since = now;
      }
      if (now - post.missing_since <= (shadow.unheard_for(now) > 0s ? 0s : kLostAfter)) {
        return nullptr;
      }
      note_starved(shadow, now);
    }
  }
  // A lone thread on busy cores is waiting for other containers, and yielding would only add to
  // that.
  const bool wanted = often && (manner() == Shadow::Manner::kIdleClass || several_fault(now));
  const auto thread =
      wanted && posts_.size() < most_ ? outer_id(*space, inner_thread) : std::nullopt;
  if (!thread) {
    return nullptr;
  }
  if (posts_.empty()) {
    changed_.notify_one();
  }
  return &posts_.emplace_back(space, inner_thread, *thread, take_spare_trail(*thread)).shadow;
}

std::optional<Trail> Shadows::take_spare_trail(pid_t thread) {
  auto spare = spare_trails_.extract(thread);
  return spare ? std::optional(std::move(spare.mapped().trail)) : std::nullopt;
}

// Closing a ring takes milliseconds, so the caller drops these without the lock.
Shadows::SpareTrails Shadows::take_expired_trails(Instant now) {
  SpareTrails expired;
  for (auto next = spare_trails_.begin(); next != spare_trails_.end();) {
    if (const auto spare = next++; now - spare->second.since > kSpareTrailLifetime) {
      expired.insert(spare_trails_.extract(spare));
    }
  }
  return expired;
}

void Shadows::note_lone_fetch(Duration took) {
  slowness_ = std::clamp(slowness_ + (took > kSlowFetch ? 1 : -1), 0, kMostSlowness);
}

void Shadows::use_trail(const AddressSpace& space, pid_t inner_thread,
                        const std::function<void(Trail&)>& use) {
  if (slowness_ < kMostSlowness / 2 && manner() == Shadow::Manner::kIdleClass) {
    return;
  }
  if (auto spare = take_or_open_trail(space, inner_thread)) {
    use(spare.mapped().trail);
    spare.mapped().since = monotonic_now();
    const std::lock_guard lock(mutex_);
    spare_trails_.insert(std::move(spare));
    if (sentry_is_off_duty_) {
      changed_.notify_one();
    }
  }
}

Shadows::SpareTrails::node_type Shadows::take_or_open_trail(const AddressSpace& space,
                                                            pid_t inner_thread) {
  std::unique_lock lock(mutex_);
  const auto spare = std::ranges::find_if(spare_trails_, [&](const auto& each) {
    return each.second.space == &space && each.second.inner_thread == inner_thread;
  });
  if (spare != spare_trails_.end()) {
    return spare_trails_.extract(spare);
  }
  const auto has_it = [&](const Post& post) {
    return post.shadow.space().get() == &space && post.shadow.inner_thread() == inner_thread;
  };
  if (spare_trails_.size() >= most_ || std::ranges::any_of(posts_, has_it) ||
      ++trails_missed_ % kMissesPerTrail != 0) {
    return {};
  }
  lock.unlock();
  SpareTrails opened;
  if (const auto thread = outer_id(space, inner_thread)) {
    if (auto ring = FaultRing::open(*thread)) {
      return opened.extract(
          opened.emplace(*thread, SpareTrail{{*std::move(ring)}, &space, inner_thread}));
    }
  }
  return {};
}

void Shadows::end(Shadow& shadow) {
  shadow.dismiss(all_cores_);
  const AddressSpaces::Pointer space = shadow.space();
  const Instant now = monotonic_now();
  SpareTrails expired;
  const std::lock_guard lock(mutex_);
  expired = take_expired_trails(now);
  if (auto trail = shadow.bequeath_trail()) {
    spare_trails_.emplace(shadow.thread(),
                          SpareTrail{*std::move(trail), space.get(), shadow.inner_thread(), now});
  }
  posts_.remove_if([&](const Post& post) { return &post.shadow == &shadow; });
  if (std::ranges::none_of(posts_,
                           [&](const Post& post) { return post.shadow.space() == space; })) {
    arrange_listening(*space, 0, now);
  }
}

Shadow::Manner Shadows::manner() const {
  return monotonic_now() < yield_until_.load() ? Shadow::Manner::kYield
                                               : Shadow::Manner::kIdleClass;
}

void Shadows::note_starved(Shadow& shadow, Instant now) {
  shadow.dismiss(all_cores_);
  credit_ -= kCostOfStarving;
  if (const Duration since = now - yield_until_.load(); credit_ < 0 && since >= 0s) {
    yield_for_ =
        since < 4 * yield_for_ ? std::min(2 * yield_for_, kLongestYielding) : kShortestYielding;
    yield_until_ = now + yield_for_;
  }
  credit_ = std::max<int64_t>(credit_, 0);
}

void Shadows::inspect(Shadow& shadow, Instant now) {
  const Duration unheard = shadow.unheard_for(now);
  if (!shadow.dismissed() && shadow.has_work() && unheard > kStarvedAfter) {
    note_starved(shadow, now);
  } else if (unheard > (shadow.dismissed() ? 0s : kUnneededAfter)) {
    shadow.dismiss(all_cores_);
  }
}

// Waking another server for each fault costs the thread some microseconds, and a core some tens.
void Shadows::arrange_listening(const AddressSpace& space, uint64_t steps, Instant now) {
  const bool was_left = std::erase(left_to_shadows_, &space) > 0;
  const bool left = steps >= kBusySteps;
  if (left) {
    left_to_shadows_.push_back(&space);
  }
  if (left != was_left) {
    spaces_.set_listening(space, left ? Listening::kNever : Listening::kAlways);
  } else if (left && now - space.emptied_at() > kUnreadTooLong && space.faults().has_message()) {
    spaces_.set_listening(space, Listening::kOnce);
  }
}

// False once it is time to close.
bool Shadows::wait_for_posts(std::unique_lock<std::mutex>& lock) {
  const auto needed = [&] { return closed_ || !posts_.empty(); };
  while (!changed_.wait_for(lock, kSpareTrailLifetime, needed)) {
    SpareTrails expired = take_expired_trails(monotonic_now());
    lock.unlock();
    expired.clear();
    lock.lock();
    sentry_is_off_duty_ = true;
    changed_.wait(lock, [&] { return needed() || !spare_trails_.empty(); });
    sentry_is_off_duty_ = false;
  }
  return !closed_;
}

void Shadows::keep_watch() {
  const auto first_ring = FaultRing::open(::gettid());  // So that the shadows' open quickly.
  std::unique_lock lock(mutex_);
  while (wait_for_posts(lock)) {
    changed_.wait_for(lock, kSentryRound);
    const Instant now = monotonic_now();
    std::map<const AddressSpace*, uint64_t> steps_in;
    for (Post& post : posts_) {
      inspect(post.shadow, now);
      const uint64_t so_far = post.shadow.steps();
      steps_in[post.shadow.space().get()] += so_far - std::exchange(post.steps_at_round, so_far);
    }
    for (const auto& [space, steps] : steps_in) {
      arrange_listening(*space, steps, now);
      if (manner() == Shadow::Manner::kIdleClass) {
        credit_ = std::min(credit_ + static_cast<int64_t>(steps), kMostCredit);
      }
    }
  }
}

}  // namespace spillway::pager
