#include "volume/survey.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "volume/remote_member.h"

namespace spillway {
namespace {

using Stage = Offer::Stage;

constexpr size_t kExtraProbes = 2;
constexpr size_t kNeighboursAtOnce = 2;
constexpr size_t kMostNeighbours = 8;
constexpr size_t kMaxAwaited = 24;
constexpr int kDrawsForNewRack = 8;

// How long stragglers may hold up the next wave. When nobody at all has answered, the delay is
// more likely this host's own, and more probes would only add to it.
constexpr Duration kWaveGap = 10ms;
constexpr Duration kUnansweredWaveGap = 250ms;
constexpr Duration kProbePatience = 1s;
constexpr Duration kLeasePatience = 30ms;

// In a herd, a donor can fill up between its answer and the lease. It then says so instead of
// granting, and the choice is made again; but not for ever.
constexpr uint64_t kSlackSlabs = 2;
constexpr uint64_t kSlackFraction = 16;
constexpr unsigned kMaxTimesOutdated = 2;

}  // namespace

bool Offer::checks_load() const {
  return times_outdated < kMaxTimesOutdated;
}

Survey::Survey(Context& context, DonorLinks& links, PlacementHistory& history, size_t max_probes,
               bool for_repair)
    : context_(context),
      links_(links),
      history_(history),
      candidates_(context.options.candidates),
      max_probes_(std::min(max_probes, candidates_->size())),
      width_(context.options.protection.width()),
      flags_(for_repair ? kFlagRepair : 0),
      started_(context.now()),
      last_wave_(started_) {
  for (const Address& address : history.last_donors) {
    if (max_probes_ > 0 && std::ranges::count(*candidates_, address, &Candidate::address) > 0) {
      add_offer(address);
    }
  }
  // A neighbour takes the place of another, since handshakes are what a herd waits for.
  probe(minus_or_zero(width_ + kExtraProbes - 1, offers_.size()));
  if (!probe_neighbours(1)) {
    probe(1);
  }
}

bool Survey::seek_neighbours() {
  const auto may_yet_answer = [this](const auto& offer) {
    return offer->stage < Stage::kOpen && offer->link->silence() == 0s &&
           (!offer->link->is_up() || offer->link->reach() == Reach::kGood) &&
           std::ranges::count(context_.racks.neighbours(), offer->link->address()) > 0;
  };
  return !context_.options.protection.is_coded() &&
         (std::ranges::any_of(offers_, may_yet_answer) || probe_neighbours(kNeighboursAtOnce));
}

// A code is read from most of its members, so one in this rack would save little.
bool Survey::probe_neighbours(size_t count) {
  if (max_probes_ == 0 || context_.options.protection.is_coded()) {
    return false;
  }
  std::vector<Address> left = context_.racks.neighbours();
  std::erase_if(left, [this](const Address& one) {
    return probed_.contains(one) || context_.racks.is_own(one);
  });
  count = std::min({count, left.size(), kMostNeighbours - neighbours_drawn_});
  for (size_t i = 0; i < count; ++i) {
    std::swap(left[i], left[i + context_.env.random.below(left.size() - i)]);
    add_offer(left[i]);
    offers_.back()->is_extra = true;
    context_.wake();
  }
  neighbours_drawn_ += count;
  return count > 0;
}

size_t Survey::rack_count() const {
  const bool may_learn_more = !is_exhausted() || count_awaited(kProbePatience) > 0;
  return may_learn_more && !context_.racks.are_all_listed() ? width_ : context_.racks.count();
}

bool Survey::is_exhausted() const {
  return drawn_.size() >= max_probes_;
}

void Survey::widen() {
  const size_t awaited = count_awaited(kProbePatience);
  if (is_exhausted() || awaited >= kMaxAwaited) {
    return;
  }
  const Instant now = context_.now();
  const Duration gap = any_answer_ ? std::max(kWaveGap, last_wave_ - started_) : kUnansweredWaveGap;
  if (awaited == 0 || now >= last_wave_ + std::min(gap, kUnansweredWaveGap)) {
    probe(std::min(std::max(width_, drawn_.size() / 2), kMaxAwaited));
    last_wave_ = now;
    context_.wake();
  }
}

void Survey::probe(size_t count) {
  for (const size_t goal = offers_.size() + count; offers_.size() < goal && !is_exhausted();) {
    const Candidate& candidate = draw();
    probed_racks_.insert(candidate.rack);
    if (context_.racks.take_turn_to_be_probed(candidate.address, context_.now())) {
      add_offer(candidate.address);
    }
  }
}

// A candidate that has not been drawn before, if possible in a rack that has not.
const Candidate& Survey::draw() {
  const std::vector<Candidate>& list = *candidates_;
  size_t index = 0;
  for (int tries = 0; tries < kDrawsForNewRack; ++tries) {
    index = context_.env.random.below(list.size());
    while (drawn_.contains(index)) {
      index = (index + 1) % list.size();
    }
    if (list[index].rack.empty() || !probed_racks_.contains(list[index].rack)) {
      break;
    }
  }
  drawn_.insert(index);
  return list[index];
}

void Survey::add_offer(const Address& address) {
  if (probed_.insert(address).second) {
    offers_.push_back(std::make_shared<Offer>(Offer{links_.open(address)}));
  }
  for (const auto& offer : offers_) {
    offer->is_extra &= offer->link->address() != address;
  }
}

void Survey::update() {
  for (const auto& offer : offers_) {
    update(offer);
  }
  if (std::erase_if(offers_, [](const auto& offer) { return offer->stage == Stage::kOut; }) > 0) {
    any_answer_ = true;
    links_.close_unused();
  }
}

void Survey::update(const std::shared_ptr<Offer>& offer) {
  if (offer->member &&
      (offer->stage < Stage::kLeasing || offer->member->standing != Standing::kLent)) {
    offer->member.reset();
    offer->stage = offer->stage < Stage::kLeasing ? offer->stage : Stage::kOut;
  }
  if (offer->stage == Stage::kOut || !is_fit(*offer)) {
    offer->stage = Stage::kOut;
    return;
  }
  any_answer_ |= offer->stage >= Stage::kOpen;
  if (offer->stage != Stage::kConnecting || !offer->link->is_up()) {
    return;
  }
  offer->stage = Stage::kAsking;
  offer->link->ask_load(
      {.kind = Kind::kPing,
       .flags = static_cast<uint16_t>(flags_ | (history_.in_need ? kFlagNeed : 0))},
      {}, [&context = context_, weak = std::weak_ptr(offer)](Outcome outcome, const Load& load) {
        if (const auto asked = weak.lock()) {
          asked->stage = outcome == Outcome::kOk ? Stage::kOpen : Stage::kConnecting;
          asked->load = load;
        }
        context.wake();
      });
}

bool Survey::is_fit(Offer& offer) {
  const DonorLink& link = *offer.link;
  const VolumeOptions& options = context_.options;
  if (link.reach() == Reach::kRefused || link.is_distrusted()) {
    return false;
  }
  if (!link.is_up()) {
    return true;
  }
  if (link.site().host == Name::from(options.site.host).escaped()) {
    return false;
  }
  if (offer.stage != Stage::kOpen) {
    return true;
  }
  const uint64_t size = offer.load.slab_size;
  const bool will_do = size == options.slab_size;
  if (!will_do && !std::exchange(history_.slab_size_warned, true)) {
    spdlog::warn(
        "{}: donor {} lends slabs of {}, and this volume began with {}, so it cannot use them. "
        "Give every host the same `slab`",
        options.name, link.site().host, format_size(size), format_size(options.slab_size));
  }
  return will_do && offer.load.room > 0 && offer.load.offer > 0;
}

void Survey::lease(Offer& offer) {
  if (!offer.link->save_record()) {
    offer.stage = Stage::kOut;
    return;
  }
  const uint64_t size = offer.load.slab_size;
  const uint64_t max_lent =
      !offer.checks_load()
          ? UINT64_MAX
          : offer.load.lent + offer.load.lent / kSlackFraction + kSlackSlabs * size;
  const std::weak_ptr weak = *std::ranges::find(offers_, &offer, &std::shared_ptr<Offer>::get);
  const auto done = [&context = context_, weak](Outcome outcome, const Load& load) {
    const auto asked = weak.lock();
    if (asked && outcome == Outcome::kOutdated && asked->checks_load()) {
      asked->stage = Stage::kOpen;
      asked->load = load;
      ++asked->times_outdated;
    } else if (asked && outcome == Outcome::kUnanswered) {
      asked->stage = Stage::kConnecting;
    } else if (asked) {
      asked->stage = outcome == Outcome::kOk ? Stage::kLeased : Stage::kOut;
    }
    context.wake();
  };
  offer.stage = Stage::kLeasing;
  offer.leasing_since = context_.now();
  offer.member = std::make_unique<RemoteMember>(offer.link, context_.slab_ids.take_next(),
                                                LeaseTerms{size, max_lent}, flags_, done);
}

std::vector<Offer*> Survey::usable() const {
  std::vector<Offer*> list;
  for (const auto& offer : offers_) {
    if (!is_awaited(*offer)) {
      list.push_back(offer.get());
    }
  }
  return list;
}

size_t Survey::count_awaited(Duration silence) const {
  return std::ranges::count_if(offers_, [&](const auto& offer) {
    return is_awaited(*offer) && offer->link->silence() < silence;
  });
}

bool Survey::awaits_last_donors() const {
  return std::ranges::any_of(offers_, [this](const auto& offer) {
    return offer->stage < Stage::kOpen && offer->link->reach() < Reach::kStalled &&
           std::ranges::count(history_.last_donors, offer->link->address()) > 0;
  });
}

bool Survey::is_late(const Address& donor) const {
  return std::ranges::any_of(offers_, [&](const auto& offer) {
    return offer->link->address() == donor && is_awaited(*offer) &&
           offer->link->reach() < Reach::kSilent;
  });
}

bool Survey::is_awaited(const Offer& offer) const {
  // A host that took long to answer a probe gets as long again for a lease.
  const Duration patience = std::max(kLeasePatience, offer.leasing_since - started_);
  if (offer.stage == Stage::kLeasing && offer.link->is_up()) {
    return context_.now() >= offer.leasing_since + patience;
  }
  return offer.stage < Stage::kOpen || offer.link->reach() >= Reach::kStalled;
}

}  // namespace spillway
