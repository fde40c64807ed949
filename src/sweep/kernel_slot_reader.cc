#include "sweep/kernel_slot_reader.h"

#include <sys/stat.h>

#include <condition_variable>
#include <mutex>

#include "os/threads.h"
#include "sweep/area_addresses.h"
#include "sweep/area_tables.h"

namespace spillway::sweep {
namespace {

using FoundTables = Result<std::unique_ptr<SlotReader>>;

struct KernelAccess {
  SwapLayout layout;
  std::shared_ptr<KernelMemory> memory;
};

Result<KernelAccess> open_kernel() {
  KernelAccess kernel;
  TRY_ASSIGN(kernel.layout, running_swap_layout());
  TRY_ASSIGN(kernel.memory, KernelMemory::open());
  return kernel;
}

FoundTables find_tables(const Path& node) {
  struct stat status {};
  if (::stat(node.c_str(), &status) != 0) {
    return errno_failure("{}", node.string());
  }
  if (!S_ISBLK(status.st_mode)) {
    return failure("{} is not a block device", node.string());
  }
  TRY_ASSIGN(const KernelAccess kernel, open_kernel());
  // One search finds every area. By tracing it can take many seconds on a busy host.
  static std::mutex one_at_a_time;
  static std::vector<uint64_t> addresses;
  const std::lock_guard lock(one_at_a_time);
  const auto find = [&] {
    return AreaTables::find(kernel.layout, kernel.memory, addresses, status.st_rdev);
  };
  if (FoundTables known = find()) {
    return known;
  }
  TRY_ASSIGN(addresses, find_area_addresses(kernel.layout, *kernel.memory));
  return find();
}

class KernelSlotReader final : public SlotReader {
 public:
  explicit KernelSlotReader(Path node) : node_(std::move(node)) {
    const SignalsBlocked blocked;
    thread_ = start_thread("find-swap-area", [this] { search_when_asked(); });
  }

  ~KernelSlotReader() override {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    changed_.notify_one();
    thread_.join();
  }

  Result<uint64_t> slots_in_use() override {
    if (!tables_) {
      TRY_ASSIGN(tables_, take_or_search());
    }
    return unless_stale(tables_->slots_in_use());
  }

  Result<SlotSet> free_slots(uint64_t group) override {
    return tables_ ? unless_stale(tables_->free_slots(group)) : still_searching();
  }

 private:
  static Error still_searching() { return {EAGAIN, "the swap area has not been found yet"}; }

  template <typename T>
  Result<T> unless_stale(Result<T> answer) {
    if (answer || answer.error().code != ENODEV) {
      return answer;
    }
    tables_.reset();
    return take_or_search().error();  // No search has run since the tables were taken.
  }

  // What the last search found. Unless that is the tables or a refusal, another follows.
  FoundTables take_or_search() {
    const std::lock_guard lock(mutex_);
    if (!found_ && found_.error().code == EPERM) {
      return found_.error();
    }
    FoundTables found = std::exchange(found_, still_searching());
    if (!found) {
      searching_ = true;
      changed_.notify_one();
    }
    return found;
  }

  void search_when_asked() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return searching_ || stopping_; });
      if (stopping_) {
        return;
      }
      lock.unlock();
      FoundTables found = find_tables(node_);
      lock.lock();
      found_ = std::move(found);
      searching_ = false;
    }
  }

  const Path node_;
  std::unique_ptr<SlotReader> tables_;  // Belongs to the callers' thread.

  std::mutex mutex_;
  std::condition_variable changed_;
  bool searching_ = false;
  bool stopping_ = false;
  FoundTables found_ = still_searching();
  std::thread thread_;
};

}  // namespace

Status can_sweep() {
  TRY_ASSIGN(const KernelAccess kernel, open_kernel());
  TRY(find_area_addresses(kernel.layout, *kernel.memory));
  return {};
}

std::shared_ptr<SlotReader> new_kernel_slot_reader(Path node) {
  return std::make_shared<KernelSlotReader>(std::move(node));
}

}  // namespace spillway::sweep
