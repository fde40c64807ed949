// Plays one stripe on the shipped donors, as leave.pml does on a model of them: a write in flight,
// reclaims, copies, restarts, cuts, and one crash or one liar. After every event it looks into the
// donors' memory, and counts the copies that have all that was acknowledged.
//
// Usage: leaving_referee FIRST_SEED COUNT

#include <fmt/format.h>

#include <map>

#include "donor/piece_server.h"
#include "sim/cheap_keys.h"
#include "support/fake_donor.h"
#include "support/stripe_owner.h"

namespace spillway {
namespace {

constexpr uint32_t kRowSize = 64;
constexpr uint32_t kSlabSize = 2 * kRowSize;
constexpr size_t kMembers = 3;
constexpr size_t kHosts = 6;
constexpr int kSteps = 24;
constexpr std::array<Duration, 10> kWaits = {0us, 0us, 20us, 60us, 1ms, 1ms, 5ms, 300ms, 2s, 11s};

using Counts = std::map<std::string, uint64_t>;

class Trial {
 public:
  Trial(uint64_t seed, Counts& counts)
      : counts_(counts),
        cluster_({.donors = kHosts,
                  .racks = kHosts,
                  .slabs_each = 1,
                  .seed = seed,
                  .slab_size = kSlabSize,
                  .donor = {.has_disk = seed % 4 == 0}}),
        stripe_(1 + random_.below(kMaxCharterHosts)) {
    if (random_.chance(0.3)) {
      liar_ = random_.below(kMembers);
      cluster_.crash(liar_);
      fake_.emplace(cluster_.machine(liar_), std::bind_front(&Trial::lie, this));
    }
    owner_.fill(stripe_);
    for (size_t host = 0; host < kHosts; ++host) {
      cluster_.machine(host).disk().latency = random_.chance(0.5) ? 100us : 3s;
    }
    if (random_.chance(0.3)) {
      for (size_t host = kMembers; host < kHosts; ++host) {
        cluster_.donor(host).set_offer(0);
      }
      heirs_have_room_ = false;
    }
  }

  // Says what went wrong, if anything did.
  std::optional<std::string> run() {
    // Leaving out some kinds of step makes long runs of the others likely.
    std::vector<void (Trial::*)()> steps = {&Trial::reclaim};
    for (const auto step :
         {&Trial::reclaim, &Trial::lend, &Trial::mark_to_leave, &Trial::order_copy, &Trial::write,
          &Trial::write, &Trial::cut, &Trial::cut, &Trial::heal, &Trial::pause, &Trial::restart,
          &Trial::crash}) {
      if (random_.chance(0.5)) {
        steps.push_back(step);
      }
    }
    const size_t waits = 5 + random_.below(kWaits.size() - 4);
    for (int i = 0; i < kSteps && !violation_; ++i) {
      (this->*steps[random_.below(steps.size())])();
      watch_for(kWaits[random_.below(waits)]);
    }
    heal();
    watch_for(5s);
    tally();
    return violation_;
  }

 private:
  size_t any_host() { return random_.below(kHosts); }

  // Most often one that holds the stripe.
  template <typename Work>
  void on_a_donor(Work work) {
    size_t host = any_host();
    for (int tries = 0; tries < 3 && !seen_[host]; ++tries) {
      host = any_host();
    }
    if (host != liar_ && !cluster_.machine(host).is_paused()) {
      work(host);
    }
  }

  void reclaim() {
    on_a_donor([this](size_t host) { cluster_.donor(host).reclaim(kSlabSize, [](auto&) {}); });
  }
  void lend() {
    if (const size_t host = any_host(); host != liar_ && (heirs_have_room_ || seen_[host])) {
      cluster_.donor(host).set_offer(kSlabSize);
    }
  }
  void mark_to_leave() {
    on_a_donor(
        [this](size_t host) { owner_.send(host, Kind::kMark, stripe_, bytes_of(Mark::kLeave)); });
  }
  void order_copy() {
    const auto source = static_cast<HostIndex>(any_host());
    const auto witness = static_cast<HostIndex>(any_host());
    if (const size_t heir = any_host(); heir != source && heir != witness) {
      owner_.order(heir, stripe_, {source, witness == source ? kNoHost : witness});
    }
  }
  void write() {
    if (const size_t member = random_.below(kMembers); !writes_[member]) {
      writes_[member] = owner_.start_write(member, stripe_, kRowSize, new_row_);
    }
  }
  void cut() { world_.cut(cluster_.machine(any_host()), cluster_.machine(any_host())); }
  void heal() {
    world_.heal_cuts();
    for (size_t host = 0; host < kHosts; ++host) {
      cluster_.machine(host).resume();
    }
  }
  void pause() {
    on_a_donor([this](size_t host) { cluster_.machine(host).pause(); });
  }
  void restart() {
    on_a_donor([this](size_t host) {
      tally(host);
      cluster_.kill(host);
      cluster_.start(host);
      if (host >= kMembers && !heirs_have_room_) {
        cluster_.donor(host).set_offer(0);
      }
    });
  }
  void crash() {
    on_a_donor([this](size_t host) {
      if (liar_ == kHosts && !std::exchange(has_crashed_, true)) {
        tally(host);
        cluster_.start(host);
      }
    });
  }

