#include "sim/chaos/trial.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "sim/chaos/nemesis.h"
#include "sim/cluster/log_clock.h"

namespace spillway::sim {
namespace {

constexpr int kBouts = 4;
constexpr uint64_t kMostHosts = 12;
constexpr uint64_t kMostContainers = 3;
constexpr uint64_t kSlabsOfPages = 6;
constexpr uint64_t kAmpleSlabs = 256;
constexpr uint64_t kUnsavedSlabs = 6;  // The slow disk saves them in half of a reclaim's time.
constexpr int64_t kMaxDriftPpm = 30'000;

constexpr Duration kLongestFault = 45s;
constexpr Duration kParkGrace = 2min;    // Still longer than any fault.
constexpr Duration kShortDeadline = 3s;  // For the reads of an impatient container.
constexpr Duration kRecoveryTime = 30s;  // From the end of the faults to whole protection.
constexpr Duration kTimeToNotice = 6s;   // An idle volume finds out about a donor within this.
constexpr Duration kDistrust = 30s;  // A donor that is caught lying gets no slabs for this long.
constexpr Duration kTimeToTidy = 10s;
constexpr Duration kTimeInFlight = 50ms;  // For a lease or a release, there and back.
constexpr Duration kCheckInterval = 500ms;

template <typename T>
T one_of(Random& random, std::initializer_list<T> choices) {
  return std::data(choices)[random.below(choices.size())];
}

class Trial {
 public:
  explicit Trial(uint64_t seed)
      : world_(seed),
        cluster_(world_, draw_cluster(seed)),
        has_restarts_(seed >= kFirstSeedWithRestarts) {
    if (seed >= kFirstSeedWithRevivals) {
      revival_chance_ = one_of(random_, {0.01, 0.05, 0.3});
    }
    world_.conditions.short_transfers = one_of(random_, {0.0, 0.0, 0.3});
    world_.conditions.window = one_of(random_, {2 * kKiB, kMiB, kMiB});
    world_.conditions.jitter = one_of<Duration>(random_, {5us, 20us, 200us, 3ms});
    world_.wiretap = [this](const Machine& from, const Machine& to, MutableBytes bytes) {
      nemesis_.tamper(from, to, bytes);
      fingerprint(bytes);
    };
    for (Host& host : cluster_.hosts()) {
      host.machine.disk().latency = one_of<Duration>(random_, {100us, 100us, 5ms});
      host.machine.disk().rate = disk_rate_;
    }
  }

  Verdict run() {
    for (int i = 0; i < kBouts && !referee_.violation(); ++i) {
      populate();
      strike();
      recover();
    }
    if (!referee_.violation()) {
      demand_return_from_disk();
      demand_repair_around_a_broken_link();
      demand_right_accounts();  // Before new calls to the donors could tidy a leak away.
      demand_survival_of_doubles();
      demand_survival_of_late_reclaims();
      wind_down();
    }
    return {referee_.violation(), fingerprint_, count()};
  }

 private:
  Cluster::Options draw_cluster(uint64_t seed) {
    const size_t hosts = 2 + random_.below(kMostHosts - 1);
    const size_t racks = random_.chance(0.3) ? hosts : 1 + random_.below(hosts);
    return {hosts,
            racks,
            one_of<int64_t>(random_, {0, 100, kMaxDriftPpm}),
            DonorOptions{.slab_size = slab_pages_ * page_size_,
                         .offer = (uint64_t{2} << random_.below(6)) * slab_pages_ * page_size_,
                         .park_grace = kParkGrace,
                         .unsaved_limit =
                             random_.chance(0.25) ? kUnsavedSlabs * slab_pages_ * page_size_ : 0,
                         .save_size = slab_pages_ * page_size_ / 4,
                         .parking_window = 2 * slab_pages_ * page_size_},
            /*zones=*/0,
            seed >= kFirstSeedWithRestarts};
  }

  void populate() {
    for (size_t count = running().size(); count < containers_wanted_; ++count) {
      launch(cluster_.random_host());
    }
    for (Resident* container : running()) {
      if (random_.chance(0.5)) {
        sweep(*container, &Container::page_out);
      }
    }
    work_for(random_.between(1ms, 1s));
  }

