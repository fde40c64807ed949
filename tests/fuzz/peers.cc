// A host that a stripe's charter names says anything to the other donors, and answers them anyhow,
// while they copy and reclaim. A copy that the borrower is told to trust must be right, a stripe
// that does not name the host must stay as it is, the books must balance, and all is freed at last.

#include "support.h"
#include "support/fake_donor.h"
#include "support/puppet.h"
#include "support/stripe_owner.h"

namespace spillway::fuzz {
namespace {

constexpr uint32_t kSlabSize = 256;
constexpr uint32_t kHosts = 4;
constexpr HostIndex kEnemy = 2;
constexpr uint32_t kShared = 1;
constexpr uint32_t kPrivate = 2;
constexpr int kMostSteps = 24;

class Scene {
 public:
  explicit Scene(Input& input) : input_(input) {
    owner_.fill(kShared, 2);
    Charter without_enemy = owner_.charter(kPrivate);
    without_enemy.hosts.resize(2);
    owner_.ask(0, Kind::kLease, kPrivate, bytes_of(LeaseTerms{kSlabSize}));
    CHECK(owner_.ask(0, Kind::kCharter, kPrivate, without_enemy.to_bytes()) == Outcome::kOk);
    cluster_.crash(kEnemy);
    enemy_.emplace(cluster_.machine(kEnemy), std::bind_front(&Scene::answer, this));
  }

  void step() {
    const size_t donor = any_donor();
    switch (input_.below(8)) {
      case 0:
        return order(donor);
      case 1:
        // Donor 0 stays, so that only the enemy could seal the private stripe.
        return cluster_.donor(std::max<size_t>(donor, 1)).reclaim(kSlabSize, [](auto&) {});
      case 2:
        return world_.run_for(input_.PickValueInArray<Duration>({100us, 120ms, 1700ms}));
      default:
        return request(donor);
    }
  }

  void check_ending() {
    owner_.hang_up();
    const uint16_t traits = owner_.report(0, kPrivate).value().traits;
    CHECK(traits == kTraitChartered);
    for (const size_t donor : {0, 1, 3}) {
      const std::optional<SlabReport> report = owner_.report(donor, kShared);
      if (report && (report->traits & (kTraitDoubtful | kTraitFilling)) == 0) {
        const auto contents = owner_.read(donor, kShared);
        CHECK(!contents || contents == owner_.contents(kShared));
      }
      CHECK(cluster_.donor(donor).stats().lent_bytes == cluster_.machine(donor).memory().used());
    }
    owner_.hang_up();
    calls_ = {};
    enemy_.reset();
    world_.run_for(12s);
    CHECK(cluster_.lent_bytes() == 0 && cluster_.parked_bytes() == 0);
  }

 private:
  size_t any_donor() { return input_.PickValueInArray<size_t>({0, 1, 3}); }
  HostIndex any_host() { return input_.mostly_below<HostIndex>(kHosts); }

  // Now and then a byte is changed, or the size.
  std::vector<std::byte> mangled(std::initializer_list<Bytes> parts) {
    std::vector<std::byte> bytes = concatenate(parts);
    if (input_.one_in(4)) {
      bytes[input_.below(bytes.size())] = std::byte(input_.below(256));
    } else if (input_.one_in(16)) {
      bytes.resize(input_.below(bytes.size() + 64));
    }
    return bytes;
  }

  void order(size_t heir) {
    const auto source = static_cast<HostIndex>(input_.below(kHosts));
    const auto witness = static_cast<HostIndex>(input_.below(kHosts));
    if (heir != source && heir != witness) {
      owner_.order(heir, kShared, {source, witness == source ? kNoHost : witness});
    }
  }

  void request(size_t donor) {
    const uint32_t stripe = input_.one_in(4) ? kPrivate : kShared;
    const Charter charter = owner_.charter(stripe);
    const PeerClaim claim{charter.hosts[donor].token, charter.volume(), StripeId{stripe},
                          charter.hosts[input_.one_in(4) ? input_.below(kHosts) : kEnemy]};
    const Kind kind =
        input_.PickValueInArray({Kind::kFetch, Kind::kBeginCopy, Kind::kPull, Kind::kVouch,
                                 Kind::kAsk, Kind::kWhose, Kind::kCharter, Kind::kRead});
    std::vector<std::byte> body;
    if (kind == Kind::kFetch) {
      const FetchOrder order{any_host(), input_.one_in(2) ? kNoHost : any_host(),
                             Need(input_.below(3)), kEnemy, static_cast<HostIndex>(donor)};
      body = mangled({bytes_of(order), owner_.charter(kShared).to_bytes()});
    } else if (kind == Kind::kPull || kind == Kind::kVouch) {
      const Extent extent{input_.mostly_below<uint32_t>(2) * kPieceSize,
                          kSlabSize + input_.mostly_below<uint32_t>(2)};
      body = mangled({bytes_of(PieceRequest{claim, extent, input_.mostly_below<uint64_t>(4)})});
    } else if (kind == Kind::kAsk) {
      body = mangled({bytes_of(Question{claim, input_.mostly_below<uint64_t>(3)})});
    } else {
      body =
          kind == Kind::kWhose ? mangled({bytes_of(WhoseQuestion{})}) : mangled({bytes_of(claim)});
    }
    std::unique_ptr<Puppet>& call = calls_.at(donor);
    if (!call || !call->is_admitted()) {
      call = std::make_unique<Puppet>(cluster_.machine(kEnemy), cluster_.donor(donor).address(),
                                      enemy_->claim());
    }
    call->ask({.kind = kind, .slab = SlabId{kind == Kind::kFetch ? kShared : stripe}}, body);
  }

  std::optional<FakeDonor::Reply> answer(const Header& request, Bytes /*body*/) {
    if (input_.one_in(8)) {
      return std::nullopt;
    }
    FakeDonor::Reply reply{input_.one_in(4) ? Outcome(input_.below(9)) : Outcome::kOk};
    reply.body = request.kind == Kind::kAsk
                     ? mangled({bytes_of(HolderHints{input_.mostly_below<HostMask>(16),
                                                     Fitness(input_.mostly_below<uint32_t>(5))})})
                     : mangled({bytes_of(CopyState{kSlabSize, 1})});
    reply.payload.resize((request.kind == Kind::kPull ? kSlabSize : 0) +
                         (input_.one_in(16) ? 1 : 0));
    return reply;
  }

  Input& input_;
  TestCluster cluster_{{.donors = kHosts,
                        .racks = kHosts,
                        .slabs_each = 2,
                        .slab_size = kSlabSize,
                        .donor = {.lease = 5s, .park_grace = 1s}}};
  sim::World& world_ = cluster_.world();
  StripeOwner owner_{cluster_, Custody::kHolders, kSlabSize};
  std::optional<FakeDonor> enemy_;
  std::array<std::unique_ptr<Puppet>, kHosts> calls_;
};

}  // namespace

void try_input(Input& input) {
  play<Scene>(input, kMostSteps);
}

}  // namespace spillway::fuzz
