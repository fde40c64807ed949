// Donors copy slabs to each other on their borrower's order.

#include <gtest/gtest.h>

#include "support/fake_donor.h"
#include "support/puppet.h"
#include "support/stripe_owner.h"

namespace spillway {
namespace {

constexpr uint64_t kCopiedSlabSize = 20 * kPieceSize + kPageSize;
constexpr size_t kHeir = 3;
constexpr FetchOrder kWitnessed{.source = 0, .witness = 1};

// Stripe 1 lies on donors 0 to 2.
struct Copying {
  explicit Copying(Custody custody = Custody::kBorrower, const DonorOptions& options = {})
      : cluster({.donors = 6, .racks = 6, .slab_size = kCopiedSlabSize, .donor = options}),
        owner(cluster, custody, kCopiedSlabSize) {
    owner.fill(1);
  }

  Outcome fetch(FetchOrder order = kWitnessed, size_t heir = kHeir) {
    last = owner.order(heir, 1, order);
    return owner.await(last);
  }
  bool has_copy(size_t donor = kHeir) { return owner.read(donor, 1) == owner.contents(1); }
  DonorStats stats(size_t donor) { return cluster.donor(donor).stats(); }
  uint16_t traits(size_t donor) { return owner.report(donor, 1).value().traits; }
  void spoil(size_t donor, uint32_t offset) {
    std::vector<std::byte> page(kPageSize);
    ASSERT_EQ(owner.await(owner.start_write(donor, 1, offset, page)), Outcome::kOk);
  }
  void park(size_t donor) {
    std::optional<ReclaimReport> report;
    cluster.reclaim_all(donor, report);
    ASSERT_TRUE(world.run_until([&] { return report.has_value(); }, 2s));
    ASSERT_EQ(stats(donor).parked_bytes, kCopiedSlabSize);
  }