  void launch(Host& host) {
    VolumeOptions options{
        .protection = *Protection::parse(one_of(random_, {"2", "2", "3", "4+2", "4+2", "2+1"})),
        .page_size = page_size_};
    // Slow enough, at times, for faults to strike in the middle of a repair.
    options.repair_rate = one_of(random_, {options.repair_rate, 8 * slab_pages_ * page_size_});
    options.read_deadline = random_.chance(0.05) ? kShortDeadline : options.read_deadline;
    options.candidates = random_.chance(0.5) ? hosts_without_racks() : nullptr;
    const auto lifetime =
        revival_chance_ > 0 ? Container::Lifetime::kRevivable : Container::Lifetime::kProcess;
    Resident& container = cluster_.launch(host, options, kSlabsOfPages * slab_pages_, lifetime);
    spdlog::info("{} starts on host{} with protection {}", container.name(), host.index,
                 options.protection.to_string());
  }

  Candidates hosts_without_racks() {
    auto list = std::make_shared<std::vector<Candidate>>();
    for (const Host& host : cluster_.hosts()) {
      list->push_back({host.options.listen, ""});
    }
    return list;
  }

  void strike() {
    const uint64_t faults = 1 + random_.below(6);
    const uint64_t likely_loss = random_.below(faults);
    for (uint64_t i = 0; i < faults; ++i) {
      for (uint64_t burst = random_.below(4); burst > 0; --burst) {
        start_some_work();
        world_.run_for(random_.between(0s, world_.conditions.latency + world_.conditions.jitter));
      }
      if (has_restarts_ && random_.chance(0.5)) {
        nemesis_.restart_agents();
        work_for(random_.between(0s, one_of<Duration>(random_, {50us, 200ms, 4s})));
      }
      const bool is_loss = random_.chance(i == likely_loss ? 0.6 : 0.12);
      is_loss ? nemesis_.destroy() : nemesis_.disturb();
      if (Host& host = cluster_.random_host(); host.donor && running().size() <= kMostContainers &&
                                               random_.chance(is_loss ? 0.4 : 0.05)) {
        launch(host);
        referee_.note_launched();
      }
      referee_.check();
      work_for(random_.between(0s, one_of<Duration>(random_, {50us, 1ms, 200ms, 200ms, 4s})));
    }
    work_for(random_.between(0s, one_of<Duration>(random_, {10ms, 4s, 4s, kLongestFault})));
  }

  void recover() {
    nemesis_.heal();
    const Instant healed = world_.now();
    const uint64_t most_slabs = one_of<uint64_t>(random_, {1, 8, 64, 64});
    for (Host& host : cluster_.hosts()) {
      host.donor->set_offer(random_.below(most_slabs) * host.options.slab_size);
    }
    work_for(random_.between(0s, 1s));
    for (Resident* container : running()) {
      sweep(*container, &Container::page_in);
    }
    wait_until([&] { return world_.now() >= healed + kTimeToNotice; }, kTimeToNotice);
    for (Resident* container : running()) {
      ++(referee_.may_lose_pages(*container) ? bouts_beyond_model_ : bouts_within_model_);
      if (referee_.may_lose_pages(*container)) {
        sweep(*container, &Container::page_out);  // The volume must go on, whatever it lost.
      }
    }
    referee_.demand(wait_until_whole(healed + kRecoveryTime - world_.now()), "P6",
                    "protection is not whole 30 s after the faults ended");
    referee_.demand(
        world_.run_until([this] { return referee_.are_all_leases_held(); }, kTimeInFlight), "P1",
        "a container counts on a slab that no donor has");
    referee_.note_recovered();
  }

  void demand_return_from_disk() {
    for (Host& host : cluster_.hosts()) {
      host.donor->set_offer(kAmpleSlabs * host.options.slab_size);
    }
    const auto is_back = [this](const Resident& one) {
      const VolumeStats stats = stats_of(one);
      return cluster_.hosts().size() <= one.protection().width() ||
             !referee_.has_enough_racks(one) || stats.disk_bytes == 0;
    };
    const Duration limit = kRecoveryTime + (anyone_was_lied_to() ? kDistrust : 0s);
    referee_.demand(wait_for_all(is_back, limit), "P4",
                    "pages stay on local disk although donors have room");
    for (Resident* container : running()) {
      const uint64_t overdue = container->record().overdue_pages;
      sweep(*container, &Container::page_in);
      referee_.demand(container->record().overdue_pages == overdue, "P1",
                      container->name() + " misses its deadlines although all is well");
    }
  }

  // This fault does not end until protection is whole without that donor.
  void demand_repair_around_a_broken_link() {
    if (anyone_was_lied_to() || !random_.chance(0.2)) {
      return;
    }
    nemesis_.break_link();
    work_for(kTimeToNotice);
    referee_.demand(wait_until_whole(kRecoveryTime), "P6",
                    "protection is not whole although only one donor is at fault");
    nemesis_.heal();
    wait_for(kDistrust + kRecoveryTime);
  }

