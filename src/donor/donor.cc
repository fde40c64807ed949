#include "donor/donor.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "donor/cut_off_saver.h"
#include "donor/disk_floor.h"
#include "donor/fair_share.h"
#include "donor/forgetting.h"
#include "donor/ledger.h"
#include "donor/reclaimer.h"
#include "donor/session.h"
#include "donor/whose.h"
#include "donor/write_to_memory.h"

namespace spillway {
namespace {

// Leases age by one tick each time the timer fires, however late. So a donor that was itself
// paused does not wake to find that all its borrowers have been silent.
constexpr Duration kTick = 1s;
constexpr Duration kHandshakeTime = 10s;
// A volume that has hung up for this long may be dead, so its agent is asked.
constexpr Duration kTimeToCallAgain = 5s;
// For a volume that is said to have died.
constexpr Duration kLastLease = 5s;
// After so long in key exchanges and signatures, all else that is due goes first, such as a
// reclaim.
constexpr Duration kHandshakeSlice = 4ms;
constexpr Duration kParkingStep = 5ms;
constexpr Duration kLoadingStep = 20ms;

HostProof prove_host(const DonorOptions& options, const KeyPair& key) {
  return options.host_secret
             ? HostProof::by(host_key_for(*options.host_secret, options.site.host), key.public_key)
             : HostProof{};
}

class LeasingDonor final : public Donor, private Session::Host {
 public:
  LeasingDonor(const Environment& env, DonorOptions options)
      : clock_(env.clock),
        key_(env.random.draw<Digest>()),
        host_proof_(prove_host(options, key_)),
        ledger_(env, std::move(options), [this] { writes_->wake(); }),
        writes_(
            std::make_unique<WriteToMemory>(ledger_, [this] { reclaimer_.review_standings(); })),
        peers_(ledger_, *writes_, key_),
        reclaimer_(ledger_, peers_.leaver),
        fair_share_(ledger_),
        tick_timer_(clock_.new_timer([this] { tick(); })),
        parking_timer_(clock_.new_timer([this] { park_what_is_due(); })),
        handshake_timer_(clock_.new_timer([this] { admit_waiting(); })),
        restore_timer_(clock_.new_timer([this] { restore(); })) {}

  Status listen() {
    const auto acceptor = [this](std::unique_ptr<Stream> stream) { accept(std::move(stream)); };
    TRY_ASSIGN(listener_, ledger_.env().network.listen(ledger_.options().listen, acceptor));
    TRY(ledger_.claim_kept_memory());
    restore();
    return {};
  }

  Address address() const override { return listener_->address(); }

  void set_offer(uint64_t bytes) override {
    ledger_.options().offer = bytes;
    if (bytes > 0) {
      reclaimer_.stop_draining();
    }
  }

  void set_secrets(ClusterSecrets secrets) override {
    std::erase_if(sessions_, [&](const auto& entry) {
      const Session& session = *entry.second;
      return session.is_admitted() && std::ranges::count(secrets, session.secret()) == 0;
    });
    ledger_.options().secrets = std::move(secrets);
    peers_.links.review_secrets();
  }

  void reclaim(uint64_t bytes, std::function<void(const ReclaimReport&)> done) override {
    reclaimer_.reclaim(bytes, std::move(done));
    peers_.fetcher.fail_all();
  }

  void drain() override {
    peers_.fetcher.fail_all();
    reclaimer_.drain();
  }

  void prepare_to_stop() override {
    stopping_ = true;
    parking_timer_->set_soon();
  }

  bool is_all_on_disk() const override { return ledger_.is_all_on_disk(); }

  void begin_handover() override {
    is_handing_over_ = true;
    while (!sessions_.empty()) {
      close(sessions_.begin()->first);
    }
    peers_.fetcher.fail_all();
    ledger_.stamper().hurry();
  }

  bool has_handed_over() const override { return ledger_.stamper().is_idle(); }

