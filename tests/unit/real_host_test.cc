// The parts that a simulation cannot reach: real sockets, disk and memory, and the direct reader.

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <future>
#include <random>
#include <thread>

#include "base/bits.h"
#include "donor/donor.h"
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

// A donor on a thread of its own, which can be frozen.
class DonorThread {
 public:
  explicit DonorThread(const std::string& name)
      : donor_(*Donor::start(host_.system->environment(), {.site = {name, name},
                                                           .listen = *Address::parse("127.0.0.1:0"),
                                                           .secrets = {"secret"},
                                                           .slab_size = kSlabSize,
                                                           .offer = 64 * kMiB})),
        address_(donor_->address()) {
    thaw();
  }
  ~DonorThread() { freeze(); }

  const Address& address() const { return address_; }

  void freeze() {
    if (thread_.joinable()) {
      running_ = false;
      host_.loop->wake();
      thread_.join();
    }
  }
  void thaw() {
    running_ = true;
    thread_ = std::thread([this] {
      while (running_) {
        host_.loop->turn(1s);
      }
    });
  }
  std::future<ReclaimReport> reclaim_all() {
    const auto report = std::make_shared<std::promise<ReclaimReport>>();
    host_.loop->post([this, report] {
      donor_->reclaim(UINT64_MAX, [report](const ReclaimReport& done) { report->set_value(done); });
    });
    return report->get_future();
  }

 private:
  RealHost host_;
  std::unique_ptr<Donor> donor_;
  Address address_;
  std::atomic<bool> running_ = false;
  std::thread thread_;
};

class DirectReader : public testing::Test, protected Completion {
 protected:
  static constexpr Duration kDelay = 2ms;

  void SetUp() override { start_with({{donors_[0]->address()}, {donors_[1]->address()}}); }

  void start_with(std::vector<Candidate> donors) {
    const auto candidates = std::make_shared<std::vector<Candidate>>(std::move(donors));
    volume_ =
        *Volume::create(host_.system->environment(),
                        {.secrets = {"secret"}, .candidates = candidates, .slab_size = kSlabSize});
    reader_ = volume_->new_reader();
    write();
    for (size_t i = 0; i < kMaxBatchPages; ++i) {
      ASSERT_TRUE(locate(i));
    }
  }

  bool locate(uint32_t page) {
    return volume_->locate({{PageNumber{page}}}, Urgency::kDemand,
                           &tickets_[page % kMaxBatchPages]);
  }

  void write() {
    std::array<PageNumber, kMaxBatchPages> pages;
    std::ranges::generate(pages, [next = 0U]() mutable { return PageNumber{next++}; });
    host_.system->environment().random.fill(written_);
    done_ = false;
    ASSERT_TRUE(volume_->page_out(pages, written_.data(), *this));
    host_.run_until(done_);
  }

  PageMask fetch(Duration patience = kLongEnough) {
    std::ranges::fill(fetched_, std::byte{0});
    return reader_->fetch(tickets_, fetched_.data(), Urgency::kDemand, patience, {});
  }

  void complete(PageMask /*lost*/) override { done_ = true; }

  std::array<std::unique_ptr<DonorThread>, 2> donors_{std::make_unique<DonorThread>("a"),
                                                      std::make_unique<DonorThread>("b")};
  RealHost host_{{.delay = kDelay}};
  std::unique_ptr<Volume> volume_;
  std::unique_ptr<PageReader> reader_;
  std::array<Ticket, kMaxBatchPages> tickets_;
  std::array<std::byte, kMaxBatchPages * kPageSize> written_;
  alignas(kPageSize) std::array<std::byte, kMaxBatchPages * kPageSize> fetched_;
  bool done_ = false;
};

TEST_F(DirectReader, FetchesNoSoonerThanTheDelayAllows) {
  ASSERT_EQ(fetch(), 0);
  const Instant start = monotonic_now();
  EXPECT_EQ(fetch(), 0);
  EXPECT_GE(monotonic_now() - start, kDelay);
  EXPECT_EQ(fetched_, written_);
}

