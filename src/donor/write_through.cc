#include "donor/write_through.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway {
namespace {

// Under way at once: enough to keep a disk busy, and little for a repair or a read to wait behind.
constexpr size_t kMaxSavesUnderWay = 16;
constexpr ptrdiff_t kMaxSavesOfOneSlab = 2;
// Of DonorOptions::save_size, which bounds them all together.
constexpr uint64_t kLargestSaveDivisor = 4;

constexpr Duration kReviewStep = 20ms;
constexpr Duration kLongestStandstill = 5s;
// Any disk that is in use has a queue. Volumes that were sent away from each would keep moving, and
// end up with a connection for nearly every slab.
constexpr Duration kWaitWithoutStrain = 20ms;
constexpr Duration kWaitAtFullStrain = 200ms;

std::vector<Extent> in_order_and_joined(std::vector<Extent> extents) {
  std::ranges::sort(extents, {}, &Extent::offset);
  std::vector<Extent> joined;
  for (const Extent& next : extents) {
    if (joined.empty() || next.offset > joined.back().end()) {
      joined.push_back(next);
    } else {
      joined.back().size = std::max(joined.back().end(), next.end()) - joined.back().offset;
    }
  }
  return joined;
}

}  // namespace

WriteThrough::WriteThrough(Ledger& ledger, std::function<void()> on_fitness_changed)
    : ledger_(ledger),
      clock_(ledger.env().clock),
      on_fitness_changed_(std::move(on_fitness_changed)),
      probe_(ledger, [this] { set_fit(true); }),
      start_timer_(clock_.new_timer([this] { start_saves(); })),
      review_timer_(clock_.new_timer([this] { review(); })) {}

std::optional<Outcome> WriteThrough::submit(Writer& writer, Tenant& tenant, const Header& request,
                                            std::span<const Extent> extents) {
  if (const auto refusal = refusal_for(tenant.find(request.slab))) {
    return refusal;
  }
  const Instant now = clock_.now();
  waiting_.emplace(now + ((request.flags & kFlagRepair) != 0 ? 0s : kLongestYield),
                   Write{&writer, &tenant, request, {extents.begin(), extents.end()}, now});
  start_timer_->set_soon();
  review_timer_->set_no_later_than(now + kReviewStep);
  return std::nullopt;
}

void WriteThrough::abandon(const Writer& writer) {
  std::erase_if(waiting_, [&](const auto& entry) { return entry.second.writer == &writer; });
  for (Save& save : saves_) {
    std::erase_if(save.writes, [&](const Write& write) { return write.writer == &writer; });
  }
}

bool WriteThrough::holds_write_to(const Slab& slab) const {
  return std::ranges::count(saves_, &slab, &Save::slab) > 0 ||
         std::ranges::any_of(waiting_, [&](const auto& entry) {
           return entry.second.tenant == &slab.tenant && entry.second.request.slab == slab.id;
         });
}

uint64_t WriteThrough::strain() const {
  if (ledger_.options().disk_is_shared || longest_wait_ < kWaitWithoutStrain) {
    return 0;
  }
  return std::min<uint64_t>(kFullStrain, kFullStrain * longest_wait_ / kWaitAtFullStrain);
}

void WriteThrough::add_to(DonorStats& stats) const {
  stats.saved_bytes = saved_bytes_;
  stats.disk_unfit = ledger_.disk_is_fit() ? 0 : 1;
}

void WriteThrough::start_saves() {
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    uint64_t bytes = 0;
    for (const Save& save : saves_) {
      bytes += save.bytes;
    }
    if (saves_.size() >= kMaxSavesUnderWay || bytes >= ledger_.options().save_size) {
      return;
    }
    Slab* const slab = next->second.tenant->find(next->second.request.slab);
    if (refusal_for(slab) || std::ranges::count(saves_, slab, &Save::slab) >= kMaxSavesOfOneSlab) {
      ++next;
      continue;
    }
    const Instant place = next->first;
    start_save(*slab);
    next = waiting_.lower_bound(place);
  }
}