  TestCluster cluster;
  sim::World& world = cluster.world();
  StripeOwner owner;
  StripeOwner::Pending last;
};

TEST(Fetch, ACopyIsWholeSavedAndTrustedAndPassesByTheBorrower) {
  Copying scene;
  size_t borrowers_bytes = 0;
  scene.world.wiretap = [&](const sim::Machine& from, const sim::Machine& to, Bytes bytes) {
    const sim::Machine* const borrower = &scene.owner.machine();
    borrowers_bytes += &from == borrower || &to == borrower ? bytes.size() : 0;
  };
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  EXPECT_LT(borrowers_bytes, kPageSize);
  EXPECT_FALSE(scene.last->doubts().any());
  EXPECT_EQ(scene.traits(kHeir), kTraitChartered);
  EXPECT_EQ(scene.stats(0).copied_out_bytes, kCopiedSlabSize);
  EXPECT_EQ(scene.stats(1).copied_out_bytes, 0);
  scene.cluster.machine(kHeir).disk().writes_fail = true;
  scene.park(kHeir);
  EXPECT_TRUE(scene.has_copy());
}

TEST(Fetch, ALinkEndsWithTheSecretThatItWasMadeWith) {
  Copying scene;
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  scene.world.run_for(1s);
  const uint64_t connections = scene.stats(0).connections;
  scene.cluster.donor(kHeir).set_secrets({"another"});
  scene.world.run_for(10ms);
  EXPECT_EQ(scene.stats(0).connections, connections - 1);
}

TEST(Fetch, InTheBorrowersCustodyAllThreeGoOnTakingWrites) {
  Copying scene;
  ASSERT_EQ(scene.owner.ask(kHeir, Kind::kLease, 1, bytes_of(LeaseTerms{kCopiedSlabSize})),
            Outcome::kOk);
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  EXPECT_TRUE(scene.has_copy());
  for (const size_t donor : {size_t{0}, size_t{1}, kHeir}) {
    scene.spoil(donor, 0);
  }
}

TEST(Fetch, InTheHoldersCustodyAllThreeAreSealedForGood) {
  Copying scene(Custody::kHolders);
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  const std::vector<std::byte> page(kPageSize);
  for (const size_t donor : {size_t{0}, size_t{1}, kHeir}) {
    EXPECT_EQ(scene.traits(donor), kTraitChartered | kTraitSealed);
    scene.owner.ask(donor, Kind::kMark, 1, bytes_of(Mark::kBad));
    scene.owner.ask(donor, Kind::kMark, 1, bytes_of(Mark::kChecked));
    Charter other = scene.owner.charter(1);
    other.terms.custody = Custody::kBorrower;
    EXPECT_EQ(scene.owner.ask(donor, Kind::kCharter, 1, other.to_bytes()), Outcome::kReadOnly);
    EXPECT_EQ(scene.owner.await(scene.owner.start_write(donor, 1, 0, page)), Outcome::kReadOnly);
    EXPECT_TRUE(scene.has_copy(donor));
  }
}

TEST(Fetch, AnHeirsBlankSlabCannotBeCharteredIntoACopy) {
  Copying scene(Custody::kHolders);
  scene.owner.ask(kHeir, Kind::kLease, 1, bytes_of(LeaseTerms{kCopiedSlabSize}));
  EXPECT_EQ(scene.owner.ask(kHeir, Kind::kCharter, 1, scene.owner.charter(1).to_bytes()),
            Outcome::kReadOnly);
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  EXPECT_TRUE(scene.has_copy());
}

TEST(Fetch, ItNeverOverwritesASlabThatHoldsPages) {
  Copying scene;
  scene.spoil(0, 0);
  EXPECT_EQ(scene.fetch(kWitnessed, 2), Outcome::kReadOnly);
  EXPECT_TRUE(scene.has_copy(2));
}

TEST(Fetch, OnlyWhatWasWrittenIsSent) {
  Copying scene;
  const std::vector<std::byte> page(kPageSize, std::byte{1});
  for (const size_t donor : {0, 1}) {
    scene.owner.ask(donor, Kind::kLease, 2, bytes_of(LeaseTerms{kCopiedSlabSize}));
    scene.owner.ask(donor, Kind::kCharter, 2, scene.owner.charter(2).to_bytes());
    scene.owner.await(scene.owner.start_write(donor, 2, kPieceSize, page));
  }
  EXPECT_EQ(scene.owner.await(scene.owner.order(kHeir, 2, kWitnessed)), Outcome::kOk);
  EXPECT_EQ(scene.stats(0).copied_out_bytes, 2 * kPieceSize);
  EXPECT_EQ(scene.owner.read(kHeir, 2), scene.owner.read(0, 2));
}

TEST(Fetch, WhereSourceAndWitnessDifferIsInDoubtUntilChecked) {
  for (const size_t liar : {0, 1}) {
    Copying scene;
    constexpr Extent kSpoilt{5 * kPieceSize, kPageSize};
    scene.spoil(liar, kSpoilt.offset);
    ASSERT_EQ(scene.fetch(), Outcome::kOk);
    const Doubts doubts = scene.last->doubts();
    EXPECT_TRUE(doubts.touch(kSpoilt, kCopiedSlabSize));
    EXPECT_FALSE(doubts.touch({0, 4 * kPieceSize}, kCopiedSlabSize));
    EXPECT_FALSE(doubts.touch({7 * kPieceSize, 13 * kPieceSize}, kCopiedSlabSize));
    EXPECT_EQ(scene.traits(kHeir), kTraitChartered | kTraitDoubtful);

    // It is no second opinion on the holder that it agrees with.
    ASSERT_EQ(scene.fetch({.source = 0, .witness = kHeir}, 4), Outcome::kOk);
    EXPECT_EQ(scene.last->doubts().parts, Doubts::everything().parts);
    scene.owner.ask(kHeir, Kind::kMark, 1, bytes_of(Mark::kChecked));
    ASSERT_EQ(scene.fetch({.source = 0, .witness = kHeir}, 5), Outcome::kOk);
    EXPECT_FALSE(scene.last->doubts().any());
  }
}

TEST(Fetch, WithoutAWitnessThatAnswersAllIsInDoubt) {
  for (const HostIndex witness : {kNoHost, HostIndex{1}, HostIndex{2}, HostIndex{4}}) {
    Copying scene;
    scene.cluster.machine(1).pause();
    scene.owner.ask(2, Kind::kMark, 1, bytes_of(Mark::kBad));
    ASSERT_EQ(scene.fetch({.source = 0, .witness = witness}), Outcome::kOk);
    EXPECT_EQ(scene.last->doubts().parts, Doubts::everything().parts);
    EXPECT_TRUE(scene.has_copy());
  }
}

TEST(Fetch, APieceThatChangesOnItsWayIsPulledAgainWhateverBecomesOfTheWitness) {
  for (const bool witness_dies : {false, true}) {
    Copying scene;
    int garbled = 0;
    scene.world.wiretap = [&](const sim::Machine& from, const sim::Machine&, MutableBytes bytes) {
      if (&from == &scene.cluster.machine(0) && bytes.size() >= kPieceSize && garbled < 3) {
        bytes.back() ^= std::byte{1};
        ++garbled;
        if (witness_dies) {
          scene.cluster.machine(1).set_isolated(true);
        }
      }
    };
    ASSERT_EQ(scene.fetch(), Outcome::kOk);
    EXPECT_EQ(garbled, 3);
    EXPECT_EQ(scene.last->doubts().any(), witness_dies);
    EXPECT_TRUE(scene.has_copy());
    scene.park(kHeir);
    EXPECT_TRUE(scene.has_copy());
  }
}

// A source that knew it could make up bytes with the witness's checksum.
TEST(Fetch, TheWitnessesKeyNeverShowsOnTheWire) {
  Copying scene;
  scene.cluster.crash(1);
  std::vector<Digest> keys;
  const FakeDonor witness(scene.cluster.machine(1), [&](const Header& request, Bytes body) {
    if (request.kind == Kind::kVouch) {
      keys.push_back(decode<PieceRequest>(body).value().key);
    }
    return FakeDonor::Reply{.body = concatenate({bytes_of(CopyState{0, 1})})};
  });
  std::vector<std::byte> seen;
  scene.world.wiretap = [&](const sim::Machine& from, const sim::Machine&, Bytes bytes) {
    seen = &from == &scene.cluster.machine(kHeir) ? concatenate({seen, bytes}) : seen;
  };
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  ASSERT_EQ(keys.size(), 21);
  EXPECT_EQ(keys.front(), keys.back());
  EXPECT_TRUE(std::ranges::search(seen, keys.front()).empty());
}

TEST(Fetch, ParkedSlabsServeFromDisk) {
  Copying scene;
  scene.park(0);
  scene.park(1);
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  EXPECT_FALSE(scene.last->doubts().any());
  EXPECT_TRUE(scene.has_copy());

  scene.cluster.machine(1).disk().set_hung(true);
  ASSERT_EQ(scene.fetch(kWitnessed, 4), Outcome::kOk);
  EXPECT_TRUE(scene.last->doubts().any());
  scene.cluster.machine(0).disk().bad_offset = 9 * kPieceSize;
  EXPECT_EQ(scene.fetch({.source = 0, .witness = 2}, 5), Outcome::kNoSuchSlab);
  EXPECT_EQ(scene.stats(5).lent_bytes, 0);
}

TEST(Fetch, AnOrderIsSafeToRepeat) {
  Copying scene;
  const StripeOwner::Pending first = scene.owner.order(kHeir, 1, kWitnessed);
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  EXPECT_EQ(scene.owner.await(first), Outcome::kOk);
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  EXPECT_EQ(scene.stats(kHeir).copied_in_bytes, kCopiedSlabSize);
}

TEST(Fetch, ASlabThatIsFillingIsNoCopy) {
  Copying scene(Custody::kBorrower, {.repair_rate = kMiB});
  const StripeOwner::Pending slow = scene.owner.order(kHeir, 1, kWitnessed);
  scene.world.run_for(100ms);
  EXPECT_EQ(scene.traits(kHeir), kTraitChartered | kTraitFilling);
  EXPECT_EQ(scene.owner.read(kHeir, 1), std::nullopt);
  EXPECT_EQ(scene.fetch({.source = kHeir}, 4), Outcome::kNoSuchSlab);
  EXPECT_EQ(scene.owner.await(slow), Outcome::kOk);
}

TEST(Fetch, SpareCopiesKeepToTheRateAndLastCopiesPassThem) {
  Copying scene(Custody::kBorrower, {.repair_rate = 4 * kMiB});
  constexpr uint32_t kStripes = 13;
  std::vector<StripeOwner::Pending> spares;
  for (uint32_t stripe = 2; stripe <= kStripes; ++stripe) {
    scene.owner.fill(stripe);
  }
  const Instant start = scene.world.now();
  for (uint32_t stripe = 2; stripe <= kStripes; ++stripe) {
    spares.push_back(scene.owner.order(kHeir, stripe, kWitnessed));
  }
  scene.world.run_for(1s);
  EXPECT_NEAR(scene.stats(0).copied_out_bytes, 4 * kMiB, 2 * kPieceSize);
  ASSERT_EQ(scene.fetch({.source = 0, .witness = 1, .need = Need::kLastCopy}), Outcome::kOk);
  EXPECT_LT(scene.world.now() - start, 1020ms);
  // One that is still waiting its turn may become a last copy too.
  scene.owner.order(kHeir, kStripes, {.source = 0, .witness = 1, .need = Need::kLastCopy});
  EXPECT_EQ(scene.owner.await(spares.back(), 20ms), Outcome::kOk);
  for (const auto& spare : spares) {
    EXPECT_EQ(scene.owner.await(spare), Outcome::kOk);
  }
}

TEST(Fetch, ASilentSourceFailsAllItsOrdersTogether) {
  Copying scene;
  scene.cluster.machine(0).set_isolated(true);
  std::vector<StripeOwner::Pending> orders;
  for (uint32_t stripe = 1; stripe < 40; ++stripe) {
    orders.push_back(scene.owner.order(kHeir, stripe, kWitnessed));
  }
  scene.world.run_for(4s);
  for (const auto& order : orders) {
    EXPECT_EQ(order->outcome, Outcome::kNoSuchSlab);
  }
  EXPECT_EQ(scene.stats(kHeir).lent_bytes, 0);
}

TEST(Fetch, AnHeirWithNoRoomOrABadDiskSaysSo) {
  Copying scene;
  scene.cluster.donor(kHeir).set_offer(0);
  EXPECT_EQ(scene.fetch(), Outcome::kNoRoom);
  scene.cluster.machine(4).disk().writes_fail = true;
  EXPECT_EQ(scene.fetch(kWitnessed, 4), Outcome::kNoRoom);
  scene.cluster.machine(5).disk().set_hung(true);
  EXPECT_EQ(scene.fetch(kWitnessed, 5), Outcome::kNoRoom);
  EXPECT_EQ(scene.cluster.lent_bytes(), 3 * kCopiedSlabSize);
}

TEST(Fetch, CopiesGoOnlyToHostsThatTheSourcesCharterNames) {
  Copying scene(Custody::kHolders);
  scene.owner.ask(0, Kind::kLease, 2, bytes_of(LeaseTerms{kCopiedSlabSize}));
  Charter shorter = scene.owner.charter(2);
  shorter.hosts.resize(3);
  ASSERT_EQ(scene.owner.ask(0, Kind::kCharter, 2, shorter.to_bytes()), Outcome::kOk);
  EXPECT_EQ(scene.owner.await(scene.owner.order(kHeir, 2, {.source = 0})), Outcome::kNoSuchSlab);
  ASSERT_EQ(scene.owner.ask(0, Kind::kCharter, 2, scene.owner.charter(2).to_bytes()), Outcome::kOk);
  EXPECT_EQ(scene.owner.ask(0, Kind::kCharter, 2, shorter.to_bytes()), Outcome::kReadOnly);
  EXPECT_EQ(scene.owner.await(scene.owner.order(kHeir, 2, {.source = 0})), Outcome::kOk);

  // Another volume cannot have a host that is named fetch it into a slab of its own.
  StripeOwner thief(scene.cluster, Custody::kHolders, kCopiedSlabSize, 2);
  Charter stolen = thief.charter(1);
  stolen.hosts[0] = scene.owner.charter(1).hosts[0];
  EXPECT_EQ(thief.ask(kHeir, Kind::kFetch, 1,
                      concatenate({bytes_of(FetchOrder{.source = 0}), stolen.to_bytes()})),
            Outcome::kNoSuchSlab);
  scene.owner.hang_up();
  EXPECT_EQ(scene.traits(0), kTraitChartered);
}

TEST(Fetch, AHostThatOnlyClaimsToBeNamedGetsNothingAndSealsNothing) {
  Copying scene(Custody::kHolders);
  const Charter charter = scene.owner.charter(1);
  Puppet impostor(scene.cluster.add_machine(), scene.cluster.donor(0).address(),
                  {.token = {std::byte{7}}, .role = Role::kPeer});
  const PeerClaim claim{charter.hosts[0].token, charter.volume(), StripeId{1},
                        charter.hosts[kHeir]};
  EXPECT_EQ(impostor.ask({.kind = Kind::kBeginCopy, .slab = SlabId{1}}, bytes_of(claim)),
            Outcome::kNoSuchSlab);
  EXPECT_EQ(impostor.ask({.kind = Kind::kPull, .slab = SlabId{1}},
                         bytes_of(PieceRequest{claim, {0, kPieceSize}})),
            Outcome::kNoSuchSlab);
  const FetchOrder order{.source = 1, .sender = 2, .heir = 0};
  EXPECT_EQ(impostor.ask({.kind = Kind::kFetch, .slab = SlabId{2}},
                         concatenate({bytes_of(order), scene.owner.charter(2).to_bytes()})),
            Outcome::kNoSuchSlab);
  scene.owner.hang_up();
  EXPECT_EQ(scene.traits(0), kTraitChartered);
  EXPECT_EQ(scene.stats(0).copies_failed, 0);
  EXPECT_EQ(impostor.ask({.kind = Kind::kRead, .slab = SlabId{1}}, bytes_of(Extent{0, 1})),
            std::nullopt);
}

TEST(Fetch, TwoDonorsThatCallEachOtherAtOnceDoNotWaitForEachOther) {
  Copying scene;
  scene.owner.fill(2, 1);
  ASSERT_EQ(scene.owner.await(scene.owner.order(4, 2, {.source = 0})), Outcome::kOk);
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  const StripeOwner::Pending one = scene.owner.order(4, 1, {.source = kHeir});
  const StripeOwner::Pending other = scene.owner.order(kHeir, 2, {.source = 4});
  scene.world.run_for(20ms);
  EXPECT_EQ(one->outcome, Outcome::kOk);
  EXPECT_EQ(other->outcome, Outcome::kOk);
}

TEST(Fetch, LinksAreSharedAndCloseWhenUnused) {
  Copying scene;
  for (uint32_t stripe = 2; stripe < 10; ++stripe) {
    scene.owner.fill(stripe);
    ASSERT_EQ(scene.owner.await(scene.owner.order(kHeir, stripe, kWitnessed)), Outcome::kOk);
  }
  EXPECT_EQ(scene.stats(0).connections, 2);
  EXPECT_EQ(scene.stats(kHeir).connections, 3);
  scene.world.run_for(2min);
  EXPECT_EQ(scene.stats(0).connections, 1);
  EXPECT_EQ(scene.stats(kHeir).connections, 1);
}

TEST(Fetch, ALinkToADonorThatHasBeenReplacedUnheardIsMadeAgain) {
  Copying scene;
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  scene.cluster.machine(kHeir).set_isolated(true);
  scene.cluster.start(kHeir);
  scene.owner.hang_up();
  scene.world.run_for(1s);
  scene.cluster.machine(kHeir).set_isolated(false);
  ASSERT_EQ(scene.fetch(), Outcome::kOk);
  EXPECT_FALSE(scene.last->doubts().any());
}

using FaultInFetch = void (*)(Copying&, size_t donor);
const std::map<std::string, FaultInFetch> kFaultsInFetch = {
    {"crash", [](Copying& scene, size_t donor) { scene.cluster.start(donor); }},
    {"restart",
     [](Copying& scene, size_t donor) {
       scene.cluster.stop(donor);
       scene.cluster.start(donor);
     }},
    {"reset", [](Copying& scene, size_t at) { scene.cluster.machine(at).reset_connections(); }},
    {"release", [](Copying& scene, size_t donor) { scene.owner.send(donor, Kind::kRelease, 1); }},
    {"drain", [](Copying& scene, size_t donor) { scene.cluster.donor(donor).drain(); }},
    {"reclaim",
     [](Copying& scene, size_t donor) {
       scene.cluster.donor(donor).reclaim(
           UINT64_MAX, [](const ReclaimReport& report) { EXPECT_FALSE(report.is_late); });
     }},
    {"pause",
     [](Copying& scene, size_t donor) {
       sim::Machine& machine = scene.cluster.machine(donor);
       machine.pause();
       scene.world.after(5s, [&machine] { machine.resume(); });
     }},
    {"garble", [](Copying& scene, size_t donor) {
       scene.world.wiretap = [machine = &scene.cluster.machine(donor), left = 1](
                                 const sim::Machine& from, auto&, MutableBytes bytes) mutable {
         if (&from == machine && left-- > 0) {
           bytes.back() ^= std::byte{1};
         }
       };
     }}};

// Whatever happens, the heir ends with a true copy or with no slab.
TEST(Fetch, AFaultAtAnyStepLeavesAWholeCopyOrNone) {
  std::map<Outcome, int> outcomes;
  for (const auto& [name, fault] : kFaultsInFetch) {
    for (const size_t donor : {size_t{0}, size_t{1}, kHeir}) {
      for (const Duration delay : {0us, 15us, 40us, 70us, 100us, 140us, 200us, 600us, 1500us}) {
        SCOPED_TRACE(fmt::format("{} of {} after {} us", name, donor, delay / 1us));
        Copying scene(delay / 1us % 20 == 0 ? Custody::kBorrower : Custody::kHolders);
        scene.owner.ask(kHeir, Kind::kPing, 0);
        const StripeOwner::Pending order = scene.owner.order(kHeir, 1, kWitnessed);
        scene.world.run_for(delay);
        fault(scene, donor);
        scene.world.run_for(9s);
        ASSERT_TRUE(order->outcome.has_value());
        ++outcomes[*order->outcome];
        scene.owner.hang_up();
        const std::optional<SlabReport> report = scene.owner.report(kHeir, 1);
        if (report && report->standing != Standing::kTorn) {
          EXPECT_TRUE(scene.has_copy());
          EXPECT_TRUE(order->outcome == Outcome::kOk || order->outcome == Outcome::kUnanswered);
        } else {
          EXPECT_TRUE(order->outcome != Outcome::kOk || donor == kHeir);
          EXPECT_EQ(scene.stats(kHeir).lent_bytes, 0);
        }
      }
    }
  }
  EXPECT_EQ(outcomes.size(), 4) << "done, no room, no such slab and unanswered";
}

// Donor 5 stands for the volume's own agent.
struct Asking {
  Asking()
      : cluster({.donors = 6,
                 .racks = 6,
                 .donor = {.answer_whose =
                               [this](const auto& question) {
                                 questions.push_back(question);
                                 return answer;
                               }}}),
        owner(cluster, Custody::kBorrower, kTestSlabSize) {
    owner.agent = cluster.donor(5).address();
    owner.fill(1, 1);
  }

