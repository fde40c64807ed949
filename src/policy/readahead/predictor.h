#pragma once

#include <deque>
#include <unordered_map>
#include <vector>

#include "policy/pressure.h"
#include "policy/readahead/fault.h"
#include "policy/readahead/memory.h"
#include "policy/readahead/rule.h"

namespace spillway::policy {

// Chooses what to read ahead for one container, from its faults. It makes no system call.
//
// Around each fault it considers aligned blocks of several sizes: the one with the fault, the next
// and the previous. The evidence for a block is how many chunks have lately been used in it or, for
// the other two, on the way towards it. Each size, side and amount of evidence is one rule, and a
// rule is followed for as long as enough of the pages that it predicts are used. So scans in either
// direction, by one thread or many, and dense use in any order are all the same case.
//
// Its clock counts the pages that come in, and the growth of what is in swap, so it serves slow and
// quick programs alike.
class Predictor {
 public:
  explicit Predictor(Memory& memory);

  void set_pressure(const Pressure& pressure);
  // Returns whether the page had come from swap.
  bool note(const Fault& fault);

 private:
  static constexpr std::array<size_t, 4> kBlockChunks{2, 8, 32, 128};
  enum class Side : uint8_t { kHere, kNext, kPrevious };
  static constexpr size_t kSides = 3;
  static constexpr size_t kEvidenceLevels = 6;  // Each has half as much as the one before.

  // That the pages in swap of some chunks of one region will soon be used.
  struct Prediction {
    Rule* rule = nullptr;
    bool is_fetched = false;
    uint64_t time = 0;
    pid_t process = 0;
    uint64_t region = 0;
    uint32_t chunks = 0;
    RegionPages unseen{};
    ChunkSet used_chunks = 0;
    uint32_t pages = 0;
    uint32_t used = 0;
    Range range;  // From the first to the last chunk that has such pages.
  };

  // A bit for each chunk of a region, which is forgotten after one or two epochs.
  struct RecentChunks {
    uint32_t current = 0;
    uint32_t earlier = 0;

    uint32_t all() const { return current | earlier; }
    void age(uint64_t epochs);
  };

  struct Region {
    uint64_t epoch = 0;
    RecentChunks used;
    RecentChunks considered;               // Fetched, or found to be resident.
    std::vector<Prediction*> predictions;  // The open ones.
  };

  // Chunks are numbered from address zero.
  struct Chunks {
    uint64_t first;
    uint64_t count;

    uint64_t first_region() const { return first / kRegionChunks; }
    uint64_t last_region() const { return (first + count - 1) / kRegionChunks; }
    uint32_t within(uint64_t region) const;
  };

  Region* find(pid_t process, uint64_t region);
  Region& find_or_add(pid_t process, uint64_t region);
  static bool note_use(const Region& region, const Fault& fault);
  size_t count_used(pid_t process, Chunks chunks);
  void consider(const Fault& fault, size_t size, Side side);
  void predict(const Fault& fault, Prediction prediction);
  void catch_up_with_clock();
  void settle(const Prediction& prediction);

  Memory& memory_;
  uint64_t epoch_pages_;
  uint64_t swapped_pages_ = 0;
  uint64_t clock_ = 0;
  uint64_t epoch_ = 0;
  uint64_t epoch_began_ = 0;
  uint64_t rules_told_at_ = 0;
  std::array<std::vector<Rule>, kBlockChunks.size()> rules_;  // By size, then side and evidence.
  std::unordered_map<uint64_t, Region> regions_;
  std::deque<Prediction> predictions_;  // The open ones, oldest first.
};

}  // namespace spillway::policy
