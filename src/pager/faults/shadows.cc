#include "pager/faults/shadows.h"

#include "container/procfs.h"
#include "os/threads.h"

namespace spillway::pager {
namespace {

using Listening = AddressSpaces::Listening;

constexpr Duration kOften = 2ms;
constexpr int kStreakForShadow = 3;
constexpr int kStreakForRing = 16;

constexpr Duration kSentryRound = 1ms;
constexpr Duration kStarvedAfter = 500us;
// One that yields gets its turn within a time slice.
constexpr Duration kLostAfter = 5ms;
constexpr Duration kUnneededAfter = 10ms;
// An open ring adds a microsecond or two to every fault, the kernel's own included.
constexpr Duration kSpareRingLifetime = 500ms;
// From this many faults in a round, shadows read so often that nobody else needs to.
constexpr uint64_t kBusySteps = 4;
constexpr Duration kUnreadTooLong = 400us;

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

Shadows::Sighting& Shadows::sighting_of(pid_t inner_thread) {
  return sightings_[static_cast<size_t>(inner_thread) % sightings_.size()];
}

bool Shadows::faults_often(const AddressSpace& space, pid_t inner_thread, Instant now) {
  Sighting& last = sighting_of(inner_thread);
  if (last.space != &space || last.thread != inner_thread) {
    last = {&space, inner_thread};
  }
  last.streak = now - std::exchange(last.at, now) < kOften ? last.streak + 1 : 1;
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
  return &posts_.emplace_back(space, inner_thread, *thread, take_spare_ring(*thread)).shadow;
}

std::optional<FaultRing> Shadows::take_spare_ring(pid_t thread) {
  auto spare = spare_rings_.extract(thread);
  return spare ? std::optional(std::move(spare.mapped().ring)) : std::nullopt;
}

Shadows::SpareRings::node_type Shadows::borrow_ring(const AddressSpace& space, pid_t inner_thread) {
  if (manner() == Shadow::Manner::kIdleClass) {
    return {};
  }
  std::unique_lock lock(mutex_);
  Sighting& last = sighting_of(inner_thread);
  const auto is_shadowed = [&](const Post& post) {
    return post.shadow.space().get() == &space && post.shadow.inner_thread() == inner_thread;
  };
  if (last.space != &space || last.thread != inner_thread ||
      std::ranges::any_of(posts_, is_shadowed)) {
    return {};
  }
  const bool due = last.streak % kStreakForRing == 0;
  if (due && !last.outer_thread) {
    last.outer_thread = outer_id(space, inner_thread);
  }
  const std::optional<pid_t> thread = last.outer_thread;
  if (!thread) {
    return {};
  }
  if (const auto [first, end] = spare_rings_.equal_range(*thread); first != end) {
    return spare_rings_.extract(std::prev(end));  // The newest, so that any other expires.
  }
  lock.unlock();
  if (!due) {
    return {};
  }
  Result<FaultRing> ring = FaultRing::open(*thread);
  SpareRings fresh;
  return ring ? fresh.extract(fresh.emplace(*thread, SpareRing{*std::move(ring)}))
              : SpareRings::node_type();
}

void Shadows::return_ring(SpareRings::node_type ring) {
  ring.mapped().since = monotonic_now();
  const std::lock_guard lock(mutex_);
  if (!sentry_rests_) {
    spare_rings_.insert(std::move(ring));
  }
}

void Shadows::end(Shadow& shadow) {
  shadow.dismiss(all_cores_);
  const AddressSpaces::Pointer space = shadow.space();
  const Instant now = monotonic_now();
  SpareRings expired;  // Closing a ring takes milliseconds, so it is not done under the lock.
  const std::lock_guard lock(mutex_);
  for (auto next = spare_rings_.begin(); next != spare_rings_.end();) {
    if (const auto spare = next++; now - spare->second.since > kSpareRingLifetime) {
      expired.insert(spare_rings_.extract(spare));
    }
  }
  if (auto ring = shadow.bequeath_ring()) {
    spare_rings_.emplace(shadow.thread(), SpareRing{*std::move(ring), now});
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
  if (!changed_.wait_for(lock, kSpareRingLifetime, needed)) {
    SpareRings expired = std::exchange(spare_rings_, {});
    sentry_rests_ = true;
    lock.unlock();
    expired.clear();
    lock.lock();
    changed_.wait(lock, needed);
    sentry_rests_ = false;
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
