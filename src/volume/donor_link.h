#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "protocol/call.h"
#include "volume/context.h"
#include "volume/delay_line.h"
#include "volume/member.h"

namespace spillway {

// A volume's standing connection to one donor. It reconnects by itself, renews the lease, judges
// how well the donor answers, and keeps the standing of each member there up to date. If another
// host takes the address, the link is to that one, and the members so far are displaced until
// their lender is back.
class DonorLink final : private Call::Caller {
 public:
  using LoadDone = std::function<void(Outcome, const Load&)>;

  DonorLink(Context& context, const Address& address);

  const Address& address() const { return address_; }
  // Empty until the donor has first answered.
  const Site& site() const { return site_; }
  // Whether it is in the borrower's rack.
  bool is_neighbour() const { return context_.racks.is_own_rack(site_); }
  bool shares_a_zone_with(const DonorLink& other, Protection shape, Racks::Outside outside) const {
    return context_.racks.share_a_zone(site_, other.site_, shape, outside);
  }

  // Requests are allowed only while the link is up. Each `done` is called once, later.
  bool is_up() const { return call_ && call_->is_welcome(); }
  void request(Header header, Bytes body, std::span<const iovec> payload, size_t reply_size,
               Member::Done done, Handover handover = Handover::kCopy);
  void ask_load(Header header, Bytes body, LoadDone done);
  // As it last gave it, with what has been released since.
  uint64_t last_room() const { return last_room_; }
  // Whether it copies slabs to and from other donors. It must be up.
  bool can_fetch() const { return call_->can_fetch(); }
  // As a request, but its answer may take long, and the donor is not judged by that.
  void order_fetch(SlabId slab, Bytes order, Member::Done done);
  Instant last_fetched_at() const { return last_fetched_at_; }
  // Gives the slab a charter without hosts, by which the donor can ask after a silent volume.
  void name_agent(SlabId slab);
  // Every live page there has been found right, so other donors may rely on it.
  void mark_checked(SlabId slab);
  // What other donors call this volume there.
  const Token& public_token();

  Reach reach() const;
  // An agent that is started again at once still has its slabs, and they need no repair.
  bool may_be_restarting() const { return refused_ && silence_ < context_.options.repair_after; }
  // How long the donor has owed an answer and said nothing, not counting this process's pauses.
  Duration silence() const { return silence_; }
  // Whether a read with no other way should still wait for a refusal to end. The grace runs from
  // the first such read, so that a dead donor costs it once and not for each page.
  bool await_return();
  // Whether it has owed an answer, and said nothing, for this long.
  bool is_quiet_for(Duration time) const;
  // Lowers the reach until the donor is next heard, if it has said nothing for `quiet`.
  void suspect(Reach reach, Duration quiet);
  // It has lately broken the protocol or failed to keep a page. It gets no new slabs, and is read
  // last.
  bool is_distrusted() const { return distrusted_until_ != Instant::min(); }
  // By default for less than the 30 s in which pages should be back from local disk: the fault may
  // have been the network's.
  void distrust(Duration time = 20s);
  // It has lately held up a write for its disk. Pages go elsewhere, if there is anywhere else.
  bool has_slow_disk() const { return slow_disk_until_ != Instant::min(); }
  void note_slow_disk();
  DonorSpeed& speed() { return speed_; }
  bool is_slow() const { return has_slow_disk() || speed_.is_slow(); }
  // How long reads of its parked slabs have lately taken, or the oldest has waited so far.
  Duration disk_wait() const;
  // It has owed a read of a parked slab for a while, and ended none.
  bool has_stalled_disk() const;
  // It has owed one for as long, though it may have ended others.
  bool has_crawling_disk() const;
  // It has spoiled a page, so all its slabs count as damaged: the rest may just not have been read.
  void condemn();
  // The pages of a read or a write have changed on their way. It hangs up, and calls again.
  void note_garbled(Kind kind);
  // For a read's `done`, if a page fails its seal. True if the payload had no tag, so that the
  // donor may be innocent. All reads have tags from then on.
  bool doubt_payload() {
    has_doubted_a_payload_ |= payload_is_untagged_;
    return payload_is_untagged_;
  }
  bool needs_tags() const { return has_doubted_a_payload_ || failed_reads_ != 0; }

  // Whether the donor has answered a request sent at `time` or later, and so has reported all that
  // it knew then. If not, this sends one.
  bool confirm(Instant time);
  // The same, but it sends nothing. False without a connection: the donor may have restarted.
  bool is_confirmed(Instant time) const { return is_up() && confirmed_at_ >= time; }

  // Notes the donor in the volume's state, so that a later process calls it. It must have succeeded
  // before a lease is asked for.
  [[nodiscard]] bool save_record();
  DonorRecord record() const;
  // For a new link, to a donor at which an earlier process may have left any slabs.
  void restore(const DonorRecord& donor);

