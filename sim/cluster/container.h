#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "sim/world/machine.h"
#include "volume/volume.h"

namespace spillway::sim {

// The smallest page that can say whose it is, which it is, and how new.
constexpr uint64_t kStampSize = 16;

// A process with a volume, beside a trivial model of that volume: the latest acknowledged version
// of each page. Whatever comes back is held against the model.
class Container {
 public:
  using Pages = std::vector<PageNumber>;

  struct Record {
    uint64_t wrong_pages = 0;    // Came back other than they were acknowledged.
    uint64_t lost_pages = 0;     // Were acknowledged, and then failed visibly.
    uint64_t overdue_pages = 0;  // The same, but only once the read had waited out its deadline.
    uint64_t failed_page_outs = 0;
    uint64_t forgotten_pages = 0;  // Were acknowledged, and held nothing after a revival.
    uint64_t revivals = 0;
  };

  enum class Lifetime : uint8_t { kProcess, kRevivable };

  Container(Machine& machine, VolumeOptions options, uint32_t page_count, Lifetime lifetime);

  Machine& machine() const { return machine_; }
  const std::string& name() const { return name_; }
  Protection protection() const { return protection_; }
  uint32_t page_count() const { return versions_.size(); }
  const Record& record() const { return record_; }

  // Neither the volume nor any page may be touched once the container has ended.
  bool is_running() const { return running_; }
  Volume& volume() const { return *volume_; }
  bool holds(PageNumber page) const { return versions_[static_cast<size_t>(page)] != 0; }
  bool is_idle() const { return operations_.empty(); }

  // These leave out the pages that are in flight. False if the volume's queue is full.
  bool page_out(Pages pages, std::function<void()> done = {});
  bool page_in(Pages pages, std::function<void()> done = {});
  void discard(const Pages& pages);

  // Closes the volume, and calls `gone` when the process would exit.
  void exit(std::function<void()> gone);
  void kill();
  // Kills the process, and has another take up its volume. What was in flight never completes.
  void kill_and_revive();

  // As its agent was last told.
  const VolumeCredential& credential() const { return credential_; }
  const std::vector<Address>& donors() const { return donors_; }

 private:
  struct Operation final : Completion {
    void complete(PageMask lost) override { owner->finish(*this, lost); }

    Container* owner;
    Pages pages;
    uint32_t version;  // Zero for a page-in.
    Instant start;
    std::vector<std::byte> data;
    std::function<void()> done;
  };

  Status open_volume();
  bool start(Pages pages, uint32_t version, std::function<void()> done);
  void finish(Operation& operation, PageMask lost);
  void stamp(PageNumber page, uint32_t version, MutableBytes contents) const;
  bool is_version(PageNumber page, uint32_t version, Bytes contents) const;
  bool accept(PageNumber page, Bytes contents);

  Machine& machine_;
  std::string name_;
  Protection protection_;
  uint64_t page_size_;
  Duration read_deadline_;
  bool running_ = true;

  std::vector<uint32_t> versions_;  // Zero for a page that holds nothing.
  // What a page may hold instead, until it is next read: the page-outs that a kill has cut short.
  std::map<PageNumber, std::set<uint32_t>> cut_short_;
  std::vector<bool> busy_;
  uint32_t last_version_ = 0;
  std::list<Operation> operations_;
  Record record_;

  VolumeCredential credential_;
  std::vector<Address> donors_;
  VolumeOptions options_;
  std::unique_ptr<StateStore> state_;  // None unless it is revivable.
  std::unique_ptr<Volume> volume_;
};

// `count` pages from `first` on.
Container::Pages page_range(uint32_t first, uint32_t count);

}  // namespace spillway::sim
