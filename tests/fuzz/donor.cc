// Borrowers that know the secret say anything to a donor, which meanwhile reclaims, drains and
// parks. No bystander's bytes may leak or change, the books must balance, and all is freed at last.

#include "protocol/call.h"
#include "protocol/volume_key.h"
#include "support.h"
#include "support/test_cluster.h"

namespace spillway::fuzz {
namespace {

constexpr uint32_t kSlabs = 4;
constexpr uint32_t kSlots = 3;
constexpr int kMostSteps = 48;
constexpr Duration kLease = 2s;
constexpr Duration kExchange = 100us;
constexpr std::byte kBystandersByte{0xb5};
constexpr std::byte kAttackersByte{0xa7};
constexpr Extent kBystandersPage{0, kTestPageSize};

class Borrower final : private Call::Caller {
 public:
  Borrower(sim::Machine& machine, const Address& donor, const Claim& claim, std::byte own)
      : own_(own) {
    Call::Caller& caller = *this;
    call_ = std::make_unique<Call>(machine.connect(donor), TestCluster::kSecret, claim,
                                   machine.world().random(), caller);
    machine.world().run_for(kExchange);
  }

  void send(Header header, Bytes body, size_t payload_size = 0) {
    if (call_ && call_->is_welcome()) {
      const std::vector<std::byte> payload(payload_size, own_);
      const iovec part = to_iovec(payload);
      call_->channel().send(header, body, {&part, 1});
      call_->channel().flush();
    }
  }

  size_t own_bytes_read = 0;
  size_t requests_granted = 0;

 private:
  Status on_welcome(Site, std::span<const SlabReport>) override { return {}; }
  size_t on_payload(const Header& reply) override {
    payload_.resize(reply.payload_size);
    return payload_.size();
  }
  MutableBytes payload_space() override { return payload_; }
  Status on_reply(const Header& reply, Bytes) override {
    requests_granted += reply.outcome == Outcome::kOk ? 1 : 0;
    const std::byte foreign = own_ == kAttackersByte ? kBystandersByte : kAttackersByte;
    CHECK(payload_.empty() ||
          std::memchr(payload_.data(), static_cast<int>(foreign), payload_.size()) == nullptr);
    own_bytes_read += !payload_.empty() && payload_.back() == own_ ? payload_.size() : 0;
    payload_.clear();
    return {};
  }
  void on_end(const Channel::Ending&) override { call_.reset(); }

  std::byte own_;
  std::vector<std::byte> payload_;
  std::unique_ptr<Call> call_;
};

class Scene {
 public:
  explicit Scene(Input& input) : input_(input) {
    bystander_.emplace(cluster_.add_machine(), address_, bystanders_claim_, kBystandersByte);
    bystander_->send({.kind = Kind::kLease}, bytes_of(LeaseTerms{kTestSlabSize}));
    bystander_->send({.kind = Kind::kWrite}, bytes_of(kBystandersPage), kTestPageSize);
    // Nothing is promised of a write until the disk has it.
    CHECK(world_.run_until([this] { return bystander_->requests_granted == 2; }, 1s));
    call(0);
  }

  void step() {
    const uint32_t slot = input_.below(kSlots);
    if (const uint32_t choice = input_.below(16); choice < 10 && attackers_[slot]) {
      request(*attackers_[slot]);
    } else if (choice < 12) {
      call(slot);
    } else if (choice == 12) {
      meddle(slot);
    } else if (choice == 13) {
      operate();
    } else {
      wait(input_.PickValueInArray<Duration>({kExchange, 12ms, 120ms, 1s}));
    }
  }

  void check_ending() {
    world_.wiretap = nullptr;
    world_.conditions = {};
    attacker_.resume();
    disk_.writes_fail = false;
    disk_.limit = UINT64_MAX;
    disk_.latency = {};
    bystander_->send({.kind = Kind::kRead}, bytes_of(kBystandersPage));
    world_.run_until([this] { return bystander_->own_bytes_read > 0; }, kLease - 100ms);
    CHECK(bystander_->own_bytes_read == kTestPageSize);
    bystander_.reset();
    attackers_ = {};
    world_.run_for(3 * kLease);
    CHECK(memory_.used() == 0 && disk_.used() == 0 && donor_.tenants().empty());
    CHECK(reclaims_running_ == 0);
  }

 private:
  void call(uint32_t slot) {
    const Claim claim{.token = {std::byte(input_.below(kSlots))},
                      .epoch = input_.mostly_below<uint32_t>(3),
                      .role = static_cast<Role>(1 + input_.mostly_below<uint16_t>(3)),
                      .name = Name::from(input_.text(4))};
    attackers_[slot].reset();
    attackers_[slot] = std::make_unique<Borrower>(attacker_, address_, claim, kAttackersByte);
  }

