// The parts that a simulation cannot reach: real sockets, disk and memory.

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <random>
#include <thread>

#include "donor/donor.h"
#include "os/contiguous_buffer.h"
#include "os/direct_io.h"
#include "os/shaped_links.h"
#include "os/system_environment.h"
#include "volume/volume.h"

namespace spillway {
namespace {

constexpr uint64_t kSlabSize = 2 * kMiB;
constexpr Duration kLongEnough = 20s;

struct RealHost {
  explicit RealHost(LinkOptions links = {})
      : system(*SystemEnvironment::create(*loop, {testing::TempDir(), kGiB, {}, std::move(links)},
                                          SystemEnvironment::Lends::kYes)) {}

  void run_until(const bool& done) const {
    for (const Instant end = loop->now() + kLongEnough; !done && loop->now() < end;) {
      loop->turn(100ms);
    }
    CHECK(done);
  }

  std::unique_ptr<EventLoop> loop = *EventLoop::create();
  std::unique_ptr<SystemEnvironment> system;
};

// A donor on a thread of its own.
class DonorThread {
 public:
  explicit DonorThread(const std::string& name)
      : donor_(*Donor::start(host_.system->environment(), {.site = {name, name},
                                                           .listen = *Address::parse("127.0.0.1:0"),
                                                           .secrets = {"secret"},
                                                           .slab_size = kSlabSize,
                                                           .offer = 64 * kMiB})),
        address_(donor_->address()),
        thread_([this](const std::stop_token& stop) {
          const std::stop_callback wake(stop, [this] { host_.loop->wake(); });
          while (!stop.stop_requested()) {
            host_.loop->turn(1s);
          }
        }) {}

  const Address& address() const { return address_; }

 private:
  RealHost host_;
  std::unique_ptr<Donor> donor_;
  Address address_;
  std::jthread thread_;
};

struct Transfer final : Completion {
  void complete(PageMask /*lost*/) override { is_done = true; }

  bool is_done = false;
  alignas(kPageSize) std::array<std::byte, kPageSize> data{};
};

TEST(RealVolume, ReadsNoSoonerThanTheDelayAllows) {
  constexpr Duration kDelay = 2ms;
  constexpr std::array kPage{PageNumber{7}};
  const DonorThread one("a");
  const DonorThread other("b");
  const RealHost host({.delay = kDelay});
  const auto candidates = std::make_shared<std::vector<Candidate>>(
      std::vector<Candidate>{{one.address()}, {other.address()}});
  Transfer write;
  Transfer read;
  const auto volume =
      *Volume::create(host.system->environment(),
                      {.secrets = {"secret"}, .candidates = candidates, .slab_size = kSlabSize});
  host.system->environment().random.fill(write.data);
  ASSERT_TRUE(volume->page_out(kPage, write.data.data(), write));
  host.run_until(write.is_done);
  const Instant start = monotonic_now();
  ASSERT_TRUE(volume->page_in(kPage, read.data.data(), Urgency::kDemand, read));
  host.run_until(read.is_done);
  EXPECT_GE(monotonic_now() - start, kDelay);
  EXPECT_EQ(read.data, write.data);
}

TEST(HugePageMemory, ReturnsSlabsToTheSystemAndClearsThem) {
  const RealHost host;
  Memory& memory = host.system->environment().memory;
  auto slab = *memory.allocate(kSlabSize);
  const MutableBytes bytes = slab->bytes();
  std::ranges::fill(bytes, std::byte{1});
  slab.reset();
  bool returned = false;
  memory.after_returns([&] { returned = true; });
  host.run_until(returned);

  std::vector<unsigned char> resident(kSlabSize / kPageSize);
  ASSERT_EQ(::mincore(bytes.data(), bytes.size(), resident.data()), 0);
  EXPECT_EQ(std::ranges::count(resident, 0), resident.size());
  slab = *memory.allocate(kSlabSize);
  EXPECT_EQ(std::ranges::count(slab->bytes(), std::byte{0}), kSlabSize);
}

TEST(DirectDisk, KeepsToItsLimit) {
  const RealHost host;
  Disk& disk = host.system->environment().disk;
  auto all = *disk.allocate(kGiB);
  EXPECT_FALSE(disk.allocate(kPageSize));
  all.reset();
  EXPECT_TRUE(disk.allocate(kPageSize));
}

TEST(DirectDisk, SavesAndReadsScatteredPagesInAnyOrder) {
  const RealHost host;
  const auto slab = *host.system->environment().disk.allocate(kSlabSize);
  const Buffer memory(kSlabSize);
  std::vector<Extent> extents;
  for (const uint32_t page : {0, 2, 3, 127, 128, 129, 400, 7, 7, 511}) {
    extents.push_back({static_cast<uint32_t>(page * kPageSize), kPageSize});
  }
  std::ranges::generate(memory.bytes(), [n = 0]() mutable { return std::byte(n++ % 251); });
  slab->save(extents, memory.bytes(), [](const Status& saved) { EXPECT_TRUE(saved); });
  bool done = false;
  slab->read(extents, [&](const Result<Buffer>& data) {
    for (size_t i = 0; i < extents.size(); ++i) {
      EXPECT_TRUE(std::ranges::equal(data->bytes().subspan(i * kPageSize, kPageSize),
                                     memory.bytes().subspan(extents[i].offset, kPageSize)));
    }
    done = true;
  });
  host.run_until(done);
}

// While it exists each page takes a fault of its own, whatever huge pages the host allows.
struct OnlySmallPages {
  OnlySmallPages() { EXPECT_EQ(::prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0), 0); }
  ~OnlySmallPages() { ::prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0); }
};

