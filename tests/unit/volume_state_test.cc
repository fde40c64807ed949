#include "volume/volume_state.h"

#include <gmock/gmock.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>
#include <sstream>

#include "borrower/state_folder.h"
#include "borrower/witness_file.h"
#include "support/checked_volume.h"
#include "support/state_sample.h"
#include "volume/disk_member.h"
#include "volume/revival.h"

namespace spillway {
namespace {

using StateFiles = std::map<std::string, std::vector<std::byte>>;

StateFiles files_of(StateStore& store) {
  StateFiles files;
  for (const auto names = store.list(); const std::string& name : *names) {
    const MappedFile file = *store.map(name);
    files[name].assign(file.bytes.begin(), file.bytes.end());
  }
  return files;
}

void put_files(StateStore& store, const StateFiles& files) {
  for (const auto& [name, contents] : files) {
    CHECK(store.write(name, contents));
  }
}

// Each file is its name, its bytes in hexadecimal, and a full stop.
StateFiles parse_sample(const std::string& text) {
  StateFiles files;
  std::istringstream words(text);
  for (std::string name; words >> name;) {
    std::vector<std::byte>& contents = files[name];
    for (std::string digits; words >> digits && digits != ".";) {
      for (size_t i = 0; i < digits.size(); i += 2) {
        contents.push_back(static_cast<std::byte>(std::stoi(digits.substr(i, 2), nullptr, 16)));
      }
    }
  }
  return files;
}

StripeDescription stripe_on_a_donor(SlabId slab) {
  return {0, 1, {.data = 1, .spare = 0}, {{Address(), slab, kTestPageSize}}};
}

// A store that can be made to run out of memory.
class ExhaustibleStore final : public StateStore {
 public:
  Result<std::vector<std::string>> list() const override { return store_.list(); }
  Status write(const std::string& name, Bytes contents) override {
    return is_full ? error_from_errno(ENOSPC, name) : store_.write(name, contents);
  }
  Result<MappedFile> map(const std::string& name) override { return store_.map(name); }
  Status rename(const std::string& from, const std::string& to) override {
    return store_.rename(from, to);
  }
  void remove(const std::string& name) override { store_.remove(name); }

  bool is_full = false;

 private:
  HeapStateStore store_;
};

class WaryStore final : public HeapStateStore {
 public:
  bool needs_witness() const override { return true; }
};

class LastingState : public testing::Test {
 protected:
  // The parts of a volume that read and write its state.
  struct Core {
    Core(const Environment& env, const VolumeOptions& options)
        : context(env, options, *VolumeState::open(env, options), [] {}) {}

    Stripe& add_stripe() {
      Stripe::Members members;
      members.push_back(*DiskMember::allocate(context));
      return *layout.add({.data = 1, .spare = 0}, std::move(members));
    }
    void commit(Stripe& stripe, uint32_t page, uint32_t write_number) {
      const std::vector<uint32_t> rows = layout.take_rows(stripe, 1, /*for_move=*/false);
      layout.commit(PageNumber{page}, {write_number}, stripe, {0, rows.front()});
    }
    // As "page=write ...".
    std::string pages() const {
      std::string text;
      for (const PageNumber page : CheckedVolume::range(0, 10)) {
        if (const auto entry = layout.pages().find(page)) {
          text += fmt::format("{}={} ", static_cast<uint32_t>(page),
                              uint64_t{entry->seal.write_number});
        }
      }
      return text;
    }

    Context context;
    DonorLinks links{context};
    Layout layout{context};
    Revival revival{context, links, layout};
  };

  LastingState() { CHECK(::mkdtemp(folder_.data()) != nullptr); }
  ~LastingState() override { std::filesystem::remove_all(folder_); }

  Environment with(StateStore& store) {
    Environment env = machine_.environment();
    env.state = &store;
    return env;
  }

  // Only the two words of a SetChecksum can be mended, since each is a copy of the other.
  void expect_refused_or_mended(const StateFiles& spoilt, const StateFiles& sound) {
    HeapStateStore store;
    put_files(store, spoilt);
    const bool is_accepted = static_cast<bool>(VolumeState::open(with(store), options_));
    EXPECT_TRUE(files_of(store) == (is_accepted ? sound : spoilt));
  }