  WhoseAnswer answer;
  std::vector<WhoseQuestion> questions;
  TestCluster cluster;
  StripeOwner owner;
};

TEST(Whose, ADonorAsksEverMoreSeldomAndFreesWhatWasReleased) {
  Asking scene;
  sim::World& world = scene.cluster.world();
  world.run_for(1min);
  EXPECT_TRUE(scene.questions.empty());
  scene.owner.hang_up();
  world.run_for(5500ms);
  ASSERT_EQ(scene.questions.size(), 1);
  EXPECT_EQ(scene.questions[0].volume, scene.owner.key().public_key());
  EXPECT_EQ(scene.questions[0].holder, scene.cluster.donor(0).address());
  world.run_for(10min);
  EXPECT_LT(scene.questions.size(), 60);
  EXPECT_EQ(scene.cluster.parked_bytes(), kTestSlabSize);

  scene.answer = {WhoseAnswer::Verdict::kReleased, SignedRelease::by(scene.owner.key())};
  scene.answer.release.signature[0] ^= std::byte{1};
  world.run_for(1min);
  EXPECT_EQ(scene.cluster.parked_bytes(), kTestSlabSize);
  scene.answer.release = SignedRelease::by(scene.owner.key());
  world.run_for(21s);
  EXPECT_EQ(scene.cluster.parked_bytes(), 0);
}

TEST(Whose, ADonorThatHasRebootedStillKnowsWhomToAsk) {
  Asking scene;
  scene.owner.hang_up();
  scene.cluster.stop(0);
  scene.cluster.start(0);
  ASSERT_EQ(scene.cluster.parked_bytes(), kTestSlabSize);
  scene.answer = {WhoseAnswer::Verdict::kReleased, SignedRelease::by(scene.owner.key())};
  scene.cluster.world().run_for(10s);
  EXPECT_EQ(scene.cluster.parked_bytes(), 0);
}

}  // namespace
}  // namespace spillway
