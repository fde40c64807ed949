#pragma once

#include <set>

#include "protocol/messages.h"
#include "volume/state_file.h"

namespace spillway {

// Numbers a volume's slabs. A busy volume goes through all 32 bits in under a year, so it then
// starts again and passes over the ids that are still in use.
class SlabIds {
 public:
  // An id that no other slab gets while this lasts. It must not outlive the SlabIds.
  class Held {
   public:
    Held(SlabIds& owner, SlabId id) : owner_(&owner), id_(id) { owner.in_use_.insert(id); }
    Held(Held&& other) noexcept : owner_(std::exchange(other.owner_, nullptr)), id_(other.id_) {}
    ~Held() {
      if (owner_ != nullptr) {
        owner_->in_use_.erase(id_);
      }
    }

    SlabId get() const { return id_; }

   private:
    SlabIds* owner_;
    SlabId id_;
  };

  explicit SlabIds(CheckedNumber& last) : last_(last) {}

  Held take_next() {
    do {
      last_.set(last_.value() % UINT32_MAX + 1);
    } while (in_use_.contains(static_cast<SlabId>(last_.value())));
    return {*this, static_cast<SlabId>(last_.value())};
  }

 private:
  CheckedNumber& last_;
  std::set<SlabId> in_use_;
};

}  // namespace spillway
