#include "policy/readahead/predictor.h"

#include "base/bits.h"

namespace spillway::policy {
namespace {

// An epoch lasts while this share of what is in swap comes in. A predicted page has two epochs to
// be used, so under random access about an eighth of them are, by chance.
constexpr uint64_t kEpochsToReadAll = 16;
constexpr uint64_t kShortestEpochPages = 4 * kMiB / kPageSize;
constexpr uint64_t kLongestEpochPages = 256 * kMiB / kPageSize;
constexpr uint64_t kEpochsToSettle = 2;
constexpr uint64_t kTicksPerEpoch = 8;

uint64_t key_of(pid_t process, uint64_t region) {
  constexpr unsigned kRegionNumberBits = 40;
  return static_cast<uint64_t>(process) << kRegionNumberBits | region;
}

}  // namespace

void Predictor::RecentChunks::age(uint64_t epochs) {
  if (epochs != 0) {
    earlier = epochs == 1 ? current : 0;
    current = 0;
  }
}

uint32_t Predictor::Chunks::within(uint64_t region) const {
  const uint64_t start = region * kRegionChunks;
  return low_bits(first + count - start) & ~low_bits(minus_or_zero(first, start));
}

Predictor::Predictor(Memory& memory) : memory_(memory), epoch_pages_(kShortestEpochPages) {
  for (size_t size = 0; size < kBlockChunks.size(); ++size) {
    rules_[size].assign(kSides * kEvidenceLevels, Rule(kBlockChunks[size] * kChunkPages));
  }
}

void Predictor::set_pressure(const Pressure& pressure) {
  const uint64_t swapped = pressure.swapped_bytes / kPageSize;
  epoch_pages_ = std::clamp(swapped / kEpochsToReadAll, kShortestEpochPages, kLongestEpochPages);
  clock_ += minus_or_zero(swapped, std::exchange(swapped_pages_, swapped));
  catch_up_with_clock();
}

Predictor::Region* Predictor::find(pid_t process, uint64_t region) {
  const auto found = regions_.find(key_of(process, region));
  if (found == regions_.end()) {
    return nullptr;
  }
  const uint64_t epochs = epoch_ - std::exchange(found->second.epoch, epoch_);
  found->second.used.age(epochs);
  found->second.considered.age(epochs);
  return &found->second;
}

Predictor::Region& Predictor::find_or_add(pid_t process, uint64_t region) {
  regions_.try_emplace(key_of(process, region));
  return *find(process, region);
}

bool Predictor::note(const Fault& fault) {
  // Elsewhere, a minor fault is the first use of new memory.
  const uint64_t number = fault.address / kRegionBytes;
  Region* const region =
      fault.is_major ? &find_or_add(fault.process, number) : find(fault.process, number);
  if (region == nullptr) {
    return false;
  }
  const bool was_fetched = note_use(*region, fault);
  const auto chunk = static_cast<uint32_t>(bit(fault.address % kRegionBytes / kChunkBytes));
  if ((region->used.current & chunk) == 0) {
    region->used.current |= chunk;
    for (size_t size = 0; size < kBlockChunks.size(); ++size) {
      for (const Side side : {Side::kHere, Side::kNext, Side::kPrevious}) {
        consider(fault, size, side);
      }
    }
  }
  if (fault.is_major && !was_fetched) {
    ++clock_;
  }
  catch_up_with_clock();
  return fault.is_major || was_fetched;
}

// Whether the page had been read ahead.
bool Predictor::note_use(const Region& region, const Fault& fault) {
  const size_t chunk = fault.address % kRegionBytes / kChunkBytes;
  const uint64_t page = bit(fault.address % kChunkBytes / kPageSize);
  const uint64_t pages = fault.is_major ? 1 : kMinorFaultPeriod;
  bool was_fetched = false;
  for (Prediction* const each : region.predictions) {
    if ((each->unseen[chunk] & page) != 0) {
      each->unseen[chunk] &= ~page;
      each->rule->note_use(pages, minus_or_zero(each->pages, each->used));
      each->used += pages;
      each->used_chunks |= bit(chunk);
      was_fetched |= each->is_fetched;
    }
  }
  return was_fetched;
}

size_t Predictor::count_used(pid_t process, Chunks chunks) {
  size_t used = 0;
  for (uint64_t number = chunks.first_region(); number <= chunks.last_region(); ++number) {
    if (const Region* const region = find(process, number)) {
      used += std::popcount(region->used.all() & chunks.within(number));
    }
  }
  return used;
}

void Predictor::consider(const Fault& fault, size_t size, Side side) {
  const uint64_t count = kBlockChunks[size];
  const uint64_t chunk = fault.address / kChunkBytes;
  // A neighbour comes once the program is within half a block of it.
  const Side nearer = chunk % count >= count / 2 ? Side::kNext : Side::kPrevious;
  if (side != Side::kHere && (chunk < count || (size > 0 && side != nearer))) {
    return;
  }
  Chunks block{round_down(chunk, count), count};
  Chunks evidence = block;
  if (side == Side::kNext) {
    block.first += count;
    evidence.first = chunk + 1 - count;
  } else if (side == Side::kPrevious) {
    block.first -= count;
    evidence.first = chunk;
  }
  const size_t used = count_used(fault.process, evidence);
  // Level 0 is from three quarters up, since sampling misses some chunks.
  const size_t level = std::bit_width(count * 3 / 2 / used) - 1;
  if (level >= kEvidenceLevels || (used == 1 && size > 0 && side != Side::kHere)) {
    return;
  }
  Rule& rule = rules_[size][static_cast<size_t>(side) * kEvidenceLevels + level];
  const Rule::Standing standing = rule.standing();
  if (standing == Rule::Standing::kResting) {
    return;
  }
  for (uint64_t number = block.first_region(); number <= block.last_region(); ++number) {
    predict(fault, {.rule = &rule,
                    .is_fetched = standing == Rule::Standing::kFollowed,
                    .time = clock_,
                    .process = fault.process,
                    .region = number,
                    .chunks = block.within(number)});
  }
}

void Predictor::predict(const Fault& fault, Prediction prediction) {
  Region& region = find_or_add(fault.process, prediction.region);
  prediction.chunks &= ~region.considered.all();
  for (const Prediction* const earlier : region.predictions) {
    if (earlier->rule == prediction.rule && !prediction.is_fetched) {
      prediction.chunks &= ~earlier->chunks;
    }
  }
  if (prediction.chunks == 0) {
    return;
  }
  const uintptr_t start = prediction.region * kRegionBytes;
  const RegionPages swapped = memory_.swapped_pages(fault, start);
  uint32_t missing = 0;
  for (const unsigned chunk : SetBits(prediction.chunks)) {
    prediction.unseen[chunk] = swapped[chunk];
    prediction.pages += std::popcount(swapped[chunk]);
    missing |= swapped[chunk] != 0 ? bit(chunk) : 0;
  }
  region.considered.current |= prediction.chunks & ~(prediction.is_fetched ? 0 : missing);
  if (missing == 0) {
    return;
  }
  prediction.range = {start + std::countr_zero(missing) * kChunkBytes,
                      start + std::bit_width(missing) * kChunkBytes};
  prediction.rule->note_prediction(prediction.pages);
  region.predictions.push_back(&predictions_.emplace_back(prediction));
  if (prediction.is_fetched) {
    memory_.fetch(fault.process, prediction.range, fault.address);
    clock_ += prediction.pages;
  }
}

void Predictor::catch_up_with_clock() {
  while (!predictions_.empty() &&
         clock_ - predictions_.front().time > kEpochsToSettle * epoch_pages_) {
    settle(predictions_.front());
    predictions_.pop_front();
  }
  if (const uint64_t passed = clock_ - rules_told_at_; passed >= epoch_pages_ / kTicksPerEpoch) {
    rules_told_at_ = clock_;
    for (std::vector<Rule>& rules : rules_) {
      for (Rule& rule : rules) {
        rule.note_time(static_cast<double>(passed) / static_cast<double>(epoch_pages_));
      }
    }
  }
  if (clock_ - epoch_began_ >= epoch_pages_) {
    epoch_began_ = clock_;
    ++epoch_;
    std::erase_if(regions_, [&](const auto& entry) {
      return entry.second.predictions.empty() && epoch_ - entry.second.epoch > 1;
    });
  }
}

void Predictor::settle(const Prediction& prediction) {
  std::erase(find(prediction.process, prediction.region)->predictions, &prediction);
  if (prediction.is_fetched) {
    memory_.give_up({prediction.process, prediction.region * kRegionBytes, prediction.unseen,
                     prediction.used_chunks});
  }
  prediction.rule->note_end(prediction.used, minus_or_zero(prediction.pages, prediction.used));
}

}  // namespace spillway::policy
