#pragma once

#include "volume/layout.h"
#include "volume/plan.h"

namespace spillway {

// Keeps open a coded volume's way back from copies. Those take more room than the code, and can
// give it back only through a coded stripe, which needs a free slab on many donors at once.
//
// So copies leave each donor its last slab. A coded stripe that takes such slabs is first used to
// empty stripes of copies, until each of those donors has a slab free again.
//
// Copies may have a last slab on a pledge: a coded stripe on that donor whose repair fits in them,
// and so gives it a slab back.
class Recoding {
 public:
  explicit Recoding(Layout& layout) : layout_(layout) {}

  // Marks those that copies may not have. None, if the code has never been had, or if some pages
  // have lost their last spare.
  void keep_last_slabs(const std::vector<Offer*>& offers) const;
  // Call it for each plan that is carried out.
  void note(const Plan& plan);
  bool is_under_way() const;
  // How many donors that have no slab free would have one, were this stripe of copies emptied.
  static int gain_from(const Stripe& stripe);

 private:
  bool keeps_last_slabs() const;
  Stripe* find_pledge() const;

  Layout& layout_;
  bool has_had_code_ = false;
};

}  // namespace spillway
