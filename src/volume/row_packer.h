#pragma once

#include <vector>

#include "volume/page_ins.h"
#include "volume/page_outs.h"

namespace spillway {

// Makes room in coded stripes when no new stripe can be had. A coded row takes pages only once all
// its cells are free, so this moves the pages of partly filled rows together into whole ones.
//
// It starts in the one row that the Layout keeps from page-outs, and each of its moves frees at
// least as many rows as it takes.
class RowPacker final : private Completion {
 public:
  RowPacker(Context& context, Layout& layout, PageIns& page_ins, PageOuts& page_outs)
      : context_(context), layout_(layout), page_ins_(page_ins), page_outs_(page_outs) {}

  // Call it in each step in which page-outs wait for room that placement cannot find.
  void step();

 private:
  std::vector<PageNumber> find_loose_pages(size_t most);
  void complete(PageMask lost) override;

  Context& context_;
  Layout& layout_;
  PageIns& page_ins_;
  PageOuts& page_outs_;

  // Where the search goes on.
  uint32_t stripe_index_ = 0;
  uint32_t row_ = 0;
  Instant rest_until_{};

  // Of the move that is under way, if there is a buffer.
  Buffer data_;
  std::vector<PageOuts::Version> versions_;
  bool writing_ = false;
};

}  // namespace spillway