  // Runs `work` in a child, and calls `look` after each of its instructions.
  static void single_step(const std::function<void()>& work, const std::function<void()>& look) {
    const pid_t child = ::fork();
    if (child == 0) {
      CHECK(::ptrace(PTRACE_TRACEME) == 0);
      ::raise(SIGSTOP);
      work();
      ::_exit(0);
    }
    int status = 0;
    while (::waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
      look();
      const bool is_ours = WSTOPSIG(status) == SIGTRAP || WSTOPSIG(status) == SIGSTOP;
      ::ptrace(PTRACE_SINGLESTEP, child, nullptr, is_ours ? 0 : WSTOPSIG(status));
    }
    EXPECT_EQ(status, 0);
  }

  // With one donor, each page is also on local disk.
  TestCluster cluster_{{.donors = 1, .racks = 1, .slab_size = 8 * kTestPageSize}};
  const VolumeOptions options_ = cluster_.volume_options();
  sim::Machine& machine_ = cluster_.add_machine();
  ExhaustibleStore store_;
  std::string folder_ = "/dev/shm/spillway-XXXXXX";
};

TEST_F(LastingState, IsSoundAfterEveryInstruction) {
  const auto store = *MappedStateStore::open(folder_);
  Core core(with(*store), options_);
  Stripe& first = core.add_stripe();
  const auto work = [&] {
    core.commit(first, 1, 10);
    core.commit(first, 2, 11);
    core.commit(first, 1, 12);
    Stripe& second = core.add_stripe();
    core.commit(second, 2, 13);
    core.layout.discard(PageNumber{1});
    core.commit(first, 2, 14);
    core.layout.free_if_empty(second);
  };
  StateFiles last;
  std::vector<std::string> seen;
  single_step(work, [&] {
    if (StateFiles files = files_of(*store); files != last) {
      last = std::move(files);
      HeapStateStore copy;
      put_files(copy, last);
      ASSERT_TRUE(VolumeState::open(with(copy), options_));
      seen.push_back(Core(with(copy), options_).pages());
      EXPECT_EQ(Core(with(copy), options_).pages(), seen.back());  // As does the next revival.
    }
  });
  seen.erase(std::unique(seen.begin(), seen.end()), seen.end());
  EXPECT_THAT(seen, testing::ElementsAre("", "1=10 ", "1=10 2=11 ", "1=12 2=11 ", "1=12 2=13 ",
                                         "2=13 ", "2=14 "));
}

TEST_F(LastingState, AgreesWithItsWitnessAfterEveryInstruction) {
  const auto store = *MappedStateStore::open(folder_);
  store->set_witness(*open_or_make_witness(*store), /*is_needed=*/false);
  Core core(with(*store), options_);
  Stripe& first = core.add_stripe();
  const auto work = [&] {
    core.context.epoch();
    core.commit(first, 1, 10);
    core.commit(first, 1, 11);
    core.layout.discard(PageNumber{1});
  };
  std::pair<StateFiles, std::vector<std::byte>> last;
  single_step(work, [&] {
    const Bytes witness = store->witness().bytes;
    if (decltype(last) now{files_of(*store), {witness.begin(), witness.end()}}; now != last) {
      last = std::move(now);
      WaryStore copy;
      put_files(copy, last.first);
      std::ranges::copy(witness, copy.witness().bytes.begin());
      EXPECT_TRUE(VolumeState::open(with(copy), options_));
    }
  });
}

TEST_F(LastingState, ItsDonorsSlabsAgreeWithItsWitnessAfterEveryInstruction) {
  const auto store = *MappedStateStore::open(folder_);
  store->set_witness(*open_or_make_witness(*store), /*is_needed=*/false);
  VolumeState state = *VolumeState::open(with(*store), options_);
  ASSERT_TRUE(state.save_donor(Address(), {}));
  const auto work = [&] {
    state.raise_epoch();
    const StripeRecord first = *state.add_stripe(stripe_on_a_donor(SlabId{1}));
    state.remove_stripe(state.rewrite_stripe(first, stripe_on_a_donor(SlabId{2}))->description());
  };
  std::pair<StateFiles, std::vector<std::byte>> last;
  single_step(work, [&] {
    const Bytes witness = store->witness().bytes;
    if (decltype(last) now{files_of(*store), {witness.begin(), witness.end()}}; now != last) {
      last = std::move(now);
      WaryStore copy;
      put_files(copy, last.first);
      std::ranges::copy(witness, copy.witness().bytes.begin());
      EXPECT_TRUE(VolumeState::open(with(copy), options_));
    }
  });
}

TEST_F(LastingState, AStripesFileFromBeforeACopyBetweenDonorsIsRefused) {
  HeapStateStore store;
  VolumeState state = *VolumeState::open(with(store), options_);
  ASSERT_TRUE(state.save_donor(Address(), {}));
  const StripeRecord first = *state.add_stripe(stripe_on_a_donor(SlabId{1}));
  const StateFiles older = files_of(store);
  ASSERT_TRUE(state.rewrite_stripe(first, stripe_on_a_donor(SlabId{2})));
  const StateFiles latest = files_of(store);
  put_files(store, older);
  EXPECT_FALSE(VolumeState::open(with(store), options_));
  put_files(store, latest);
  EXPECT_TRUE(VolumeState::open(with(store), options_));
}

TEST_F(LastingState, MayHaveBeenUsedByAReleaseThatKeptLessInItsWitness) {
  HeapStateStore store;
  constexpr size_t kSizeOfItsWitness = 40;
  VolumeState state = *VolumeState::open(with(store), options_);
  const MutableBytes rest = store.witness().bytes.subspan(kSizeOfItsWitness);
  const std::vector<std::byte> untouched(rest.begin(), rest.end());
  state.raise_epoch();
  ASSERT_TRUE(state.save_donor(Address(), {}));
  ASSERT_TRUE(state.add_stripe(stripe_on_a_donor(SlabId{1})));
  for (const auto& left : {untouched, std::vector<std::byte>(rest.size())}) {
    std::ranges::copy(left, rest.begin());
    EXPECT_TRUE(VolumeState::open(with(store), options_));
    EXPECT_TRUE(VolumeState::open(with(store), options_));
  }
}

// As a snapshot of the whole machine would, this takes the witness back too.
TEST_F(LastingState, SlabsThatAreNewerThanItsRecordsAreKeptUntilItEnds) {
  HeapStateStore store;
  TestCluster cluster({.donors = 2, .racks = 2});
  CheckedVolume volume(cluster, cluster.volume_options(), &store);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8)));
  const StateFiles snapshot = files_of(store);
  const MutableBytes witness = store.witness().bytes;
  const std::vector<std::byte> its_witness(witness.begin(), witness.end());
  const uint64_t lent_before = cluster.lent_bytes();
  ASSERT_TRUE(volume.write(CheckedVolume::range(8, 4 * kTestSlabPages)));
  volume.crash();
  cluster.world().run_for(1s);
  const uint64_t lent = cluster.lent_bytes();
  ASSERT_GT(lent, lent_before);
  for (const auto& [name, contents] : files_of(store)) {
    store.remove(name);
  }
  put_files(store, snapshot);
  std::ranges::copy(its_witness, witness.begin());
  for (int revivals = 0; revivals < 2; ++revivals) {
    volume.revive();
    cluster.world().run_for(10s);
    EXPECT_GE(cluster.lent_bytes(), lent - lent_before);
  }
  const uint64_t kept = cluster.lent_bytes();
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8 + 4 * kTestSlabPages)));
  EXPECT_TRUE(volume.read_all());
  EXPECT_GT(cluster.lent_bytes(), kept);
  volume.volume().close(1s, [] {});
  cluster.world().run_for(2s);
  EXPECT_EQ(cluster.lent_bytes(), 0);
}