  // Every container is suspended, and reported dead from its own address, as by a copy of its host.
  void demand_survival_of_doubles() {
    if (anyone_was_lied_to() || !random_.chance(0.1)) {
      return;
    }
    spdlog::info("FAULT every container has a double");
    std::vector<std::unique_ptr<ReleaseMessage>> reports;
    for (Resident* container : running()) {
      const auto suspend = [container] { container->machine().pause(); };
      reports.push_back(
          ReleaseMessage::send(container->machine().environment(), container->host.options.secrets,
                               container->volume().credential(), container->volume().donors(),
                               kTimeToNotice, suspend, {Death::kAttested}));
    }
    wait_for(kRecoveryTime);
    for (Host& host : cluster_.hosts()) {
      referee_.demand(host.machine.memory().used() == 0, "P5",
                      host.options.site.host + " lends memory 30 s after a reboot");
      cluster_.kill_agent(host);  // The referee is not told, and so excuses no loss.
      cluster_.start_agent(host);
      host.donor->set_offer(kAmpleSlabs * host.options.slab_size);
    }
    nemesis_.heal();
    referee_.demand(wait_until_whole(kRecoveryTime), "P6",
                    "protection is not whole 30 s after the suspended hosts woke");
    wait_for(kRecoveryTime);
    demand_return_from_disk();
  }

  // Every disk hangs under unsaved pages, and every donor then reclaims from paused containers.
  void demand_survival_of_late_reclaims() {
    if (cluster_.hosts().front().options.writes_through() || anyone_was_lied_to()) {
      return;
    }
    spdlog::info("FAULT every disk hangs, and every host reclaims");
    for (Host& host : cluster_.hosts()) {
      referee_.note_trouble(host);
      host.machine.disk().set_hung(true);
    }
    work_for(kTimeInFlight);
    for (Resident* container : running()) {
      container->machine().pause();
    }
    for (Host& host : cluster_.hosts()) {
      referee_.reclaim(host, INT64_MAX);
    }
    wait_for(kTimeToNotice);
    recover();
    demand_return_from_disk();
  }

  bool wait_until_whole(Duration limit) {
    return wait_for_all(std::bind_front(&Referee::is_as_whole_as_can_be, &referee_), limit);
  }

  bool anyone_was_lied_to() {
    return std::ranges::any_of(running(), [this](auto* one) { return referee_.was_lied_to(*one); });
  }

  void demand_right_accounts() {
    wait_for(kTimeToTidy);
    if (anyone_was_lied_to()) {  // Pages move when it is trusted again, which may be now.
      world_.run_until([this] { return referee_.leases_agree(); }, kTimeInFlight);
      referee_.check_accounts();
      wait_for(kDistrust);
    }
    referee_.check_accounts();
  }

  void wind_down() {
    demand_right_accounts();
    count_volumes();
    for (Resident* container : running()) {
      random_.chance(0.5) ? cluster_.exit(*container) : cluster_.kill(*container);
    }
    wait_for(kTimeToTidy);
    referee_.check_accounts();
    wait_for(kParkGrace + kRecoveryTime);
    for (Host& host : cluster_.hosts()) {
      referee_.demand(host.machine.memory().used() + host.machine.disk().used() == 0, "P5",
                      host.options.site.host + " holds slabs after the grace");
    }
  }

  // In bursts, so that faults meet requests in flight and long faults stay cheap to simulate.
  void work_for(Duration duration) {
    for (const Instant end = world_.now() + duration; world_.now() < end;) {
      start_some_work();
      wait_for(random_.between(0s, random_.chance(0.7) ? 100us : duration / 3));
    }
  }

  void start_some_work() {
    if (revival_chance_ > 0 && random_.chance(revival_chance_)) {
      nemesis_.kill_and_revive();
    }
    for (Resident* container : running()) {
      if (!container->machine().is_paused()) {
        start_something(*container);
      }
    }
  }

  void start_something(Container& container) {
    const uint64_t count = 1 + random_.below(random_.chance(0.5) ? 4 : kMaxBatchPages);
    const uint64_t first = random_.below(container.page_count());
    const uint64_t stride = random_.chance(0.5) ? 1 : 1 + random_.below(container.page_count());
    std::set<PageNumber> chosen;
    for (uint64_t i = 0; i < count; ++i) {
      chosen.insert(static_cast<PageNumber>((first + i * stride) % container.page_count()));
    }
    const Container::Pages pages(chosen.begin(), chosen.end());
    if (random_.chance(0.1)) {
      container.discard(pages);
    } else {
      random_.chance(0.5) ? container.page_out(pages) : container.page_in(pages);
    }
  }

