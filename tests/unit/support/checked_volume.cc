#include "support/checked_volume.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/bits.h"

namespace spillway {

CheckedVolume::CheckedVolume(TestCluster& cluster, VolumeOptions options, StateStore* state)
    : world_(cluster.world()),
      machine_(cluster.add_machine()),
      env_(machine_.environment()),
      options_(std::move(options)) {
  env_.state = state;
  volume_ = *Volume::create(env_, options_);
}

void CheckedVolume::revive() {
  CHECK(env_.state != nullptr && operations_.empty());
  crash();
  volume_ = *Volume::create(env_, options_);
}

void CheckedVolume::expect(const Pages& pages, uint64_t version) {
  for (const PageNumber page : pages) {
    versions_[page] = version;
  }
}

CheckedVolume::Pages CheckedVolume::range(uint32_t first, uint32_t count) {
  Pages pages;
  for (uint32_t i = 0; i < count; ++i) {
    pages.push_back(PageNumber{first + i});
  }
  return pages;
}

std::vector<std::byte> CheckedVolume::contents(PageNumber page, uint64_t version) {
  std::string text = fmt::format("plain page {} version {} ", static_cast<uint32_t>(page), version);
  text.resize(kTestPageSize, '.');
  const Bytes bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

bool CheckedVolume::start_write(Pages pages) {
  return start(true, std::move(pages));
}

bool CheckedVolume::start_read(Pages pages) {
  return start(false, std::move(pages));
}

bool CheckedVolume::start(bool is_write, Pages pages) {
  std::erase_if(pages, [this](PageNumber page) { return busy_.contains(page); });
  Operation& operation = operations_.emplace_back();
  operation.owner = this;
  operation.is_write = is_write;
  operation.pages = pages;
  operation.version = ++last_version_;
  operation.start = world_.now();
  for (const PageNumber page : pages) {
    std::ranges::copy(contents(page, operation.version), std::back_inserter(operation.data));
  }
  if (is_write ? volume_->page_out(pages, operation.data.data(), operation)
               : volume_->page_in(pages, operation.data.data(), Urgency::kDemand, operation)) {
    busy_.insert(pages.begin(), pages.end());
    return true;
  }
  operations_.pop_back();
  return false;
}

void CheckedVolume::discard(Pages pages) {
  for (const PageNumber page : pages) {
    if (!busy_.contains(page)) {
      EXPECT_EQ(volume_->holds(page), versions_.erase(page) > 0);
      volume_->discard(page);
    }
  }
}

void CheckedVolume::start_something(uint32_t page_count) {
  Random& random = world_.random();
  const auto count = 1 + random.below(random.below(2) == 0 ? 4 : kMaxBatchPages);
  const auto first = random.below(page_count);
  const auto stride = random.below(2) == 0 ? 1 : 1 + random.below(page_count);
  std::set<PageNumber> chosen;
  for (uint64_t i = 0; i < count; ++i) {
    chosen.insert(static_cast<PageNumber>((first + i * stride) % page_count));
  }
  const Pages pages(chosen.begin(), chosen.end());
  if (const auto kind = random.below(10); kind == 0) {
    discard(pages);
  } else {
    start(kind < 5, pages);
  }
}

void CheckedVolume::finish(Operation& operation, PageMask lost) {
  for (size_t i = 0; i < operation.pages.size(); ++i) {
    const PageNumber page = operation.pages[i];
    busy_.erase(page);
    if (operation.is_write) {
      EXPECT_EQ(lost, 0);
      versions_[page] = operation.version;
    } else if ((lost & bit(i)) != 0) {
      lost_pages_ += versions_.count(page);
    } else {
      const auto got = std::span(operation.data).subspan(i * kTestPageSize, kTestPageSize);
      EXPECT_TRUE(versions_.contains(page) &&
                  std::ranges::equal(got, contents(page, versions_[page])))
          << "wrong contents for page " << static_cast<uint32_t>(page);
    }
  }
  Duration& longest = operation.is_write ? longest_write_ : longest_read_;
  longest = std::max(longest, world_.now() - operation.start);
  operations_.remove_if([&](const Operation& other) { return &other == &operation; });
}

bool CheckedVolume::settle(Duration limit) {
  return world_.run_until([this] { return operations_.empty(); }, limit);
}

bool CheckedVolume::submit_all(bool is_write, const Pages& pages, Duration limit) {
  for (size_t first = 0; first < pages.size(); first += kMaxBatchPages) {
    const auto batch =
        std::span(pages).subspan(first, std::min(kMaxBatchPages, pages.size() - first));
    while (!start(is_write, {batch.begin(), batch.end()})) {
      const size_t before = operations_.size();
      if (!world_.run_until([&] { return operations_.size() < before; }, limit)) {
        return false;
      }
    }
  }
  return settle(limit);
}

bool CheckedVolume::write(const Pages& pages, Duration limit) {
  return submit_all(true, pages, limit);
}

bool CheckedVolume::read_all(Duration limit) {
  if (!settle(limit)) {
    return false;
  }
  Pages pages;
  for (const auto& [page, version] : versions_) {
    pages.push_back(page);
  }
  const uint64_t lost_before = lost_pages_;
  return submit_all(false, pages, limit) && lost_pages_ == lost_before;
}

// Polls rather than asking after every event, and first gives a fault the time to be noticed.
bool CheckedVolume::becomes_whole(Duration limit) {
  constexpr Duration kNotice = 6s;
  constexpr Duration kPoll = 100ms;
  const Instant end = world_.now() + limit;
  world_.run_for(kNotice);
  while (stats().degraded_bytes > 0 && world_.now() < end) {
    world_.run_for(kPoll);
  }
  return stats().degraded_bytes == 0;
}

void save_everything(TestCluster& cluster, CheckedVolume& volume) {
  volume.machine().pause();
  cluster.world().run_for(20s);
  ASSERT_EQ(cluster.lent_bytes(), 0);
  std::vector<uint64_t> rates(cluster.size());
  for (size_t i = 0; i < cluster.size(); ++i) {  // Or a repair would begin to rewrite pages.
    rates[i] = std::exchange(cluster.machine(i).disk().rate, kGiB);
  }
  volume.machine().resume();
  cluster.world().run_for(10s);
  ASSERT_EQ(cluster.parked_bytes(), 0);
  for (size_t i = 0; i < cluster.size(); ++i) {
    cluster.machine(i).disk().rate = rates[i];
  }
}

}  // namespace spillway