TEST_F(LastingState, NoWriteNumberIsUsedTwiceThoughTheFilesArePutBack) {
  HeapStateStore store;
  std::array<std::byte, kTestPageSize> page{};
  const auto seal_one = [&] {
    const Core core(with(store), options_);
    return uint64_t{
        core.context.state.new_sealer().seal({}, page.data(), page.data()).write_number};
  };
  seal_one();
  const StateFiles older = files_of(store);
  const uint64_t used = seal_one();
  put_files(store, older);
  EXPECT_GT(seal_one(), used);
}

TEST_F(LastingState, AKillJustAfterANewEpochExcusesNoOldFile) {
  HeapStateStore store;
  Core core(with(store), options_);
  Stripe& stripe = core.add_stripe();
  const std::vector<std::byte> old = files_of(store).at("stripe-0");
  core.commit(stripe, 1, 10);
  core.context.epoch();
  ASSERT_TRUE(store.write("stripe-0", old));
  EXPECT_FALSE(VolumeState::open(with(store), options_));
}

TEST_F(LastingState, MayHaveBeenUsedByAProcessWithoutItsWitness) {
  HeapStateStore store;
  ASSERT_TRUE(VolumeState::open(with(store), options_));
  put_files(store_, files_of(store));
  Core other(with(store_), options_);
  other.revival.step();
  other.context.epoch();
  other.commit(other.add_stripe(), 1, 10);
  put_files(store, files_of(store_));
  WaryStore wary;
  put_files(wary, files_of(store));
  std::ranges::copy(store.witness().bytes, wary.witness().bytes.begin());
  EXPECT_FALSE(VolumeState::open(with(wary), options_));
  EXPECT_TRUE(VolumeState::open(with(store), options_));
}