  // Pages everything in, or out, and demands that it ends.
  void sweep(Container& container, decltype(&Container::page_in) operation) {
    const auto settle = [&](std::string_view promise) {
      referee_.demand(world_.run_until([&] { return container.is_idle(); }, kTimeToTidy), promise,
                      container.name() + " is stuck although the faults have ended");
    };
    settle("P6");
    for (uint32_t first = 0; first < container.page_count(); first += kMaxBatchPages) {
      const uint32_t count = std::min<uint32_t>(kMaxBatchPages, container.page_count() - first);
      (container.*operation)(page_range(first, count), {});
    }
    settle(operation == &Container::page_out ? "P4" : "P6");
    referee_.check();
  }

  bool wait_until(const std::function<bool()>& condition, Duration limit) {
    for (const Instant end = world_.now() + limit; !condition(); referee_.check()) {
      if (world_.now() >= end) {
        return false;
      }
      world_.run_for(std::min(kCheckInterval, end - world_.now()));
    }
    return true;
  }

  void wait_for(Duration duration) {
    wait_until([] { return false; }, duration);
  }

  bool wait_for_all(const std::function<bool(const Resident&)>& test, Duration limit) {
    const auto passes = [&](const Resident* container) { return test(*container); };
    return wait_until([&] { return std::ranges::all_of(running(), passes); }, limit);
  }

  std::vector<Resident*> running() { return cluster_.running(); }
  static VolumeStats stats_of(const Container& container) { return container.volume().stats(); }

  void fingerprint(Bytes bytes) {
    const std::string_view text(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    fingerprint_ = std::rotl(fingerprint_, 1) + std::hash<std::string_view>()(text) +
                   world_.now().time_since_epoch().count();
  }

  void count_volumes() {
    for (const Resident* container : running()) {
      const VolumeStats stats = stats_of(*container);
      counts_["pages_in"] += stats.pages_in;
      counts_["pages_out"] += stats.pages_out;
      counts_["pages_repaired"] += stats.pages_repaired;
      counts_["pages_moved"] += stats.pages_moved;
      counts_["damaged_copies_caught"] += stats.pages_damaged;
      counts_["pages_lost_beyond_model"] += stats.pages_lost;
      counts_["hedged_reads"] += stats.hedged_reads;
      counts_["rerouted_writes"] += stats.rerouted_writes;
    }
  }

  std::map<std::string, uint64_t> count() {
    const uint64_t slab_size = slab_pages_ * page_size_;
    counts_["restarts_on_another_disk"] = nemesis_.restarts_on_another_disk();
    counts_["bouts_within_model"] = bouts_within_model_;
    counts_["bouts_beyond_model"] = bouts_beyond_model_;
    counts_["slabs_parked_by_reclaims"] = referee_.reclaimed().parked_bytes / slab_size;
    counts_["slabs_overdue_in_reclaims"] = referee_.reclaimed().overdue_bytes / slab_size;
    for (const Host& host : cluster_.hosts()) {
      counts_["writes_delayed_for_the_disk"] += host.donor->stats().delayed_writes;
      counts_["leases_expired"] += host.donor->stats().leases_expired;
    }
    for (const Resident& container : cluster_.containers()) {
      counts_["revivals"] += container.record().revivals;
    }
    return counts_;
  }

  World world_;
  LogClock log_clock_{world_};
  SeededRandom& random_ = world_.random();
  const uint64_t page_size_ = one_of<uint64_t>(random_, {kStampSize, 64, 64, 512});
  const uint64_t slab_pages_ = one_of<uint64_t>(random_, {8, 32, 100});
  // The slow disk cannot park in 2 s what three containers may put on one donor.
  const uint64_t disk_rate_ = random_.chance(0.3) ? 8 * slab_pages_ * page_size_ : kGiB;
  const uint64_t containers_wanted_ = 1 + random_.below(kMostContainers);
  Cluster cluster_;
  const bool has_restarts_;
  Referee referee_{cluster_};
  Nemesis nemesis_{cluster_, referee_};

  double revival_chance_ = 0;  // Before each burst of work, while the last may still be in flight.
  uint64_t fingerprint_ = 0;
  uint64_t bouts_within_model_ = 0;  // Each container's bouts count apart.
  uint64_t bouts_beyond_model_ = 0;
  std::map<std::string, uint64_t> counts_;
};

}  // namespace

Verdict run_trial(uint64_t seed) {
  return Trial(seed).run();
}

}  // namespace spillway::sim
