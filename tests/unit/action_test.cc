// The policy of repair, case by case.

#include "volume/action.h"

#include <gtest/gtest.h>

namespace spillway::action_test {

using enum Action::Reason;
using enum Tier;

// A letter for each holder: sound, crowded, leaving, booting, parked, damaged, quiet, recalled,
// gone; or
// `?` for one whose connection is being remade.
std::vector<Holder> holders_from(std::string_view letters) {
  std::vector<Holder> holders;
  for (const char letter : letters) {
    const size_t health = std::string_view("slbpdqrg").find(letter);
    holders.push_back({.health = health == std::string_view::npos ? Health::kSound : Health(health),
                       .can_ask = std::string_view("?bqg").find(letter) == std::string_view::npos,
                       .is_crowded = letter == 'c'});
  }
  return holders;
}

struct Case {
  const char* name;
  std::string_view holders;
  StripeFacts stripe;  // Copies, unless it has the shape of a code.
  std::optional<Action> action;
  VolumeFacts volume = {.may_get = {true, true, true, true}};
};

constexpr Protection kCode{4, 2};
constexpr VolumeFacts kOnlyDisk{.may_get = {true}};
constexpr VolumeFacts kFewDonors{.may_get = {true, true}, .donors_stay_short = true};
constexpr VolumeFacts kStarved{.is_starved = true, .may_regain_room = true};
constexpr VolumeFacts kUncoded{.may_regain_room = true, .has_copies_in_place_of_code = true};
constexpr VolumeFacts kAtLimit{.may_get = {true, true, true, true}, .is_at_borrow_limit = true};
constexpr VolumeFacts kDisksTurn{.may_get = {true, true, true, true}, .is_disks_turn = true};

const Case kCases[] = {
    {"Whole", "sss", {}, {}},
    {"ReconnectingIsNoFault", "s?", {}, {}},

    {"RestartIsAwaited", "sbs", {}, {}},
    {"RestartDelaysNoOtherRepair", "sbg", {}, Action{kRepair, kLocal, 2}},
    {"GoneCopyIsFetched", "sg", {}, Action{kRepair, kLocal, 1}},
    {"SilentCopyIsFetched", "qss", {}, Action{kRepair, kLocal, 0}},
    {"ParkedCopyIsFetched", "sps", {}, Action{kRepair, kLocal, 1}},
    {"WorstSeatFirst", "gds", {}, Action{kRepair, kLocal, 0}},
    {"LeaverMayBeTheSource", "lg", {}, Action{kRepair, kLocal, 1}},
    {"DamagedCopyIsNoSource", "dg", {}, Action{kRepair, kLocal}},
    {"ParkedCopyIsNoSource", "pp", {}, Action{kRepair, kLocal}},
    {"NothingToReadFrom", "qg", {}, {}},
    {"CodeIsMoved", "sssssg", {.shape = kCode}, Action{kRepair, kLocal}},
    {"CodeWaitsForTheSilent", "sssqqg", {.shape = kCode, .has_salvage = true}, {}},
    {"WreckIsSalvaged", "sssggg", {.shape = kCode, .has_salvage = true}, Action{kRepair, kLocal}},
    {"WreckWithoutPages", "sssggg", {.shape = kCode}, {}},
    {"CopyBesideDiskIsMoved", "sd", {.tier = kSavedLocally}, Action{kRepair, kLocal}},
    {"ExposedLosesAMember", "cc", {.tier = kSaved, .is_exposed = true}, Action{kRepair, kLocal, 1}},
    {"RescueBeforeRepair", "rgs", {}, Action{kRescue, kLocal}},
    {"RepairOnTheDisksTurn", "sg", {}, Action{kRepair, kLocal, 1}, kDisksTurn},

    {"DrainAsksForDonorsFirst", "ls", {}, Action{kLeaving, kSaved, 0}},
    {"DrainKeepsASpare", "ls", {}, Action{kLeaving, kSavedLocally, 0}, kFewDonors},
    {"DrainOfAllTakesAnything", "ll", {}, Action{kLeaving, kLocal, 1}, kFewDonors},
    {"DrainOfACodeMayUseTheReserve",
     "lsssss",
     {.shape = kCode},
     Action{kLeaving, kMemory, {}, true},
     kStarved},
    {"DrainOfACode", "lsssss", {.shape = kCode}, Action{kLeaving, kSavedLocally}, kFewDonors},

    {"DiskAloneGetsADonor", "s", {.tier = kLocal}, Action{kOffLocalDisk, kSavedLocally}},
    {"DiskIsLeft", "ss", {.tier = kSavedLocally}, Action{kOffLocalDisk, kSaved}},
    {"DiskIsKeptWithoutRoom", "ss", {.tier = kSavedLocally}, {}, kOnlyDisk},
    {"DiskIsLeftLater", "ss", {.tier = kSavedLocally}, {}, kDisksTurn},
    {"CrowdedCopyIsFetched", "ccs", {.tier = kSaved}, Action{kUpgrade, kMemory, 1}},
    {"CrowdedCodeIsMoved", "ccssss", {.shape = kCode, .tier = kSaved}, Action{kUpgrade, kMemory}},
    {"CopiesAreCodedInTheReserve",
     "sss",
     {.tier = kSaved},
     Action{kUpgradeForRoom, kMemory, {}, true},
     kUncoded},
    {"AndACopyBesideDisk",
     "ss",
     {.tier = kSavedLocally},
     Action{kUpgradeForRoom, kMemory, {}, true},
     kUncoded},
    {"CrowdedPassTheLimit", "ccs", {.tier = kSaved}, Action{kUpgradeForRoom, kMemory, 1}, kAtLimit},
    {"SlowDonorIsLeft", "ss", {.should_leave_donor = true}, Action{kSlowDonor, kMemory}},

    {"OpenHolesNeedNoLease", "ss", {.is_sparse = true}, {}},
    {"OpenHolesAreClosed",
     "ss",
     {.is_sparse = true, .fits_elsewhere = true},
     Action{kCompaction, kMemory}},
    {"SealedHolesAreWorthALease",
     "ss",
     {.is_sparse = true, .has_sealed_holes = true},
     Action{kCompaction, kMemory}},
    {"FewSealedHolesCanWait", "ss", {.has_sealed_holes = true}, {}},
    {"SealedHolesFeedTheStarved",
     "ss",
     {.has_sealed_holes = true},
     Action{kCompaction, kSaved, {}, true},
     kStarved},
};

class Actions : public testing::TestWithParam<Case> {};
INSTANTIATE_TEST_SUITE_P(Table, Actions, testing::ValuesIn(kCases),
                         [](const auto& one) { return one.param.name; });

TEST_P(Actions, FollowFromTheHolders) {
  const std::vector<Holder> holders = holders_from(GetParam().holders);
  StripeFacts stripe = GetParam().stripe;
  stripe.holders = holders;
  if (!stripe.shape.is_coded()) {
    stripe.shape.spare = holders.size() - 1;
  }
  EXPECT_EQ(action_for(stripe, GetParam().volume), GetParam().action);
}

}  // namespace spillway::action_test
