#include "volume/unrecorded_slabs.h"

#include <spdlog/spdlog.h>

namespace spillway {
namespace {

constexpr const char* kSkippedIdsFile = "skipped-ids";
// A busy volume takes two weeks over these. Ids start again, so any further ahead are old ones.
constexpr uint32_t kLaterIds = 1U << 28;

bool is_later(SlabId slab, uint32_t last) {
  return static_cast<uint32_t>(slab) - last - 1 < kLaterIds;
}

}  // namespace

UnrecordedSlabs::UnrecordedSlabs(StateStore* store, CheckedNumber& last_id, std::string volume_name)
    : store_(store), last_id_(last_id), volume_name_(std::move(volume_name)) {
  if (store != nullptr) {
    if (const Result<StateFile> file = StateFile::open(*store, kSkippedIdsFile)) {
      skipped_after_ = decode<uint32_t>(file->fixed());
    }
  }
}

bool UnrecordedSlabs::may_release(SlabId slab) {
  const auto last = static_cast<uint32_t>(last_id_.value());
  if (!is_later(slab, last)) {
    return !skipped_after_ || !is_later(slab, *skipped_after_);
  }
  if (std::exchange(has_skipped_, true)) {
    return false;
  }
  spdlog::error(
      "{}: it has found slabs that are newer than its records, and keeps them until it ends. If "
      "this machine was restored from a snapshot, pages that have moved since cannot be read",
      volume_name_);
  skipped_after_ = last;
  if (store_ == nullptr || StateFile::write(*store_, kSkippedIdsFile, bytes_of(last))) {
    last_id_.set(last + kLaterIds);
  }
  return false;
}

}  // namespace spillway
