#pragma once

#include "volume/donor_links.h"
#include "volume/layout.h"

namespace spillway {

// Gives a volume the donors, stripes and pages that an earlier process has left, if any. What that
// process had in flight is not among them: it went to cells that are free, and the first call to
// each donor fences it.
class Revival {
 public:
  // The stripes are back before any donor is heard, whose welcome would release unknown slabs.
  Revival(Context& context, DonorLinks& links, Layout& layout);

  // Hands the members on local disk their slabs, once the disk has found them. A disk that is slow
  // or hung so holds up only the pages that need it.
  void step();

 private:
  Context& context_;
  Layout& layout_;
};

}  // namespace spillway