  void leave_no_memory() override { ledger_.erase_records(); }

  std::vector<VolumeReport> forget(std::string_view host, VolumeId volume) override {
    return forget_volume(ledger_, Name::of_volume("", host, volume));
  }

  uint64_t untouched_bytes() const override {
    return std::min(ledger_.env().memory.untouched_bytes(), ledger_.stats().lent_bytes);
  }

  DonorStats stats() const override {
    DonorStats stats = ledger_.stats();
    stats.offer_bytes = ledger_.options().offer;
    writes_->add_to(stats);
    stats.overdue_bytes = reclaimer_.overdue_bytes();
    // A drain is over only when a restart would find nothing, or the disk is past waiting for.
    const Disk& disk = ledger_.env().disk;
    const bool fails_to_clear = disk.fails_to_clear();
    stats.disk_unfit |= fails_to_clear ? 1 : 0;
    stats.parked_bytes += loading_bytes_;
    stats.parked_bytes += reclaimer_.is_draining() && !fails_to_clear ? disk.erasing_bytes() : 0;
    for (const auto& [token, tenant] : ledger_.tenants()) {
      stats.abandoned_bytes += tenant.is_abandoned() ? tenant.parked_bytes() : 0;
      stats.retained_bytes += tenant.is_retained() ? tenant.parked_bytes() : 0;
    }
    stats.parked_bytes -= stats.retained_bytes;
    stats.connections = sessions_.size();
    stats.volumes = std::ranges::count_if(
        ledger_.tenants(), [](const auto& entry) { return entry.second.holds_slabs(); });
    return stats;
  }

  std::vector<TenantStats> tenants() const override {
    std::vector<TenantStats> list;
    for (const auto& [token, tenant] : ledger_.tenants()) {
      TenantStats stats{.name = tenant.name,
                        .connected = tenant.owner != nullptr,
                        .host = tenant.host,
                        .origin = {.ip = tenant.origin},
                        .id = tenant.volume_id,
                        .is_silent = tenant.expired};
      for (const auto& [id, slab] : tenant.slabs) {
        (slab.memory ? stats.lent_bytes : stats.parked_bytes) += slab.size;
      }
      if (tenant.holds_slabs()) {
        list.push_back(std::move(stats));
      }
    }
    return list;
  }

 private:
  void restore() {
    const bool is_hung = ledger_.env().disk.awaits_only_hung_folders();
    // Only records can list the slabs there. Without any, a welcome would call them gone.
    loading_bytes_ = is_hung && ledger_.has_kept_records() ? 0 : ledger_.env().disk.loading_bytes();
    if (is_hung && loading_bytes_ != 0 && !std::exchange(hung_disk_logged_, true)) {
      spdlog::error(
          "lending nothing until an earlier `disk_directory` answers. To give up its slabs, remove "
          "the file that ends in `.disks` beside this agent's memory, and restart");
    }
    if (loading_bytes_ != 0) {
      return restore_timer_->set(clock_.now() + kLoadingStep);
    }
    ledger_.restore();
    if (reclaimer_.is_draining()) {
      reclaimer_.review_standings();
    }
    if (!ledger_.tenants().empty()) {
      tick_timer_->set(clock_.now() + kTick);
    }
  }

  void accept(std::unique_ptr<Stream> stream) {
    if (is_handing_over_) {
      return;
    }
    if (loading_bytes_ != 0) {
      return;  // A welcome would tell the volume that its slabs are gone.
    }
    // The oldest makes way, so that idle strangers cannot lock borrowers out.
    if (!strangers_.empty() && strangers_.size() >= ledger_.options().max_strangers) {
      close(strangers_.begin()->first);
    }
    const uint64_t id = next_session_id_++;
    Session::Host& host = *this;
    sessions_.emplace(id,
                      std::make_unique<Session>(ledger_, *writes_, host, id, std::move(stream)));
    strangers_.emplace(id, 0s);
    tick_timer_->set_no_later_than(clock_.now() + kTick);
  }