  void request(Borrower& attacker) {
    const Header header{.kind = Kind(1 + input_.mostly_below<uint8_t>(10)),
                        .flags = input_.mostly_below<uint16_t>(4),
                        .request = input_.below(4),
                        .slab = SlabId{input_.mostly_below<uint32_t>(kSlabs)}};
    if (input_.one_in(8)) {
      const std::string body = input_.text(2 * sizeof(LeaseTerms));
      attacker.send(header, bytes_in(body), input_.below(3 * kPageSize));
    } else if (header.kind == Kind::kLease) {
      attacker.send(header, bytes_of(LeaseTerms{kTestSlabSize, ~input_.mostly_below<uint64_t>(1)}));
    } else if (header.kind == Kind::kListVolumes || header.kind == Kind::kRelayRelease) {
      std::string body = input_.text(sizeof(Name));
      body.resize(header.kind == Kind::kListVolumes ? sizeof(Name) : sizeof(SignedRelease));
      attacker.send(header, bytes_in(body));
    } else if (header.kind == Kind::kRead || header.kind == Kind::kWrite) {
      const auto number = [this] { return input_.mostly_below<uint32_t>(kTestSlabSize + 2); };
      std::vector<Extent> extents = {{number(), number()}, {number(), number()}};
      extents.resize(input_.one_in(32) ? input_.below(kMaxExtents + 2) : 1 + input_.below(2),
                     Extent(extents.back()));
      const size_t size = std::min<uint64_t>(total_size(extents), kMaxPayloadSize + 1);
      attacker.send(header, std::as_bytes(std::span(extents)),
                    header.kind == Kind::kWrite ? size : 0);
    } else {
      attacker.send(header, {});
    }
  }

  // What can be done to the connections, rather than said on them.
  void meddle(uint32_t slot) {
    switch (input_.below(5)) {
      case 0:
        return attackers_[slot].reset();
      case 1:
        return attacker_.is_paused() ? attacker_.resume() : attacker_.pause();
      case 2:
        world_.conditions.window = input_.PickValueInArray<size_t>({kMiB, kKiB});
        return;
      case 3:
        world_.conditions.short_transfers = 0.5;
        return;
      default:
        world_.wiretap = [this, at = input_.below(256), left = 1](const sim::Machine& from, auto&,
                                                                  MutableBytes bytes) mutable {
          if (&from == &attacker_ && left-- > 0) {
            bytes[at % bytes.size()] ^= std::byte{0x80};
          }
        };
    }
  }

  void operate() {
    switch (input_.below(6)) {
      case 0:
        ++reclaims_running_;
        return donor_.reclaim(input_.below(kSlabs + 1) * kTestSlabSize,
                              [this](const ReclaimReport& report) {
                                CHECK(report.took < 2s);
                                --reclaims_running_;
                              });
      case 1:
        return donor_.drain();
      case 2:
        return donor_.set_offer(input_.below(kSlabs + 1) * kTestSlabSize);
      case 3:
        disk_.writes_fail = !disk_.writes_fail;
        return;
      case 4:
        disk_.limit = input_.below(kSlabs) * kTestSlabSize;
        return;
      default:
        disk_.latency = 1ms;
    }
  }

  void wait(Duration time) {
    bystander_->send({.kind = Kind::kPing}, {});
    world_.run_for(time);
    const DonorStats stats = donor_.stats();
    CHECK(stats.lent_bytes == memory_.used() && stats.lent_bytes <= kSlabs * kTestSlabSize);
  }

  Input& input_;
  TestCluster cluster_{{.donors = 1,
                        .racks = 1,
                        .slabs_each = kSlabs,
                        .donor = {.host_connections = kSlots, .lease = kLease, .park_grace = 1s}}};
  sim::World& world_ = cluster_.world();
  Donor& donor_ = cluster_.donor(0);
  sim::SimulatedDisk& disk_ = cluster_.machine(0).disk();
  sim::SimulatedMemory& memory_ = cluster_.machine(0).memory();
  const Address address_ = donor_.address();
  sim::Machine& attacker_ = cluster_.add_machine();
  const Claim bystanders_claim_{Token{kBystandersByte}};
  std::optional<Borrower> bystander_;
  std::array<std::unique_ptr<Borrower>, kSlots> attackers_;
  int reclaims_running_ = 0;
};

}  // namespace

void try_input(Input& input) {
  play<Scene>(input, kMostSteps);
}

}  // namespace spillway::fuzz
