#pragma once

#include <list>
#include <map>
#include <set>
#include <vector>

#include "support/test_cluster.h"

namespace spillway {

// A volume on a machine of its own, beside a trivial model of it. A page-in that returns anything
// but the latest acknowledged contents fails the test; one that reports a loss is counted.
class CheckedVolume {
 public:
  using Pages = std::vector<PageNumber>;

  CheckedVolume(TestCluster& cluster, VolumeOptions options, StateStore* state = nullptr);
  explicit CheckedVolume(TestCluster& cluster, std::string_view protection = "2")
      : CheckedVolume(cluster, cluster.volume_options(protection)) {}

  Volume& volume() { return *volume_; }
  VolumeStats stats() const { return volume_->stats(); }
  sim::Machine& machine() { return machine_; }
  void crash() { volume_.reset(); }
  // Crashes it, and takes it up again from its state. Nothing may be in flight.
  void revive();
  // Tells the model what an earlier process has written.
  void expect(const Pages& pages, uint64_t version);

  static Pages range(uint32_t first, uint32_t count);

  // These leave out the pages that are in flight. False if the volume's queue is full.
  bool start_write(Pages pages);
  bool start_read(Pages pages);
  void discard(Pages pages);
  // One of the three, on some of the first `page_count` pages.
  void start_something(uint32_t page_count);

  // These run the world until nothing is in flight. False if that takes longer than `limit`.
  [[nodiscard]] bool settle(Duration limit = 10s);
  [[nodiscard]] bool write(const Pages& pages, Duration limit = 10s);
  // True if every page that was written reads back.
  [[nodiscard]] bool read_all(Duration limit = 10s);
  [[nodiscard]] bool becomes_whole(Duration limit = 30s);

  uint64_t lost_pages() const { return lost_pages_; }
  uint64_t stored_bytes() const { return versions_.size() * kTestPageSize; }
  Duration longest_read() const { return longest_read_; }
  Duration longest_write() const { return longest_write_; }

  static std::vector<std::byte> contents(PageNumber page, uint64_t version);

 private:
  struct Operation final : Completion {
    void complete(PageMask lost) override { owner->finish(*this, lost); }

    CheckedVolume* owner;
    bool is_write;
    Pages pages;
    uint64_t version;
    std::vector<std::byte> data;
    Instant start;
  };

  bool start(bool is_write, Pages pages);
  bool submit_all(bool is_write, const Pages& pages, Duration limit);
  void finish(Operation& operation, PageMask lost);

  sim::World& world_;
  sim::Machine& machine_;
  std::map<PageNumber, uint64_t> versions_;
  uint64_t last_version_ = 0;
  std::set<PageNumber> busy_;
  std::list<Operation> operations_;
  uint64_t lost_pages_ = 0;
  Duration longest_read_{};
  Duration longest_write_{};
  Environment env_;
  VolumeOptions options_;
  std::unique_ptr<Volume> volume_;
};

// Lets the volume's leases run out and its slabs return, after which donors have nothing unsaved.
void save_everything(TestCluster& cluster, CheckedVolume& volume);

}  // namespace spillway