void WriteThrough::start_save(Slab& slab) {
  const auto save = saves_.insert(saves_.end(), {&slab, slab.while_in_memory});
  const uint64_t most = ledger_.options().save_size / kLargestSaveDivisor;
  std::vector<Extent> extents;
  for (auto next = waiting_.begin(); next != waiting_.end() && save->bytes <= most;) {
    Write& write = next->second;
    if (write.tenant != &slab.tenant || write.request.slab != slab.id) {
      ++next;
      continue;
    }
    extents.insert(extents.end(), write.extents.begin(), write.extents.end());
    save->bytes += write.request.payload_size;
    save->writes.push_back(std::move(write));
    next = waiting_.erase(next);
  }
  extents = in_order_and_joined(std::move(extents));
  slab.written_end = std::max(slab.written_end, extents.back().end());
  ledger_.stamper().note_change(slab, ledger_.saver().blocks_of(extents));
  ledger_.stamper().note_save(slab);
  slab.disk->save(extents, slab.memory->bytes(),
                  [this, save](const Status& saved) { end_save(save, saved); });
}

void WriteThrough::end_save(std::list<Save>::iterator save, const Status& saved) {
  const Save ended = std::move(*save);
  saves_.erase(save);
  stuck_for_ = {};
  if (saved) {
    saved_bytes_ += ended.bytes;
  } else if (ledger_.disk_is_fit()) {
    spdlog::error(
        "the disk refuses writes ({}). Taking no more pages and asking the borrowers to leave "
        "until it is mended",
        saved.error().message);
    set_fit(false);
  }
  for (const Write& write : ended.writes) {
    write.writer->answer_held_write(
        write.request,
        saved ? Outcome::kOk
              : refusal_for(write.tenant->find(write.request.slab)).value_or(Outcome::kDiskError));
  }
  start_saves();
}

void WriteThrough::review() {
  const Instant now = clock_.now();
  judge_disk(now);
  longest_wait_ = {};
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    next = review(next->second, now) ? waiting_.erase(next) : std::next(next);
  }
  for (Save& save : saves_) {
    for (auto next = save.writes.begin(); next != save.writes.end();) {
      next = review(*next, now) ? save.writes.erase(next) : std::next(next);
    }
  }
  saves_.remove_if([](const Save& save) { return save.while_in_memory.expired(); });
  start_saves();
  if (!saves_.empty()) {
    review_timer_->set_no_later_than(now + kReviewStep);
  } else if (!ledger_.disk_is_fit()) {
    probe_.try_disk();
    review_timer_->set_no_later_than(now + DiskProbe::kInterval);
  }
}

// A longer gap between reviews is this process standing still, which says nothing of the disk.
void WriteThrough::judge_disk(Instant now) {
  const Duration passed = std::min(now - std::exchange(reviewed_at_, now), kReviewStep);
  stuck_for_ += saves_.empty() ? 0s : passed;
  if (stuck_for_ >= kLongestStandstill && ledger_.disk_is_fit()) {
    spdlog::error(
        "the disk has become too slow: it has ended no write for {} s. Taking no more pages and "
        "asking the borrowers to leave until it is mended",
        kLongestStandstill / 1s);
    set_fit(false);
  } else if (ledger_.options().has_disk && ledger_.disk_is_failing() && ledger_.disk_is_fit()) {
    set_fit(false);  // It has refused the Saver, and the ledger has logged that.
  }
}

void WriteThrough::set_fit(bool fit) {
  stuck_for_ = {};
  ledger_.set_disk_fit(fit);
  on_fitness_changed_();
  wake();
}

bool WriteThrough::review(Write& write, Instant now) {
  Slab* const slab = write.tenant->find(write.request.slab);
  if (const auto refusal = refusal_for(slab)) {
    write.writer->answer_held_write(write.request, *refusal);
    return true;
  }
  longest_wait_ = std::max(longest_wait_, now - write.arrived_at);
  if (now >= write.arrived_at + kWaitAtFullStrain && !std::exchange(write.is_late, true)) {
    ++ledger_.stats().delayed_writes;
    if (!ledger_.options().disk_is_shared && (write.request.flags & kFlagRepair) == 0) {
      write.writer->tell_of_slow_disk(*slab);
    }
  }
  return false;
}

// A volume is given notice before it is refused, or it would take the slab for damaged.
std::optional<Outcome> WriteThrough::refusal_for(Slab* slab) {
  if (slab == nullptr) {
    return Outcome::kNoSuchSlab;
  }
  if (slab->is_writable() && slab->disk && ledger_.disk_is_fit()) {
    return std::nullopt;
  }
  if (slab->standing == Standing::kLent) {
    ledger_.set_standing(*slab, Standing::kLeaving);
  }
  return Outcome::kReadOnly;
}

}  // namespace spillway
