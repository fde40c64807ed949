#pragma once

#include <functional>
#include <variant>
#include <vector>

#include "container/memory/userfaultfd.h"
#include "pager/spaces/page_map.h"

namespace spillway::pager {

// Works out the result of changes to a layout that were all under way at once, each in a thread of
// its own, and whose events may have come in any order. Any number of forks may have been under way
// too. It makes no system call.
//
// No call has returned, so none can have been made to act on what another has put in place. For the
// process itself, then, everything leaves before anything arrives. A child has some of the changes
// and not others, and its own layout nearly always tells which.
class LayoutRace {
 public:
  using Remapped = Userfaultfd::Remapped;
  using Removed = Userfaultfd::Removed;
  using Unmapped = Userfaultfd::Unmapped;
  using Change = std::variant<Remapped, Removed, Unmapped>;
  // Whether a page lies in a registered mapping.
  using Layout = std::function<bool(uintptr_t page)>;

  // `first_move`, if any, is an mremap whose event was read before its thread could be stopped, and
  // before any fork began.
  LayoutRace(std::optional<Remapped> first_move, std::span<const Change> others,
             Layout final_layout);

  // Both take the map as it was before all the changes.
  void apply_to(PageMap& map) const;
  // A page is lost to the child, and never wrong, where its layout does not tell or is not given.
  void apply_for_child(PageMap& map, const Layout& child) const;

 private:
  enum class Answer : uint8_t { kNo, kYes, kUnknown };

  void place_first_move(const Remapped& first_move);
  void lose_ambiguous(PageMap& map) const;
  bool keeps_source(const Remapped& move) const;
  bool is_arrival_at(uintptr_t page) const;
  Answer happened(const Remapped& move, const Layout& child, size_t depth) const;
  Answer has_left(uintptr_t page, const Layout& child, size_t depth) const;

  const Layout final_layout_;
  std::optional<Remapped> earlier_move_;  // The first move, if it came before all the others.
  bool first_move_precedes_forks_ = false;
  std::vector<Remapped> moves_;
  std::vector<Range> unmapped_;
  std::vector<Range> removed_;
  std::vector<Range> ambiguous_;  // Changed both before the first move and after it.
};

}  // namespace spillway::pager
