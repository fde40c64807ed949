#include "donor/custody.h"

#include "base/bits.h"

namespace spillway {
namespace {

std::optional<Charter::Terms> terms_of(const Slab& slab) {
  const Bytes charter = slab.header.charter;
  return decode<Charter::Terms>(charter.first(std::min(charter.size(), sizeof(Charter::Terms))));
}

Bytes hosts_of(const Slab& slab) {
  const Bytes charter = slab.header.charter;
  return charter.first(charter.size() - sizeof(Signature)).subspan(sizeof(Charter::Terms));
}

// Holders pass each other places in the list, and a volume must look wherever a copy may be.
bool extends(const Charter& later, const Charter& earlier) {
  return later.is_for_same_stripe(earlier) && later.terms.custody == earlier.terms.custody &&
         std::ranges::mismatch(earlier.hosts, later.hosts).in1 == earlier.hosts.end();
}

HostMask first_holders_of(const Charter& charter) {
  HostMask first = 0;
  for (const CharterHost& host : charter.hosts) {
    first |= bit(std::ranges::find(charter.hosts, host.seat, &CharterHost::seat) -
                 charter.hosts.begin());
  }
  return first;
}

}  // namespace

std::optional<Charter> charter_of(const Slab& slab) {
  return Charter::from(slab.header.charter);
}

CharterHost host_of(const Slab& slab, HostIndex host) {
  const Bytes hosts = hosts_of(slab);
  CHECK(host < hosts.size() / sizeof(CharterHost));
  return decode<CharterHost>(hosts.subspan(host * sizeof(CharterHost), sizeof(CharterHost)))
      .value();
}

CopyNotes notes_of(const Slab& slab) {
  return decode<CopyNotes>(slab.header.notes).value_or(CopyNotes{});
}

bool is_in_holders_custody(const Slab& slab) {
  const auto terms = terms_of(slab);
  return terms && terms->custody == Custody::kHolders;
}

uint16_t traits_of(const Slab& slab) {
  const SlabState state = slab.header.state;
  const bool is_sealed = state != SlabState::kOpen && is_in_holders_custody(slab);
  return (is_sealed ? kTraitSealed : 0) | (state == SlabState::kFilling ? kTraitFilling : 0) |
         (is_trusted(slab) ? 0 : kTraitDoubtful) |
         (slab.header.charter.empty() ? 0 : kTraitChartered);
}

void tell_owner(const Slab& slab) {
  if (slab.tenant.owner != nullptr) {
    slab.tenant.owner->notify({slab.id, slab.standing});
  }
}

bool is_sound(const Slab& slab) {
  return slab.header.state != SlabState::kFilling && slab.header.state != SlabState::kBad &&
         slab.standing != Standing::kTorn;
}

bool is_trusted(const Slab& slab) {
  return slab.header.voucher == PublicKey{};
}

PeerClaim claim_to(const Charter& charter, HostIndex own, HostIndex other) {
  return {charter.hosts[other].token, charter.volume(), charter.terms.stripe, charter.hosts[own]};
}

Slab* find_claimed(Ledger& ledger, SlabId id, const PeerClaim& claim) {
  const auto tenant = ledger.tenants().find(claim.token);
  Slab* const slab = tenant == ledger.tenants().end() ? nullptr : tenant->second.find(id);
  const std::optional<Charter> charter = slab == nullptr ? std::nullopt : charter_of(*slab);
  const bool fits = charter && charter->terms.stripe == claim.stripe &&
                    charter->volume() == claim.volume && charter->names(claim.sender) &&
                    claim.sender.token != claim.token;
  return fits ? slab : nullptr;
}

Result<Outcome> take_charter(Ledger& ledger, Slab& slab, const Charter& charter) {
  const HostIndex own = charter.find(slab.tenant.token, slab.id);
  const bool gives_custody = charter.terms.custody == Custody::kHolders;
  if ((own == kNoHost && (gives_custody || !charter.hosts.empty())) ||
      charter.volume() != slab.tenant.key) {
    return failure("it sent a charter that does not name its slab, or has another key");
  }
  if (gives_custody && !ledger.options().accepts_holders_custody) {
    return Outcome::kReadOnly;
  }
  const bool is_handover = gives_custody && !is_in_holders_custody(slab);
  const bool has_lost_its_header = slab.header.clock == kLostClock;
  if (is_in_holders_custody(slab) && !extends(charter, *charter_of(slab))) {
    return Outcome::kReadOnly;
  }
  // An heir's slab must be fetched. While still blank it would pass for a copy.
  if (is_handover && (slab.header.state == SlabState::kFilling ||
                      ((first_holders_of(charter) & bit(own)) == 0 && !has_lost_its_header))) {
    return Outcome::kReadOnly;
  }
  ledger.change_header(slab, [&](SlabHeader& header) {
    header.charter = charter.to_bytes();
    if (is_handover) {
      header.notes = concatenate({bytes_of(
          CopyNotes{.holders = static_cast<HostMask>(first_holders_of(charter) & ~bit(own))})});
      // It may have been sealed, and may lack writes.
      header.state = has_lost_its_header ? SlabState::kBad : header.state;
    }
  });
  return Outcome::kOk;
}

void take_mark(Ledger& ledger, Slab& slab, Mark mark) {
  CopyNotes notes = notes_of(slab);
  notes.doubts = {};
  ledger.change_header(slab, [&](SlabHeader& header) {
    if (mark == Mark::kBad) {
      header.state = SlabState::kBad;
      return;
    }
    header.voucher = {};
    header.notes = concatenate({bytes_of(notes)});
    if (header.state == SlabState::kBad) {
      header.state = is_in_holders_custody(slab) ? SlabState::kSealed : SlabState::kOpen;
    }
  });
}

void seal(Ledger& ledger, Slab& slab) {
  if (slab.header.state == SlabState::kOpen && is_in_holders_custody(slab)) {
    ledger.change_header(slab, [](SlabHeader& header) { header.state = SlabState::kSealed; });
    tell_owner(slab);
  }
}

void note_holders(Ledger& ledger, Slab& slab, HostMask added, HostMask removed) {
  CopyNotes notes = notes_of(slab);
  const HostMask holders =
      (notes.holders | added) & ~removed & low_bits(hosts_of(slab).size() / sizeof(CharterHost));
  if (std::exchange(notes.holders, holders) != holders) {
    ledger.change_header(
        slab, [&](SlabHeader& header) { header.notes = concatenate({bytes_of(notes)}); });
  }
}

void note_holder(Ledger& ledger, Slab& slab, const CharterHost& holder) {
  note_holders(ledger, slab, bit(charter_of(slab)->find(holder.token, holder.slab)), 0);
}

void disown_forgeries(Ledger& ledger, Tenant& tenant, const PublicKey& key) {
  if (tenant.key == key) {
    return;
  }
  for (auto next = tenant.slabs.begin(); next != tenant.slabs.end();) {
    if (Slab& slab = next++->second;
        notes_of(slab).is_fetched != 0 && is_in_holders_custody(slab)) {
      ledger.release(slab);
    }
  }
  if (tenant.slabs.empty()) {
    tenant.key = {};
    tenant.name.clear();
  }
}

}  // namespace spillway
