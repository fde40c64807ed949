#include "agent/offer_keeper.h"

#include <spdlog/spdlog.h>

namespace spillway {
namespace {

// A headroom of 12 GiB then covers a job that grows by 8 GiB a second through a slow reclaim.
constexpr Duration kCheckInterval = 200ms;
constexpr uint64_t kRoomToGrowDivisor = 8;

}  // namespace

OfferKeeper::OfferKeeper(Clock& clock, Donor& donor, LocalLoans& loans,
                         const Governor::Settings& settings, Path cgroup)
    : clock_(clock),
      donor_(donor),
      loans_(loans),
      governor_(settings),
      cgroup_(std::move(cgroup)),
      allowed_(donor.stats().offer_bytes),
      check_(clock.new_timer([this] { check_memory(); })) {
  if (ceiling_ < allowed_) {
    spdlog::warn("lending at most {}, to stay within the memory limit of this agent's cgroup",
                 format_size(ceiling_));
  }
  if (const uint64_t excess = minus_or_zero(donor.stats().lent_bytes, std::min(allowed_, ceiling_));
      excess != 0) {
    spdlog::info("the last agent has lent {} more than this one may", format_size(excess));
    start_reclaim(excess, [](const ReclaimReport&) {});
  }
  check_memory();
}

void OfferKeeper::lend(uint64_t bytes) {
  allowed_ = bytes;
  draining_ &= bytes == 0;
  if (bytes != 0) {
    loans_.resume();
  }
  donor_.set_offer(due_offer());
}

void OfferKeeper::set_suspended(bool suspended) {
  suspended_ = suspended;
  suspended ? donor_.drain() : update_offer();
}

// The donor and the local loans give back in proportion to what they hold, and at the same time.
void OfferKeeper::reclaim(uint64_t bytes, Reclaimed done) {
  const uint64_t local = loans_.stats().used_bytes;
  const uint64_t all = local + donor_.stats().lent_bytes;
  const auto from_loans =
      bytes >= all ? local : static_cast<uint64_t>(static_cast<__uint128_t>(bytes) * local / all);
  struct Progress {
    Reclaimed done;
    Instant start;
    std::optional<ReclaimReport> donor;
    std::optional<Result<uint64_t>> loans;
  };
  const auto progress = std::make_shared<Progress>(Progress{std::move(done), clock_.now()});
  const auto finish_if_both_have = [this, progress] {
    if (!progress->donor || !progress->loans) {
      return;
    }
    if (!*progress->loans) {
      return progress->done(progress->loans->error());
    }
    ReclaimReport report = *progress->donor;
    report.freed_bytes += **progress->loans;
    report.took = clock_.now() - progress->start;
    progress->done(report);
  };
  loans_.reclaim(from_loans, [=](const Result<uint64_t>& freed) {
    progress->loans = freed;
    finish_if_both_have();
  });
  start_reclaim(bytes - from_loans, [=, this](const ReclaimReport& report) {
    allowed_ = std::min(allowed_, donor_.stats().offer_bytes);
    progress->donor = report;
    finish_if_both_have();
  });
}

void OfferKeeper::drain() {
  allowed_ = 0;
  draining_ = true;
  donor_.drain();
}

void OfferKeeper::check_memory() {
  check_->set(clock_.now() + kCheckInterval);
  loans_.note_donor(donor_.stats().unsaved_bytes, reclaims_running_ != 0);
  loans_.check_disk_room();
  if (reclaims_running_ != 0) {
    return;  // The readings are in flux, and the donor is keeping its offer down.
  }
  const uint64_t untouched = donor_.untouched_bytes();
  const Result<MemoryReading> memory = read_memory(cgroup_);
  if (const bool was_blind = std::exchange(blind_, !memory); blind_) {
    if (!was_blind) {
      spdlog::error("{}; lending no more until that is mended", memory.error().message);
    }
    return share_affordable(0);
  }
  const uint64_t lent = donor_.stats().lent_bytes;
  const uint64_t local = loans_.stats().used_bytes;
  const Governor::Verdict verdict =
      governor_.assess(clock_.now(), *memory, lent + local, untouched);
  const uint64_t offered_locally = loans_.stats().offer_bytes;
  share_affordable(verdict.affordable);
  if (const uint64_t left = loans_.stats().offer_bytes;
      verdict.shortage != Governor::Shortage::kNone && left < local && offered_locally >= local) {
    spdlog::warn("with {} available, calling {} of local loans", format_size(memory->available),
                 format_size(local - left));
  }
  // What a late reclaim still waits for is not asked for twice.
  const uint64_t staying = lent - donor_.stats().overdue_bytes;
  if (verdict.shortage != Governor::Shortage::kNone && affordable_ < staying) {
    spdlog::warn("{} with {} available: reclaiming {}",
                 verdict.shortage == Governor::Shortage::kPressure ? "under memory pressure"
                                                                   : "short of memory",
                 format_size(memory->available), format_size(staying - affordable_));
    start_reclaim(staying - affordable_, [](const ReclaimReport&) {});
  } else if (affordable_ < std::min(staying, verdict.affordable)) {
    spdlog::info("making room for this host's own containers");
    start_reclaim(std::min(staying, verdict.affordable) - affordable_, [](const ReclaimReport&) {});
  }
}

// Nobody knows what remote borrowers will want, so the donor always claims a little more than it
// has lent. As that is taken up, its claim grows, up to its half.
void OfferKeeper::share_affordable(uint64_t bytes) {
  const uint64_t donors_claim =
      std::min(allowed_, donor_.stats().lent_bytes + bytes / kRoomToGrowDivisor);
  loans_.set_affordable(std::max(bytes / 2, minus_or_zero(bytes, donors_claim)));
  const LocalLoanStats local = loans_.stats();
  affordable_ =
      minus_or_zero(bytes, std::min(local.lent_bytes, local.offer_bytes + local.overdue_bytes));
  update_offer();
}

void OfferKeeper::start_reclaim(uint64_t bytes, std::function<void(const ReclaimReport&)> done) {
  if (reclaims_running_++ == 0) {
    guard_.set_urgent(true);
    favour_.emplace();
  }
  loans_.note_donor(donor_.stats().unsaved_bytes, true);
  donor_.reclaim(bytes, [this, done = std::move(done)](const ReclaimReport& report) {
    if (--reclaims_running_ == 0) {
      favour_.reset();
      guard_.set_urgent(false);
    }
    spdlog::info("reclaimed {} in {} ms; {} of it is parked on disk, and borrowers repair the rest",
                 format_size(report.freed_bytes), report.took / 1ms,
                 format_size(report.parked_bytes));
    done(report);
  });
}

void OfferKeeper::update_offer() {
  if (const uint64_t offer = due_offer(); offer != donor_.stats().offer_bytes) {
    donor_.set_offer(offer);
  }
}

}  // namespace spillway
