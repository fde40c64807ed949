#include "sim/world/storage.h"

#include <algorithm>

#include "sim/world/machine.h"

namespace spillway::sim {
namespace {

constexpr Duration kUnmapTime = 1ms;

}  // namespace

class SimulatedDisk::Slab final : public DiskSlab {
 public:
  Slab(SimulatedDisk& disk, Left left)
      : disk_(disk),
        label_(std::move(left.label)),
        contents_(std::move(left.contents)),
        note_(std::move(left.note)),
        stamp_(left.stamp),
        entry_(disk.slabs_.insert(disk.slabs_.end(), this)) {
    disk_.used_ += contents_.size();
  }
  ~Slab() override {
    disk_.used_ -= contents_.size() + spare_;
    disk_.slabs_.erase(entry_);
    add_to(disk_.left);
  }

  void add_to(std::vector<Left>& found) const {
    if (label_.empty()) {
      return;
    }
    found.push_back({label_, contents_, note_, stamp_});
    for (const Extent& extent : gathered_since_stamp_) {
      std::fill_n(&found.back().contents.at(extent.offset), extent.size, std::byte{0});
    }
  }

  void stamp(const DiskStamp& stamp, Written done) override {
    enqueue({}, alive_, [this, stamp, done = std::move(done)](Extents) {
      if (!disk_.writes_fail) {
        stamp_ = stamp;
        gathered_since_stamp_.clear();
      }
      done(write_status());
    });
  }

  void annotate(Bytes note) override { note_.assign(note.begin(), note.end()); }
  void erase() override { label_.clear(); }

  void read(std::span<const Extent> extents, Read done) override {
    enqueue(extents, alive_, [this, done = std::move(done)](Extents list) {
      const auto is_bad = [this](const Extent& extent) {
        return disk_.bad_offset >= extent.offset && disk_.bad_offset < extent.end();
      };
      if (disk_.reads_fail || std::ranges::any_of(list, is_bad)) {
        done(error_from_errno(EIO, "read from disk"));
        return;
      }
      Buffer data(total_size(list));
      std::byte* next = data.data();
      for (const Extent& extent : list) {
        next = std::copy_n(&contents_.at(extent.offset), extent.size, next);
      }
      done(std::move(data));
    });
  }

  void write(std::span<const Extent> extents, std::shared_ptr<const Buffer> data,
             Written done) override {
    enqueue(extents, alive_, [this, data, done = std::move(done)](Extents list) {
      Bytes rest = data->bytes();
      for (const Extent& extent : list) {
        store(extent.offset, rest.first(extent.size));
        rest = rest.subspan(extent.size);
      }
      done(write_status());
    });
  }

  void save(std::span<const Extent> extents, Bytes memory, Written done) override {
    enqueue(extents, saves_wanted_, [this, memory, done = std::move(done)](Extents list) {
      for (const Extent& extent : list) {
        store(extent.offset, memory.subspan(extent.offset, extent.size));
        if (is_gathering()) {
          gathered_since_stamp_.push_back(extent);
        }
      }
      done(write_status());
    });
  }

  bool start_gathering() override {
    spare_ = disk_.used_ + contents_.size() <= disk_.limit / 2 ? contents_.size() : 0;
    disk_.used_ += spare_;
    return spare_ > 0;
  }

  bool is_gathering() const override { return spare_ > 0; }

  void abandon_saves() override { saves_wanted_ = std::make_shared<bool>(); }

 private:
  using Extents = std::span<const Extent>;

  void store(uint32_t offset, Bytes data) {
    if (!disk_.writes_fail) {
      std::ranges::copy(data, &contents_.at(offset));
      disk_.written_bytes_ += data.size();
    }
  }

  Status write_status() const {
    return disk_.writes_fail ? error_from_errno(EIO, "write to disk") : Status();
  }

  void enqueue(Extents extents, std::weak_ptr<void> wanted, std::function<void(Extents)> work) {
    disk_.queue_.push_back({{extents.begin(), extents.end()}, std::move(wanted), std::move(work)});
    disk_.start_next();
  }

