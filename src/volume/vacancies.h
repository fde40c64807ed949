#pragma once

#include <optional>
#include <vector>

#include "volume/layout.h"
#include "volume/survey.h"

namespace spillway {

// Some members of one stripe, and a donor to take the place of each. They are sought when the pool
// has no room for a whole stripe, and leave this one able to lose any rack that it could before.
struct Vacancies {
  Stripe* stripe;
  MemberMask members;
  std::vector<Offer*> donors;  // In the order of the members.
};

class VacancySearch {
 public:
  // `max_bytes` is what the volume may still borrow. A slab that is no larger than the one that
  // it replaces may pass that.
  VacancySearch(const Context& context, const Layout& layout, const Survey& survey,
                uint64_t max_bytes)
      : context_(context), layout_(layout), survey_(survey), max_bytes_(max_bytes) {}

  // Members that are gone, or whose donors are away. Or else one that is reclaimed or spoilt, or
  // one of a stripe that depends on its rack or zone.
  std::optional<Vacancies> for_repair() const;
  // A member whose donor drains.
  std::optional<Vacancies> for_drain() const;
  // A copy on a full donor, which a coded stripe would need a slab of. See Recoding.
  std::optional<Vacancies> for_recoding() const;
  // A member that shares a rack, and a donor in one that the stripe lacks. The new slab is at most
  // `max_growth` larger than the old. Repairs and drains have first call on the room.
  std::optional<Vacancies> for_spreading(uint64_t max_growth) const;
  // For when no donor has a slab for a repair: two stripes whose pages fit in one, and of which the
  // source has a slab on a donor that the target could do with. Both are null if there are none.
  Layout::Merger for_merging() const;

 private:
  // Whether members may come to share a rack or a zone, as far as the stripe could lose that.
  enum class Crowding : uint8_t { kNone, kIfNeeded };

  // One member for which `test` holds, and a donor that cannot simply unpark it.
  std::optional<Vacancies> find_one(bool (*test)(const Member&)) const;
  std::optional<Vacancies> find_one_exposed() const;
  std::optional<Vacancies> match(Stripe& stripe, MemberMask members,
                                 const std::vector<Offer*>& offers, uint64_t max_bytes,
                                 Crowding crowding = Crowding::kNone) const;
  MemberMask members_to_spread(const Stripe& stripe) const;
  std::vector<Offer*> offers_to_spread(const Stripe& stripe, unsigned member) const;
  bool is_large_enough(const Offer& offer, const Stripe& stripe) const;
  MemberMask copies_on_full_donors(const Stripe& stripe) const;

  const Context& context_;
  const Layout& layout_;
  const Survey& survey_;
  uint64_t max_bytes_;
};

}  // namespace spillway