TEST_F(LastingState, TheSampleOfVersion1IsRevived) {
  put_files(**MappedStateStore::open(folder_), parse_sample(kVolumeSampleVersion1));
  put_files(**MappedStateStore::open(folder_), parse_sample(kBorrowerSampleVersion1));
  EXPECT_FALSE(StateFolder::open(folder_, /*needs_witness=*/true));
  const auto folder = *StateFolder::open(folder_, /*needs_witness=*/false);
  EXPECT_EQ(folder->marker().filename(), "id-0123456789abcdef");
  EXPECT_EQ(folder->terms().value().secrets, options_.secrets);
  EXPECT_EQ(folder->terms().value().candidates, *options_.candidates);
  EXPECT_EQ(folder->terms().value().system.disk_directory, "/var/lib/spillway");

  VolumeOptions other = cluster_.volume_options("4+2");
  other.slab_size *= 2;
  CheckedVolume volume(cluster_, other, &folder->store());
  for (auto& [id, contents] : parse_sample(kDiskSampleVersion1)) {
    const auto label = std::bit_cast<std::array<std::byte, sizeof(SlabId)>>(std::stoi(id));
    volume.machine().disk().left.push_back({{label.begin(), label.end()}, std::move(contents)});
  }
  EXPECT_EQ(volume.volume().protection(), options_.protection);
  EXPECT_THAT(volume.volume().donors(), testing::ElementsAre(options_.candidates->front().address));
  volume.expect(CheckedVolume::range(101, 9), 1);
  volume.expect({PageNumber{UINT32_MAX}}, 2);
  EXPECT_EQ(volume.stats().stored_bytes, volume.stored_bytes());
  EXPECT_TRUE(volume.read_all());
}

TEST_F(LastingState, AnyDamageIsRefusedAndLeftAsItIs) {
  CheckedVolume volume(cluster_, options_, &store_);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 16)));
  cluster_.world().run_for(5s);  // Until only full stripes are left, in which every byte counts.
  const StateFiles sound = files_of(store_);
  ASSERT_EQ(sound.size(), 4);
  for (const auto& [name, contents] : sound) {
    StateFiles spoilt = sound;
    for (size_t i = 0; i < contents.size(); ++i) {
      SCOPED_TRACE(fmt::format("byte {} of {}", i, name));
      (spoilt[name] = contents)[i] ^= static_cast<std::byte>(bit(i % 8));
      expect_refused_or_mended(spoilt, sound);
      spoilt[name].resize(i);
      expect_refused_or_mended(spoilt, sound);
      spoilt[name].resize(contents.size());
      expect_refused_or_mended(spoilt, sound);
    }
    spoilt.erase(name);
    expect_refused_or_mended(spoilt, sound);
  }
}

TEST_F(LastingState, PageOutsWaitWhileItCannotGrow) {
  CheckedVolume volume(cluster_, options_, &store_);
  for (const uint32_t first : {0, 100}) {  // For want of a donor's file, and then of a stripe's.
    store_.is_full = true;
    EXPECT_FALSE(volume.write(CheckedVolume::range(first, 32), 2s));
    EXPECT_TRUE(volume.stats().waiting_for_room);
    store_.is_full = false;
    EXPECT_TRUE(volume.settle());
  }
  volume.revive();
  EXPECT_TRUE(volume.read_all());
}