  void adopt(Member& member);
  // Frees the member's slab, now or on reconnecting.
  void release(Member& member);
  size_t slab_count() const { return members_.size(); }
  uint64_t leased_bytes() const;
  bool may_hold_slabs() const { return has_leased_; }
  // Whether nothing is lost by destroying the link, if nobody refers to it.
  bool is_dispensable() const;

 private:
  // Silence grows by one tick each time the timer fires, however late. So a borrower that was
  // itself paused or starved does not wake to find that all its donors are dead.
  static constexpr Duration kTick = 250ms;

  struct Request {
    uint32_t id;
    Kind kind;
    uint16_t flags;
    Instant sent_at;
    uint64_t sent_in_tick;
    size_t sent_bytes;
    size_t reply_size;
    bool reads_disk;
    Member::Done done;
  };

  struct Displaced {
    Lender lender;
    Member* member = nullptr;  // Null after restore(), until it is adopted.
  };

  Status on_welcome(Site donor, std::span<const SlabReport> slabs) override;
  size_t on_payload(const Header& reply) override;
  MutableBytes payload_space() override { return payload_.bytes().first(payload_size_); }
  Status on_reply(const Header& reply, Bytes body) override;
  void on_notice(SlabReport report) override;
  void on_slow_disk() override { note_slow_disk(); }
  void on_end(const Channel::Ending& ending) override;

  Status identify(const Site& donor, std::span<const SlabReport> slabs);
  std::set<Lender> recognise(const Lender& answering, std::span<const SlabReport> slabs) const;
  void keep_members_of(const std::set<Lender>& recognised, const Lender& answering);
  void connect();
  void disconnect();
  void tick();
  void ping();
  void probe();
  size_t send(Header& header, Bytes body, std::span<const iovec> payload, Handover handover);
  void send_release(SlabId slab);
  void note_change();
  void note_heard();
  void note_slow_progress();
  void note_answer();
  void note_hang_up();
  void note_speed(const Request& request);
  void note_disk_read(Duration took);
  Duration usual_disk_wait() const;
  Duration current_disk_wait() const;
  void note_failed_transfers();
  bool has_overdue_request() const;
  bool is_flapping() const;
  bool fails_reads() const;
  void end_refusal();
  void flush();
  void deliver(DelayLine::Frame frame);
  void finish(const Header& reply, Bytes contents);
  void apply(SlabReport report);
  std::deque<Request>::iterator find_request(uint32_t id);
  std::string describe() const;

  Context& context_;
  Address address_;
  Site site_;
  PublicKey host_key_{};  // Known only once the donor is asked for a lease.
  std::optional<Token> public_token_;
  std::map<SlabId, Member*> members_;
  std::map<SlabId, Displaced> displaced_;  // Not among those.
  bool is_recorded_ = false;
  bool has_leased_ = false;
  bool owes_releases_ = false;
  Instant last_used_;
  uint64_t last_room_ = 0;
  Instant last_fetched_at_{};

  std::unique_ptr<Call> call_;
  Suite suite_ = Suite::kStandard;  // In which its members were leased.
  uint32_t last_request_id_ = 0;
  uint64_t ticks_ = 0;
  std::deque<Request> requests_;
  std::map<uint32_t, Member::Done> fetches_;  // Not among those.
  unsigned overdue_calls_ = 0;  // Ended for an overdue request, since the donor last owed nothing.
  DelayLine held_;
  Buffer payload_;
  size_t payload_size_ = 0;
  bool payload_is_untagged_ = false;  // Of the request that was finished last.
  bool has_doubted_a_payload_ = false;

  Reach suspicion_ = Reach::kGood;
  bool refused_ = false;
  std::optional<Duration> awaited_for_;  // While refused. Counted like silence.
  Instant distrusted_until_ = Instant::min();
  Instant slow_disk_until_ = Instant::min();
  DonorSpeed speed_{context_.env.clock, context_.speeds, address_};
  Duration mean_disk_wait_{};
  Instant last_disk_read_{};
  bool excused_ = true;  // From this tick's silence: it spoke, or has only just been asked.
  Duration silence_{};
  Duration call_silence_{};  // The same, since the current connection was started.
  unsigned failed_calls_ = 0;
  unsigned turned_away_ = 0;  // Calls in a row that ended between the Hello and the welcome.
  unsigned hang_ups_ = 0;     // Calls in a row that were welcomed, and then soon ended.
  // Calls that have ended with a read, or a write, owed or garbled, since one last succeeded.
  unsigned failed_reads_ = 0;
  unsigned failed_writes_ = 0;
  std::optional<Kind> garbled_;  // On this call.
  Instant welcomed_at_{};
  Instant last_heard_{};
  Instant last_sent_{};
  Instant confirmed_at_ = Instant::min();
  Instant reconnect_at_{};

  std::unique_ptr<Timer> tick_timer_;
  std::unique_ptr<Timer> flush_timer_;
};

}  // namespace spillway
