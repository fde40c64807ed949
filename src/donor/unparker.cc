#include "donor/unparker.h"

#include <algorithm>

#include "donor/ledger.h"

namespace spillway {
namespace {

// Each has one read with the disk. That leaves half of ParkedReads' places to programs that wait.
constexpr size_t kMaxUnparkings = 8;
constexpr Duration kUnparkingReview = 100ms;
constexpr Duration kUnparkingRetry = 10s;

// Beyond this, new memory and the slab are both zero.
uint64_t bytes_to_unpark(const Slab& slab) {
  return std::min(slab.size, round_up(std::max(slab.written_end, 1U), kPageSize));
}

}  // namespace

Unparker::Unparker(Ledger& ledger, Clock& clock)
    : ledger_(ledger), clock_(clock), review_timer_(clock.new_timer([this] { review(); })) {}

Outcome Unparker::start(Slab& slab) {
  if (slab.memory || std::ranges::any_of(jobs_, [&](auto& job) { return &job->slab == &slab; })) {
    return Outcome::kOk;
  }
  if (slab.size != ledger_.options().slab_size || slab.disk->is_retired() ||
      clock_.now() < slab.unreadable_until) {
    return Outcome::kDiskError;
  }
  if (jobs_.size() == kMaxUnparkings || ledger_.free_memory_for(slab.tenant) < slab.size) {
    return Outcome::kNoRoom;
  }
  auto memory = ledger_.env().memory.allocate(slab.size);
  if (!memory) {
    return Outcome::kNoRoom;
  }
  ledger_.note_unparking(slab);
  advance(jobs_.emplace_front(std::make_shared<Job>(Job{slab, *std::move(memory)})));
  review_timer_->set_no_later_than(clock_.now() + kUnparkingReview);
  return Outcome::kOk;
}

void Unparker::cancel(const Slab& slab) {
  const auto job = std::ranges::find(jobs_, &slab, [](const auto& one) { return &one->slab; });
  if (job != jobs_.end()) {
    ledger_.parked_reads().abandon(job->get());
    jobs_.erase(job);
  }
}

void Unparker::cancel_all() {
  while (!jobs_.empty()) {
    cancel(jobs_.front()->slab);
  }
}

uint64_t Unparker::bytes() const {
  return jobs_.size() * ledger_.options().slab_size;
}

bool Unparker::may_finish(const Job& job) const {
  return !job.slab.tenant.expired && ledger_.is_leasing() &&
         ledger_.stats().lent_bytes + bytes() <= ledger_.options().offer;
}

// A disk that hangs must not keep memory that is no longer on offer.
void Unparker::review() {
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    if (const Job& job = **next++; !may_finish(job)) {
      cancel(job.slab);
    }
  }
  if (!jobs_.empty()) {
    review_timer_->set(clock_.now() + kUnparkingReview);
  }
}

void Unparker::advance(const std::shared_ptr<Job>& job) {
  Slab& slab = job->slab;
  const uint64_t left = bytes_to_unpark(slab) - job->bytes_read;
  if (left == 0) {
    cancel(slab);
    return ledger_.return_to_memory(slab, std::move(job->memory));
  }
  const Extent next{job->bytes_read, static_cast<uint32_t>(std::min(left, kMaxPayloadSize))};
  ledger_.parked_reads().read(job.get(), slab, {next}, /*urgent=*/false,
                              [this, weak = std::weak_ptr(job)](Outcome outcome, Bytes data) {
                                if (const std::shared_ptr<Job> uncancelled = weak.lock()) {
                                  on_read(uncancelled, outcome, data);
                                }
                              });
}

void Unparker::on_read(const std::shared_ptr<Job>& job, Outcome outcome, Bytes data) {
  if (outcome != Outcome::kOk) {
    job->slab.unreadable_until = clock_.now() + kUnparkingRetry;
  }
  if (outcome != Outcome::kOk || !may_finish(*job)) {
    return cancel(job->slab);
  }
  std::ranges::copy(data, job->memory->bytes().subspan(job->bytes_read).begin());
  job->bytes_read += data.size();
  advance(job);
}

}  // namespace spillway