TEST(DirectDisk, KeepsItsBufferBetweenSavesAndFreesItWhenIdle) {
  const OnlySmallPages only_small_pages;
  constexpr int kSaves = 40;
  constexpr long kBufferPages = 30;  // A larger save would take a ContiguousBuffer.
  const auto page_faults = [] {
    rusage usage{};
    ::getrusage(RUSAGE_SELF, &usage);
    return usage.ru_minflt;
  };
  const RealHost host;
  const auto slab = *host.system->environment().disk.allocate(kSlabSize);
  const Buffer memory(kSlabSize);
  std::ranges::fill(memory.bytes(), std::byte{7});
  const Extent extent{0, kBufferPages * kPageSize};
  const long faults_before = page_faults();
  bool done = false;
  // The loop does not turn meanwhile, so no pause of this process can pass for idleness.
  for (int save = 1; save <= kSaves; ++save) {
    slab->save({&extent, 1}, memory.bytes(),
               [&done, save](const Status&) { done = save == kSaves; });
    std::this_thread::sleep_for(3ms);
  }
  EXPECT_LT(page_faults() - faults_before, kSaves * kBufferPages / 4);
  host.run_until(done);

  const auto faults_in_a_save_after_a_rest = [&] {
    for (const Instant end = monotonic_now() + 200ms; monotonic_now() < end;) {
      host.loop->turn(10ms);
    }
    const long before = page_faults();
    done = false;
    slab->save({&extent, 1}, memory.bytes(), [&done](const Status&) { done = true; });
    host.run_until(done);
    return page_faults() - before;
  };
  // A worker that was slow to run takes the next save before its chores.
  for (const Instant end = monotonic_now() + kLongEnough;
       faults_in_a_save_after_a_rest() < kBufferPages / 2;) {
    ASSERT_LT(monotonic_now(), end);
  }
}

TEST(DirectDisk, FreesTheBufferOfALargeSaveWhenIdle) {
  const RealHost host;
  const auto slab = *host.system->environment().disk.allocate(kSlabSize);
  const Buffer memory(kSlabSize);
  const MutableBytes buffer = ContiguousBuffer().bytes();
  std::ranges::fill(buffer, std::byte{7});
  const Extent extent{0, kDiskBufferSize};
  bool done = false;
  slab->save({&extent, 1}, memory.bytes(), [&done](const Status&) { done = true; });
  host.run_until(done);
  unsigned char is_resident = 1;
  for (const Instant end = monotonic_now() + kLongEnough; is_resident != 0; host.loop->turn(10ms)) {
    ASSERT_LT(monotonic_now(), end);
    ASSERT_EQ(::mincore(buffer.data(), kPageSize, &is_resident), 0);
  }
}

