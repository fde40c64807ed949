#pragma once

#include <functional>

#include "env/disk.h"
#include "env/network.h"
#include "protocol/messages.h"
#include "volume/page_store.h"

namespace spillway {

class DonorLink;

// How well a slab's holder answers, from best to worst.
enum class Reach : uint8_t {
  kGood,
  kSlow,     // A read is late. Other copies are read first.
  kStalled,  // A write is late, or the connection is being remade. Nothing new is written.
  kSilent,   // For so long that its pages are protected anew.
  kRefused,  // It has died, or a firewall is in the way.
};

// Where a donor's disk holds writes up, those that restore protection go first.
enum class Precedence : uint8_t { kOrdinary, kRepair };

// Whether a read must tell bytes that changed on their way from those that its holder has spoilt.
// That takes a tag, and so another pass over them at both ends.
enum class Tagging : uint8_t { kTagged, kUntagged };

// What a donor has been told of a slab that it has recalled.
enum class RecallAnswer : uint8_t { kNone, kSpare, kLastCopy };

// One slab of a stripe, on a donor or on local disk. Destroying it frees the slab.
//
// Requests take effect in order, even those that end unanswered. So a cell can be reused at once:
// no earlier write can land on top of a later one.
class Member {
 public:
  // Called once, later. The payload is a read's bytes, valid during the call. It may outlive the
  // member, and the volume's destruction silences it.
  using Done = std::function<void(Outcome, Bytes payload)>;

  virtual ~Member() = default;

  // Allowed only while can_ask().
  virtual void read(std::span<const Extent> extents, Urgency urgency, Tagging tagging,
                    Done done) = 0;
  virtual void write(std::span<const Extent> extents, std::span<const iovec> data,
                     Handover handover, Precedence precedence, Done done) = 0;
  virtual bool can_ask() const = 0;

  virtual Reach reach() const = 0;
  virtual SlabId slab() const = 0;
  virtual uint64_t size() const = 0;
  // Null for local disk.
  virtual DonorLink* link() const = 0;

  // Whether its donor's last word was that it does not have it, and there is no newer to wait for.
  bool is_lost() const {
    return standing == Standing::kGone || (was_missing && reach() >= Reach::kSilent);
  }
  // Whether nothing may be staked on it. Only its standing is final: a refusal may yet end.
  bool is_gone() const { return is_lost() || reach() == Reach::kRefused; }
  // Whether its stripe is less protected than it was made to be.
  bool is_impaired() const {
    return damaged || standing >= Standing::kRecalled || reach() >= Reach::kSilent;
  }

  Standing standing = Standing::kLent;
  bool damaged = false;    // It has returned a bad page or failed a request, or is torn.
  bool is_sealed = false;  // Its donor has ended all writes to it, for good.
  // It has been torn, or may have been, so a bad page there is not its holder's fault.
  bool may_be_stale = false;
  // An earlier process heard that it was gone, and its donor has yet to speak to this one.
  // Or it is displaced, by a host that has its donor's name but another key.
  bool was_missing = false;
  // Another host than the one that lent it answers at that address, so it is out of reach.
  bool is_displaced = false;

  Instant standing_since{};
  RecallAnswer answer = RecallAnswer::kNone;
};

}  // namespace spillway
