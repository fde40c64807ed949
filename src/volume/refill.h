#pragma once

#include <memory>
#include <optional>

#include "protocol/peer_messages.h"
#include "volume/donor_link.h"
#include "volume/layout.h"

namespace spillway {

// Gives one seat of a stripe of copies a new slab, which its donor, the heir, pulls from another
// member, the source. No page changes its cell or its seal.
//
// The stripe takes no writes meanwhile. A third member, the witness, vouches for the copy, and the
// volume checks the seal of each live page for which it has not, and of a sample of the others.
// Only then does the stripe's record name the heir. Until then the new slab is nobody's, so the
// next process would release it.
class Refill : public std::enable_shared_from_this<Refill> {
 public:
  enum class Stage : uint8_t {
    kPreparing,  // The heir lends a slab, and the source and the witness are told of it.
    kCopying,
    kConfirming,  // They say whether they have restarted or lost the slab since.
    kChecking,
    kDone,
    kRefused,  // Another heir might do.
    kFailed,
  };

  // What all the refills of a volume share.
  struct Shared {
    size_t unwitnessed = 0;      // That are being copied or checked.
    size_t reads_in_flight = 0;  // Of doubtful pages.
    Instant next_turn_at{};
    bool has_news = false;  // One that was waiting for its donors has heard from them.
  };

  // The members that could be its source or witness now.
  static MemberMask sources_of(const Stripe& stripe, uint64_t slab_size);

  // The stripe must have a source, and the heir must be up, recorded and able to fetch.
  Refill(Context& context, Layout& layout, Sealer& sealer, Shared& shared, Stripe& stripe,
         unsigned seat, std::shared_ptr<DonorLink> heir);

  // Destroying it once it has ended releases the slab that the stripe does without.
  void step();
  // Whether it waits for a copy, or for its turn to read. Then so do those that began later.
  bool is_queued() const { return stage_ < Stage::kConfirming || is_out_of_turn_; }

  Stage stage() const { return stage_; }
  bool has_ended() const { return stage_ >= Stage::kDone; }
  // Null once it has been freed.
  Stripe* stripe() const { return layout_.find(key_); }

 private:
  Charter make_charter(const Stripe& stripe) const;
  void prepare(const Stripe& stripe);
  bool take_turn(const Stripe& stripe);
  bool spend(uint64_t bytes);
  void order();
  void wait_for_donors(const Stripe& stripe);
  bool has_witness() const { return sources_.size() > 1; }
  void confirm(const Stripe& stripe);
  void check(Stripe& stripe);
  bool read_doubtful_rows(const Stripe& stripe);
  void take_rows(std::span<const uint32_t> rows, Bytes payload);
  void enter(Stage stage);
  void give_up() { enter(Stage::kFailed); }

  Context& context_;
  Layout& layout_;
  Sealer& sealer_;
  Shared& shared_;
  const StripeKey key_;
  const unsigned seat_;
  const Instant began_;
  const Duration patience_;
  std::unique_ptr<Member> heir_;
  std::vector<unsigned> sources_;  // The source, and then the witness if there is one.
  Charter charter_;

  Stage stage_ = Stage::kPreparing;
  bool is_started_ = false;
  bool is_out_of_turn_ = false;
  size_t unanswered_ = 0;  // Of this stage's requests.
  Instant waiting_since_;
  Instant copied_at_{};
  Doubts doubts_ = Doubts::everything();
  Doubts disputed_;            // Those that the heir reported, though it was given a witness.
  uint32_t next_row_ = 0;      // To be checked.
  uint32_t sampled_from_ = 0;  // The next live row from here on is checked, doubtful or not.
};

}  // namespace spillway