TEST_F(LastingState, ShrinksWithThePagesAndEndsOnClosing) {
  CheckedVolume volume(cluster_, options_, &store_);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 64)));
  volume.revive();
  volume.discard(CheckedVolume::range(8, 56));
  cluster_.world().run_for(5s);
  EXPECT_EQ(files_of(store_).size(), 3);
  EXPECT_EQ(volume.machine().disk().used(), options_.slab_size);
  volume.volume().close(1s, [] {});
  cluster_.world().run_for(1s);
  EXPECT_THAT(files_of(store_), testing::IsEmpty());
  EXPECT_EQ(volume.machine().disk().used() + cluster_.lent_bytes(), 0);
}

TEST_F(LastingState, DeliversTheReleasesThatTheDeadProcessOwed) {
  CheckedVolume volume(cluster_, options_, &store_);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8)));
  volume.machine().set_rejecting(true);
  volume.discard(CheckedVolume::range(0, 8));
  cluster_.world().run_for(5s);
  ASSERT_EQ(volume.stats().leased_bytes, 0);
  ASSERT_GT(cluster_.lent_bytes(), 0);
  volume.revive();
  cluster_.world().run_for(2s);
  volume.machine().set_rejecting(false);
  cluster_.world().run_for(2s);
  EXPECT_EQ(cluster_.lent_bytes(), 0);
}

TEST_F(LastingState, RemembersWhichCopiesAreDamaged) {
  CheckedVolume volume(cluster_, options_, &store_);
  ASSERT_TRUE(volume.write(CheckedVolume::range(0, 8)));
  volume.machine().disk().limit = 0;  // So that there is no room for a repair.
  cluster_.machine(0).memory().slabs().front().front() ^= std::byte{1};
  ASSERT_TRUE(volume.read_all());
  volume.revive();
  cluster_.world().run_for(10s);
  EXPECT_EQ(volume.stats().degraded_bytes, volume.stored_bytes());
  EXPECT_EQ(volume.stats().pages_damaged, 0);  // This process has not had to find out.
  EXPECT_GT(cluster_.lent_bytes(), 0);         // The rest of that copy is still worth having.
  volume.machine().disk().limit = kGiB;
  EXPECT_TRUE(volume.becomes_whole());
  EXPECT_TRUE(volume.read_all());
}

TEST_F(LastingState, NoWriteNumberIsUsedAgainIfFilesArePutBackUnderARunningVolume) {
  const VolumeState state = *VolumeState::open(with(store_), options_);
  std::array<std::byte, kTestPageSize> page{};
  const auto seal_one = [&] {
    return uint64_t{state.new_sealer().seal(PageNumber{}, page.data(), page.data()).write_number};
  };
  const std::vector<std::byte> copy = files_of(store_).at("volume");
  const uint64_t used = seal_one();
  std::ranges::copy(copy, store_.map("volume")->bytes.begin());
  EXPECT_GT(seal_one(), used);
}

TEST_F(LastingState, NoWriteNumberOrEpochIsUsedByTwoProcesses) {
  std::array<std::byte, kTestPageSize> page{};
  std::set<uint64_t> write_numbers;
  uint32_t last_epoch = 0;
  for (int i = 0; i < 3; ++i) {
    Core core(with(store_), options_);
    Sealer sealer({}, page.size(), &core.context.state.counters().write_blocks_taken);
    const Seal seal = sealer.seal({}, page.data(), page.data());
    EXPECT_TRUE(write_numbers.insert(uint64_t{seal.write_number}).second);
    EXPECT_GT(core.context.epoch(), last_epoch);
    last_epoch = core.context.epoch();
  }
}

TEST_F(LastingState, EpochsLastForDecadesHoweverManyCallsAreMade) {
  Core core(with(store_), options_);
  for (int i = 0; i < 100'000; ++i) {
    core.context.epoch();
    cluster_.world().run_for(1ms);
  }
  EXPECT_GT(kLastEpoch / core.context.epoch() * 100s, std::chrono::years(30));
}

TEST(SlabIds, StartAgainAndPassOverThoseInUse) {
  CheckedNumber last;
  SlabIds ids(last);
  const SlabIds::Held oldest = ids.take_next();
  ids.take_next();
  last.set(UINT32_MAX - 1);
  EXPECT_EQ(ids.take_next().get(), SlabId{UINT32_MAX});
  EXPECT_EQ(oldest.get(), SlabId{1});
  EXPECT_EQ(ids.take_next().get(), SlabId{2});
}

}  // namespace
}  // namespace spillway
