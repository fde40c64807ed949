#include "donor/parked_reads.h"

namespace spillway {
namespace {

constexpr size_t kMaxStarted = 16;
constexpr size_t kMaxStartedWhenYielding = 1;

}  // namespace

ParkedReads::ParkedReads(Clock& clock) : timer_(clock.new_timer([this] { advance(); })) {}

void ParkedReads::read(const void* asker, Slab& slab, std::vector<Extent> extents, bool urgent,
                       Done done) {
  (urgent ? urgent_ : waiting_).push_back({asker, &slab, std::move(extents), std::move(done)});
  timer_->set_soon();
}

void ParkedReads::set_yielding(bool yielding) {
  if (std::exchange(yielding_, yielding) && !yielding) {
    timer_->set_soon();
  }
}

void ParkedReads::abandon(const void* asker) {
  for (std::list<Read>* list : {&urgent_, &waiting_}) {
    list->remove_if([asker](const Read& read) { return read.asker == asker; });
  }
}

void ParkedReads::forget(const Slab& slab) {
  for (std::list<Read>* list : {&urgent_, &waiting_, &started_}) {
    for (auto next = list->begin(); next != list->end();) {
      if (const auto read = next++; read->slab == &slab) {
        orphans_.splice(orphans_.end(), *list, read);
        timer_->set_soon();
      }
    }
  }
}

// Null if no read may start now.
std::list<ParkedReads::Read>* ParkedReads::next_queue() {
  const size_t most = yielding_ ? kMaxStartedWhenYielding : kMaxStarted;
  const bool may_start = !(urgent_.empty() && waiting_.empty()) && started_.size() < most;
  return may_start ? &turns_.next(urgent_, waiting_) : nullptr;
}

void ParkedReads::advance() {
  for (const Read& orphan : std::exchange(orphans_, {})) {
    orphan.done(Outcome::kNoSuchSlab, {});
  }
  while (std::list<Read>* const queue = next_queue()) {
    const auto read = queue->begin();
    started_.splice(started_.end(), *queue, read);
    read->slab->disk->read(read->extents, [this, read](const Result<Buffer>& data) {
      const Done done = std::move(read->done);
      started_.erase(read);
      timer_->set_soon();
      data ? done(Outcome::kOk, data->bytes()) : done(Outcome::kDiskError, {});
    });
  }
}

}  // namespace spillway
