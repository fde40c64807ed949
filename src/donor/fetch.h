#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "donor/peer_links.h"
#include "donor/write_policy.h"
#include "protocol/peer_messages.h"

namespace spillway {

// One copy on its way to this donor. It pulls each piece from the source, compares it with the
// witness's checksum, and has it saved as a write would be. The slab counts for nothing until all
// of that is done. It must be owned by a shared_ptr, and may outlive its slab.
//
// A tag is a third of the source's work, and the witness's checksum shows as much. So a piece has
// one only if there is no witness, or when it is pulled again because the witness differs.
class Fetch final : public std::enable_shared_from_this<Fetch>, private WritePolicy::Writer {
 public:
  // The outcome is kNoSuchSlab if the source is at fault, and kNoRoom if this donor is.
  using Done = std::function<void(Outcome, const Doubts&)>;

  // `on_end` is called when has_ended() turns true, and must not call back.
  Fetch(Ledger& ledger, WritePolicy& writes, PeerLinks& links, Slab& slab, Charter charter,
        const FetchOrder& order, std::function<void()> on_end);
  ~Fetch();

  // Null once it has been released.
  Slab* slab() const { return while_in_memory_.expired() ? nullptr : &slab_; }
  Need need() const { return order_.need; }
  // False if it was as great already.
  bool raise_need(Need need) {
    return std::exchange(order_.need, std::min(order_.need, need)) > need;
  }
  const Address& source() const { return charter_.hosts[order_.source].address; }
  void add_listener(Done done);

  // It does nothing the second time.
  void start();
  // Whether the source has sent anything since the last call.
  bool take_progress() { return std::exchange(has_progressed_, false); }
  // Call it at short intervals.
  void review(Duration elapsed, bool is_source_sending);
  // It does nothing if it has ended already.
  void fail(Outcome outcome);

  bool has_ended() const { return outcome_.has_value(); }
  bool is_source_unreachable() const { return is_source_unreachable_; }
  // Once it has ended: makes the slab a copy or releases it, and tells the listeners.
  void finish();

 private:
  // What has come of a piece, until both have.
  struct Comparison {
    Extent extent;
    std::optional<PayloadTagger::Tag> own;
    std::optional<PayloadTagger::Tag> witnessed;
    bool is_tagged = false;
  };
  using Handler = std::function<void(Fetch&, const CopyState&)>;

  void ask(HostIndex host, Header header, Bytes body, Extent payload, Handler handler);
  void on_reply(HostIndex host, Outcome outcome, Bytes body, const Handler& handler);
  void advance();
  void request_piece(Extent piece);
  void pull(Extent piece, bool is_tagged);
  void on_pulled(Extent piece, bool is_tagged);
  void compare(uint32_t offset);
  void do_without_witness();
  void save(Extent piece);
  void make_whole(Slab& slab);
  void answer_held_write(const Header& request, Outcome outcome) override;
  void tell_of_slow_disk(const Slab& /*slab*/) override {}

  Ledger& ledger_;
  WritePolicy& writes_;
  PeerLinks& links_;
  Tenant& tenant_;
  Slab& slab_;
  std::weak_ptr<void> while_in_memory_;
  Charter charter_;
  FetchOrder order_;
  std::function<void()> on_end_;
  std::vector<Done> listeners_;
  Digest key_;  // For the checksums.
  std::unique_ptr<Timer> advance_timer_;

  bool is_started_ = false;
  bool has_witness_;
  bool source_has_begun_ = false;
  bool witness_has_begun_ = false;
  uint32_t end_ = 0;   // Both are zero from here on.
  uint32_t next_ = 0;  // The first piece that has not been asked for.
  size_t pulls_ = 0;
  size_t writes_held_ = 0;
  std::map<uint32_t, Comparison> comparisons_;  // By offset.
  Doubts doubts_;

  bool has_progressed_ = false;
  Duration stalled_for_{};
  bool is_source_unreachable_ = false;
  std::optional<Outcome> outcome_;
};

}  // namespace spillway