  SimulatedDisk& disk_;
  std::vector<std::byte> label_;
  std::vector<std::byte> contents_;
  std::vector<std::byte> note_;
  DiskStamp stamp_;
  std::list<const Slab*>::iterator entry_;
  uint64_t spare_ = 0;
  std::vector<Extent> gathered_since_stamp_;  // No later process would find these.
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
  std::shared_ptr<void> saves_wanted_ = std::make_shared<bool>();
};

void SimulatedDisk::set_hung(bool hung) {
  hung_ = hung;
  start_next();
}

void SimulatedDisk::start_next() {
  if (busy_ || hung_) {
    return;
  }
  while (!queue_.empty() && queue_.front().wanted.expired()) {
    queue_.pop_front();
  }
  if (!queue_.empty()) {
    busy_ = true;
    const Duration time = latency + Duration(1s) * total_size(queue_.front().extents) / rate;
    machine_.world().after(time, [this] { machine_.run([this] { finish(); }); });
  }
}

void SimulatedDisk::finish() {
  const Operation operation = std::move(queue_.front());
  queue_.pop_front();
  if (!operation.wanted.expired()) {
    operation.work(operation.extents);
  }
  busy_ = false;
  start_next();
}

Result<std::unique_ptr<DiskSlab>> SimulatedDisk::allocate_probe(uint64_t size) {
  const uint64_t usual = std::exchange(limit, UINT64_MAX);
  auto slab = allocate(size);
  limit = usual;
  return slab;
}

Result<std::unique_ptr<DiskSlab>> SimulatedDisk::allocate(uint64_t size) {
  return allocate_lasting(size, {});
}

Result<std::unique_ptr<DiskSlab>> SimulatedDisk::allocate_lasting(uint64_t size, Bytes label) {
  if (used_ + size > limit) {
    return Error{ENOSPC, "the disk is full"};
  }
  return std::make_unique<Slab>(*this,
                                Left{{label.begin(), label.end()}, std::vector<std::byte>(size)});
}

std::vector<KeptSlab> SimulatedDisk::take_kept() {
  std::vector<KeptSlab> kept;
  for (Left& one : std::exchange(left, {})) {
    kept.push_back({one.label, one.contents.size(), nullptr, one.note, one.stamp});
    kept.back().slab = std::make_unique<Slab>(*this, std::move(one));
  }
  return kept;
}

std::vector<SimulatedDisk::Left> SimulatedDisk::back_up() const {
  std::vector<Left> found = left;
  for (const Slab* slab : slabs_) {
    slab->add_to(found);
  }
  return found;
}

uint64_t SimulatedDisk::used() const {
  uint64_t bytes = used_;
  for (const Left& one : left) {
    bytes += one.contents.size();
  }
  return bytes;
}

class SimulatedMemory::Slab final : public MemorySlab {
 public:
  Slab(SimulatedMemory& memory, Contents contents) : memory_(memory), contents_(contents) {}
  ~Slab() override {
    if (std::ranges::count(memory_.records_, std::optional(contents_), &Entry::slab) == 0) {
      memory_.free(contents_);
    }
  }

  MutableBytes bytes() override { return *contents_; }
  Contents contents() const { return contents_; }

 private:
  SimulatedMemory& memory_;
  Contents contents_;
};

class SimulatedMemory::Record final : public MemoryRecord {
 public:
  Record(SimulatedMemory& memory, std::list<Entry>::iterator entry)
      : memory_(memory), entry_(entry) {}

  void write(Bytes contents, MemorySlab* slab) override {
    CHECK(contents.size() <= kMaxSize);
    *entry_ = {{contents.begin(), contents.end()}};
    if (slab != nullptr) {
      entry_->slab = static_cast<Slab*>(slab)->contents();
    }
  }

  void erase() override { memory_.records_.erase(entry_); }

 private:
  SimulatedMemory& memory_;
  std::list<Entry>::iterator entry_;
};

Result<std::unique_ptr<MemorySlab>> SimulatedMemory::allocate(uint64_t size) {
  used_ += size;
  return std::make_unique<Slab>(*this, slabs_.emplace(slabs_.end(), size));
}

void SimulatedMemory::free(Contents slab) {
  used_ -= slab->size();
  slabs_.erase(slab);
}

Result<std::unique_ptr<MemoryRecord>> SimulatedMemory::allocate_record() {
  return std::make_unique<Record>(*this, records_.emplace(records_.end()));
}

Result<std::vector<KeptRecord>> SimulatedMemory::take_kept() {
  std::vector<KeptRecord> kept;
  for (auto entry = records_.begin(); entry != records_.end(); ++entry) {
    kept.push_back({entry->bytes,
                    entry->slab ? std::make_unique<Slab>(*this, *entry->slab) : nullptr,
                    std::make_unique<Record>(*this, entry)});
  }
  return kept;
}

void SimulatedMemory::reboot() {
  records_.clear();
  slabs_.clear();
  used_ = 0;
}

void SimulatedMemory::after_returns(std::function<void()> done) {
  machine_.world().after(kUnmapTime,
                         [&machine = machine_, done = std::move(done)] { machine.run(done); });
}

}  // namespace spillway::sim