  void close(uint64_t session) {
    strangers_.erase(session);
    awaiting_admission_.erase(session);
    sessions_.erase(session);
  }

  const KeyPair& key(Suite suite) override {
    if (suite == Suite::kStandard) {
      return key_;
    }
    if (!approved_key_) {
      approved_key_.emplace(ledger_.env().random.draw<Digest>(), suite);
    }
    return *approved_key_;
  }

  Peers& peers() override { return peers_; }

  const HostProof& host_proof() const override { return host_proof_; }

  bool has_time_for_keys() const override { return handshake_time_ < kHandshakeSlice; }

  bool may_admit(Session& session) override {
    if (has_time_for_keys() && awaiting_admission_.empty()) {
      return true;
    }
    awaiting_admission_.insert(session.id());
    return false;
  }

  // A timer that is set for later than now waits for the loop's next turn.
  void note_handshake(Duration time_taken) override {
    handshake_time_ += time_taken;
    if (handshake_time_ >= kHandshakeSlice) {
      handshake_timer_->set_no_later_than(clock_.now() + 1ns);
    }
  }

  void admit_waiting() {
    for (handshake_time_ = {}; has_time_for_keys() && !awaiting_admission_.empty();) {
      sessions_.at(awaiting_admission_.extract(awaiting_admission_.begin()).value())->admit_late();
    }
  }

  void on_admitted(Session& session, Owner* superseded) override {
    strangers_.erase(session.id());
    if (superseded != nullptr) {
      close(static_cast<Session*>(superseded)->id());
    }
    if (session.tenant() == nullptr) {
      return;
    }
    Tenant& tenant = *session.tenant();
    if (tenant.owner == &session && std::exchange(tenant.expired, false)) {
      spdlog::info("{} is back", tenant.name);
      for (auto& [id, slab] : tenant.slabs) {
        Leaver::stop(slab, Departure::Purpose::kSurplus);
        if (slab.standing != Standing::kRecalled) {
          ledger_.stop_parking(slab);
        }
      }
    }
  }

  void on_ended(Session& session, const std::optional<Error>& violation) override {
    if (violation) {
      ++ledger_.stats().rejected_connections;
      if (!std::exchange(rejection_logged_, true)) {
        spdlog::warn("hung up on {}: {}", session.peer().to_string(), violation->message);
      }
    }
    close(session.id());
  }

  void tick() {
    rejection_logged_ = false;
    for (auto next = strangers_.begin(); next != strangers_.end();) {
      auto& [session, age] = *next++;
      if ((age += kTick) > kHandshakeTime) {
        close(session);
      }
    }
    std::erase_if(sessions_, [](const auto& entry) {
      PeerSession* const peer = entry.second->peer_session();
      return peer != nullptr && peer->age(kTick);
    });
    for (auto& [token, tenant] : ledger_.tenants()) {
      age_lease(tenant);
    }
    std::erase_if(ledger_.tenants(), [](const auto& entry) {
      const Tenant& tenant = entry.second;
      return tenant.slabs.empty() && tenant.sessions == 0 && tenant.need_left == 0s;
    });
    ledger_.quotas().recount(ledger_.tenants());
    ledger_.find_missing_disks();
    fair_share_.review(kTick);
    disk_floor_.review();
    cut_off_saver_.review();
    peers_.leaver.keep_links();
    if (stopping_) {
      parking_timer_->set_soon();
    }
    if (!sessions_.empty() || !ledger_.tenants().empty()) {
      tick_timer_->set(clock_.now() + kTick);
    }
  }