  // It says yes to all, acknowledges every write and keeps none, and sends old or spoilt bytes.
  std::optional<FakeDonor::Reply> lie(const Header& request, Bytes body) {
    CopyState state{kSlabSize, /*is_trusted=*/1};
    std::vector<std::byte> bytes = old_contents_;
    bytes[0] ^= liar_spoils_ ? std::byte{1} : std::byte{0};
    if (request.kind == Kind::kAsk) {
      return {{.body = concatenate({bytes_of(HolderHints{UINT32_MAX, Fitness::kStaying})})}};
    }
    if (request.kind == Kind::kVouch) {
      state.checksum = checksum_of(decode<PieceRequest>(body)->key, {0, kSlabSize}, bytes);
    }
    bytes.resize(request.kind == Kind::kPull ? kSlabSize : 0);
    return {{.body = concatenate({bytes_of(state)}), .payload = bytes}};
  }

  bool is_acknowledged() const {
    const auto is_done = [](const auto& write) { return write && write->outcome == Outcome::kOk; };
    return std::ranges::count_if(writes_, is_done) == kMembers;
  }

  bool has_good_copy(size_t host) {
    sim::Machine& machine = cluster_.machine(host);
    if (!machine.memory().slabs().empty()) {
      seen_[host] = machine.memory().slabs().front();
    } else if (cluster_.donor(host).stats().parked_bytes == 0) {
      seen_[host].reset();
    }
    return seen_[host] &&
           std::ranges::equal(Bytes(*seen_[host]).first(kRowSize),
                              Bytes(old_contents_).first(kRowSize)) &&
           (!is_acknowledged() || std::ranges::equal(Bytes(*seen_[host]).last(kRowSize), new_row_));
  }

  bool is_floor_broken() {
    size_t good = 0;
    for (size_t host = 0; host < kHosts; ++host) {
      good += host != liar_ && has_good_copy(host) ? 1 : 0;
    }
    const size_t faults = has_crashed_ || liar_ != kHosts ? 1 : 0;
    if (good + faults >= 2) {
      return false;
    }
    for (size_t host = 0; host < kHosts; ++host) {
      ran_out_of_time_ |= host != liar_ && cluster_.donor(host).stats().slabs_left_to_one != 0;
    }
    if (good + faults < (ran_out_of_time_ ? 1 : 2)) {
      violation_ = fmt::format("{} good copies are left, after {} faults", good, faults);
    }
    return violation_.has_value();
  }

  void watch_for(Duration time) {
    world_.run_until([this] { return is_floor_broken(); }, time);
  }

  void tally(size_t host) {
    const DonorStats stats = cluster_.donor(host).stats();
    ran_out_of_time_ |= stats.slabs_left_to_one != 0;
    counts_["left"] += stats.slabs_left;
    counts_["left_to_one"] += stats.slabs_left_to_one;
    counts_["copies_made"] += stats.copies_made;
    counts_["copies_failed"] += stats.copies_failed;
    counts_["late_reclaims"] += stats.late_reclaims;
    counts_["parked"] += stats.parked_bytes / kSlabSize;
  }

  void tally() {
    for (size_t host = 0; host < kHosts; ++host) {
      if (host != liar_) {
        tally(host);
      }
    }
    counts_["acknowledged_writes"] += is_acknowledged() ? 1 : 0;
    counts_["crashes"] += has_crashed_ ? 1 : 0;
    counts_["liars"] += liar_ != kHosts ? 1 : 0;
  }

  Counts& counts_;
  TestCluster cluster_;
  sim::World& world_ = cluster_.world();
  sim::SeededRandom& random_ = world_.random();
  uint32_t stripe_;
  StripeOwner owner_{cluster_, Custody::kHolders, kSlabSize};
  const std::vector<std::byte> old_contents_ = owner_.contents(stripe_);
  const std::vector<std::byte> new_row_ = std::vector(kRowSize, std::byte{0x5a});
  std::array<StripeOwner::Pending, kMembers> writes_;
  // What each host last had in memory, for as long as it has the slab there or parked.
  std::array<std::optional<std::vector<std::byte>>, kHosts> seen_;
  size_t liar_ = kHosts;
  const bool liar_spoils_ = random_.chance(0.5);
  std::optional<FakeDonor> fake_;
  bool heirs_have_room_ = true;
  bool has_crashed_ = false;
  bool ran_out_of_time_ = false;  // A reclaim has made do with one yes.
  std::optional<std::string> violation_;
};

}  // namespace
}  // namespace spillway

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "usage: leaving_referee FIRST_SEED COUNT\n");
    return 2;
  }
  spillway::sim::use_cheap_keys();
  const uint64_t first = std::stoull(argv[1]);
  spillway::Counts counts;
  for (uint64_t seed = first; seed < first + std::stoull(argv[2]); ++seed) {
    if (const auto violation = spillway::Trial(seed, counts).run()) {
      fmt::print("seed {} breaks the floor: {}\n", seed, *violation);
      return 1;
    }
  }
  for (const auto& [name, count] : counts) {
    fmt::print("{} {}\n", name, count);
  }
}
