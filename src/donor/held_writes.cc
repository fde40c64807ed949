#include "donor/held_writes.h"

namespace spillway {
namespace {

// A shorter wait is only a burst that the disk is about to catch up with.
constexpr Duration kTellingWait = 20ms;

}  // namespace

std::optional<Outcome> HeldWrites::submit(Writer& writer, Tenant& tenant, const Header& request,
                                          std::span<const Extent> extents) {
  const bool is_repair = (request.flags & kFlagRepair) != 0;
  const Instant now = ledger_.env().clock.now();
  const Instant urgent_at = now + (is_repair ? 0s : kLongestYield);
  const bool is_first = queue_.empty() || urgent_at < queue_.begin()->first;
  write_behind_.note_write_arrived();
  const auto outcome = decide(tenant.find(request.slab), extents, is_first && has_room(urgent_at));
  if (!outcome) {
    ++ledger_.stats().delayed_writes;
    const Instant tell_at = is_repair ? Instant::max() : now + kTellingWait;
    queue_.emplace(urgent_at,
                   Write{&writer, &tenant, request, {extents.begin(), extents.end()}, tell_at});
  }
  return outcome;
}

void HeldWrites::on_budget_changed() {
  for (auto next = queue_.begin(); next != queue_.end();) {
    auto& [urgent_at, write] = *next;
    Slab* const slab = write.tenant->find(write.request.slab);
    if (const auto outcome = decide(slab, write.extents, has_room(urgent_at))) {
      write.writer->answer_held_write(write.request, *outcome);
      next = queue_.erase(next);
      write_behind_.look_soon();
    } else {
      if (ledger_.env().clock.now() >= write.tell_at && write_behind_.is_disk_to_blame()) {
        write.tell_at = Instant::max();
        write.writer->tell_of_slow_disk(*slab);
      }
      ++next;
    }
  }
}

void HeldWrites::abandon(const Writer& writer) {
  std::erase_if(queue_, [&](const auto& entry) { return entry.second.writer == &writer; });
}

bool HeldWrites::holds_write_to(const Slab& slab) const {
  return std::ranges::any_of(queue_, [&](const auto& entry) {
    return entry.second.tenant == &slab.tenant && entry.second.request.slab == slab.id;
  });
}

std::optional<Outcome> HeldWrites::decide(Slab* slab, std::span<const Extent> extents,
                                          bool has_turn) {
  if (slab == nullptr) {
    return Outcome::kNoSuchSlab;
  }
  // A recalled slab would be gone before the disk had caught up.
  if (!slab->is_writable() || (!has_turn && slab->standing == Standing::kRecalled)) {
    return Outcome::kReadOnly;
  }
  if (!has_turn) {
    return std::nullopt;
  }
  ledger_.saver().note_write(*slab, extents);
  return Outcome::kOk;
}

bool HeldWrites::has_room(Instant urgent_at) const {
  return ledger_.env().clock.now() >= urgent_at ? write_behind_.may_acknowledge()
                                                : write_behind_.has_room_for_all();
}

}  // namespace spillway