  void age_lease(Tenant& tenant) {
    const DonorOptions& options = ledger_.options();
    tenant.silence += kTick;
    if (tenant.owner == nullptr && !tenant.slabs.empty() && tenant.silence >= kTimeToCallAgain) {
      ask_whose(ledger_, peers_.links, tenant);
    }
    const Duration lease = tenant.rumour == Tenant::Rumour::kDead ? kLastLease : options.lease;
    if (tenant.silence <= std::min(lease, options.lease)) {
      return;
    }
    if (tenant.sessions > 0) {
      std::erase_if(sessions_,
                    [&](const auto& entry) { return entry.second->tenant() == &tenant; });
    }
    if (tenant.slabs.empty()) {
      return;
    }
    const std::string held = format_size(tenant.held_bytes());
    if (options.park_grace && tenant.silence - options.lease > *options.park_grace) {
      spdlog::warn(
          "{} never came back: deleting its {}. If it was only paused or cut off, it has lost "
          "these copies; `park_grace_seconds` sets how long to wait",
          tenant.name, held);
      ledger_.drop_all(tenant);
      return;
    }
    if (!std::exchange(tenant.expired, true)) {
      spdlog::warn(
          "the lease of {} has run out: parking its {} on disk, in case it is only paused or cut "
          "off; check its host",
          tenant.name, held);
      ++ledger_.stats().leases_expired;
      peers_.leaver.leave_first_seats(tenant);
    }
    parking_timer_->set_soon();
  }

  // If the disk fails, the slabs stay in memory and the next tick tries again: their volume may
  // only be paused, and then all its donors would be destroying its pages at once.
  void park_what_is_due() {
    for (auto& [token, tenant] : ledger_.tenants()) {
      if (!tenant.expired && !stopping_) {
        continue;
      }
      for (auto next = tenant.slabs.begin(); next != tenant.slabs.end();) {
        Slab& slab = next++->second;  // Parking may destroy it.
        if (tenant.is_death_attested || (stopping_ && slab.unsaved_bytes != 0)) {
          ledger_.find_disk_for(slab);
        }
        const bool may_yet_leave =
            slab.departure && clock_.now() < slab.departure->started_at + kTick / 2;
        if (slab.is_writable() && ledger_.can_park(slab) && !may_yet_leave) {
          ledger_.park(slab);
        }
      }
    }
    if (ledger_.parking_bytes() > 0) {
      parking_timer_->set(clock_.now() + kParkingStep);
    }
  }

  Clock& clock_;
  KeyPair key_;
  HostProof host_proof_;
  std::optional<KeyPair> approved_key_;
  Ledger ledger_;
  std::unique_ptr<WritePolicy> writes_;
  Peers peers_;
  Reclaimer reclaimer_;
  FairShare fair_share_;
  DiskFloor disk_floor_{ledger_, [this] { reclaimer_.review_standings(); }};
  CutOffSaver cut_off_saver_{ledger_};
  std::map<uint64_t, std::unique_ptr<Session>> sessions_;
  std::map<uint64_t, Duration> strangers_;  // The ages of the sessions not yet admitted.
  std::set<uint64_t> awaiting_admission_;   // Those of them whose Hello has come.
  Duration handshake_time_{};               // Of this slice.
  uint64_t next_session_id_ = 0;
  bool stopping_ = false;
  bool hung_disk_logged_ = false;
  bool is_handing_over_ = false;
  bool rejection_logged_ = false;  // In this tick: a stranger must not be able to flood the log.
  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> parking_timer_;
  std::unique_ptr<Timer> handshake_timer_;
  uint64_t loading_bytes_ = 0;  // Until the ledger has been restored.
  std::unique_ptr<Timer> restore_timer_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<Donor>> Donor::start(const Environment& env, DonorOptions options) {
  if (options.secrets.empty()) {
    return failure("a donor needs a cluster secret");
  }
  if (options.slab_size == 0 || options.slab_size > kMaxSlabSize) {
    return failure("a slab cannot be empty, or larger than {}", format_size(kMaxSlabSize));
  }
  auto donor = std::make_unique<LeasingDonor>(env, std::move(options));
  TRY(donor->listen());
  return donor;
}

}  // namespace spillway