// As a slab does that has been parked and is lent again.
TEST(DirectDisk, SavesAgainAfterSavesWereAbandoned) {
  const RealHost host;
  const auto slab = *host.system->environment().disk.allocate(kSlabSize);
  const Buffer memory(kSlabSize);
  std::ranges::fill(memory.bytes(), std::byte{7});
  const Extent first_page{0, kPageSize};
  slab->abandon_saves();
  bool saved = false;
  slab->save({&first_page, 1}, memory.bytes(), [&](const Status& status) { saved = !!status; });
  bool done = false;
  slab->read({&first_page, 1}, [&](const Result<Buffer>& data) {
    EXPECT_TRUE(saved);
    EXPECT_TRUE(std::ranges::equal(data->bytes(), memory.bytes().first(kPageSize)));
    done = true;
  });
  host.run_until(done);
}

TEST(DirectDisk, ReadsBackWhatItHasGathered) {
  constexpr uint32_t kPages = kSlabSize / kPageSize;
  const RealHost host;
  const auto slab = *host.system->environment().disk.allocate(kSlabSize);
  const Buffer memory(kSlabSize);
  std::ranges::fill(memory.bytes(), std::byte{0});
  std::mt19937 random(1);
  const auto draw_pages = [&] {
    std::vector<Extent> extents(kMaxExtents);
    std::ranges::generate(extents,
                          [&] { return Extent(random() % kPages * kPageSize, kPageSize); });
    return extents;
  };
  for (int round = 0; round < 50; ++round) {
    ASSERT_TRUE(round != 2 || slab->start_gathering());
    const std::vector<Extent> changed = draw_pages();
    for (const auto [offset, size] : changed) {
      std::ranges::generate(memory.bytes().subspan(offset, size),
                            [&] { return std::byte(random()); });
    }
    slab->save(changed, memory.bytes(), [](const Status& saved) { EXPECT_TRUE(saved); });
    const std::vector<Extent> asked = draw_pages();
    bool done = false;
    slab->read(asked, [&](const Result<Buffer>& data) {
      for (size_t i = 0; i < asked.size(); ++i) {
        EXPECT_TRUE(std::ranges::equal(data->bytes().subspan(i * kPageSize, kPageSize),
                                       memory.bytes().subspan(asked[i].offset, kPageSize)));
      }
      done = true;
    });
    host.run_until(done);
  }
}

TEST(DirectDisk, KeepsMostOfItsRoomForLending) {
  const RealHost host;
  Disk& disk = host.system->environment().disk;
  const auto slab = *disk.allocate(kSlabSize);
  auto half = *disk.allocate(kGiB / 2);
  EXPECT_FALSE(slab->start_gathering());
  half.reset();
  EXPECT_TRUE(slab->start_gathering());
}

TEST(ShapedLinks, ProcessesShareARacksLink) {
  const Path file = Path(testing::TempDir()) / fmt::format("links-{}", ::getpid());
  const LinkOptions options{.delay = 10us, .rack_rate = kMiB, .shared_file = file};
  const auto one = *ShapedLinks::create(options, {"one", "near"});
  const auto other = *ShapedLinks::create(options, {"other", "near"});
  std::filesystem::remove(file);
  const Instant now = monotonic_now();
  EXPECT_EQ(one->arrival(now, {"a", "far"}, 0, kMiB) - now, 1s + 10us);
  EXPECT_EQ(other->arrival(now, {"b", "farther"}, 0, kMiB) - now, 2s + 10us);
  EXPECT_EQ(other->arrival(now, {"c", "near"}, 0, kMiB) - now, 10us);
}

TEST(EventLoop, AnEarlierTimerEndsAnotherThreadsWait) {
  const auto loop = *EventLoop::create();
  const Instant start = loop->now();
  std::thread sleeper([&loop, limit = loop->prepare_to_wait(kLongEnough)] { loop->wait(limit); });
  const auto timer = loop->new_timer([] {});
  timer->set_soon();
  sleeper.join();
  EXPECT_LT(loop->now() - start, kLongEnough);
}

TEST(Address, ParsesBothFamilies) {
  for (const char* good : {"10.0.0.1:7000", "[::1]:1", "0.0.0.0:0"}) {
    EXPECT_EQ(Address::parse(good)->to_string(), good);
  }
  for (const char* bad : {"", "10.0.0.1", "10.0.0.1:70000", "::1:7", "host:7", "1234:7", "[]:7"}) {
    EXPECT_FALSE(Address::parse(bad)) << bad;
  }
}

}  // namespace
}  // namespace spillway