TEST_F(DirectReader, RejectsAPlaceThatHasBeenReused) {
  for (size_t i = 0; i < 2 * kSlabSize / written_.size(); ++i) {
    write();
  }
  EXPECT_EQ(fetch(), low_bits(kMaxBatchPages));
}

TEST_F(DirectReader, GivesUpOnAFrozenDonorOnceAndRecovers) {
  ASSERT_EQ(fetch(), 0);
  donors_[0]->freeze();
  donors_[1]->freeze();
  EXPECT_NE(fetch(5ms), 0);
  const Instant start = monotonic_now();
  EXPECT_NE(fetch(), 0);
  EXPECT_LT(monotonic_now() - start, kLongEnough);

  donors_[0]->thaw();
  donors_[1]->thaw();
  while (const PageMask missing = fetch()) {
    ASSERT_LT(monotonic_now() - start, kLongEnough);
    // The late replies must not land in the buffer of a later fetch.
    for (const unsigned i : SetBits(missing)) {
      const auto page = std::span(fetched_).subspan(i * kPageSize, kPageSize);
      ASSERT_EQ(std::ranges::count(page, std::byte{0}), kPageSize);
    }
  }
  EXPECT_EQ(fetched_, written_);
}

TEST_F(DirectReader, CountsOnlyWhatItFetched) {
  ASSERT_EQ(fetch(), 0);
  ASSERT_TRUE(locate(0));
  donors_ = {};
  ASSERT_NE(fetch(), 0);
  EXPECT_EQ(volume_->stats().pages_in, kMaxBatchPages);
}

TEST_F(DirectReader, FailsAtOnceWhenTheDonorsAreGone) {
  ASSERT_EQ(fetch(), 0);
  donors_ = {};
  const Instant start = monotonic_now();
  EXPECT_NE(fetch(), 0);
  EXPECT_NE(fetch(), 0);
  EXPECT_LT(monotonic_now() - start, kLongEnough);
}

TEST_F(DirectReader, FindsWhatAWriterAddsMeanwhile) {
  constexpr uint32_t kPages = 4 * kSlabSize / kPageSize;
  constexpr uint32_t kHalfBatch = kMaxBatchPages / 2;
  auto faulting = std::async(std::launch::async, [&] {
    const Instant end = monotonic_now() + kLongEnough;
    for (uint32_t page = 0; page < kPages && monotonic_now() < end;) {
      if (locate(page) && ++page % kMaxBatchPages == 0 && (fetch() != 0 || fetched_ != written_)) {
        return false;
      }
    }
    return monotonic_now() < end;
  });
  // The second half of each batch joins the first.
  const std::unique_ptr<PageWriter> writer = volume_->new_writer();
  for (uint32_t next = kMaxBatchPages; next < kPages;) {
    for (const size_t offset : {size_t{0}, kHalfBatch * kPageSize}) {
      std::array<PageNumber, kHalfBatch> pages;
      std::ranges::generate(pages, [&] { return PageNumber{next++}; });
      writer->prepare(pages, written_.data() + offset);
      ASSERT_TRUE(writer->submit(*this));
    }
    done_ = false;
    host_.run_until(done_);
  }
  while (faulting.wait_for(0s) != std::future_status::ready) {
    host_.loop->turn(1ms);
  }
  EXPECT_TRUE(faulting.get());
}

TEST_F(DirectReader, ReadsParkedSlabs) {
  // The volume's loop is not turning, so to the donors it is paused.
  for (const auto& donor : donors_) {
    EXPECT_EQ(donor->reclaim_all().get().parked_bytes, kSlabSize);
  }
  EXPECT_EQ(fetch(), 0);
  EXPECT_EQ(fetched_, written_);
}

class DirectReaderWithoutDonors : public DirectReader {
  void SetUp() override { start_with({}); }
};

TEST_F(DirectReaderWithoutDonors, ReadsTheLocalDiskAndRejectsAPlaceThatHasBeenReused) {
  EXPECT_EQ(fetch(), 0);
  EXPECT_EQ(fetched_, written_);
  for (size_t i = 0; i < 2 * kSlabSize / written_.size(); ++i) {
    write();
  }
  EXPECT_EQ(fetch(), low_bits(kMaxBatchPages));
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
