#pragma once

#include <list>
#include <memory>
#include <vector>

#include "donor/ledger.h"
#include "donor/peer_session.h"
#include "donor/write_policy.h"
#include "protocol/channel.h"

namespace spillway {

// A donor's end of one connection: it admits the borrower, and serves its requests in order.
class Session final : public Owner, private Channel::Receiver, private WritePolicy::Writer {
 public:
  class Host : public KeyTime {
   public:
    virtual Peers& peers() = 0;
    virtual const KeyPair& key(Suite suite) = 0;
    // For the key of the standard suite.
    virtual const HostProof& host_proof() const = 0;
    // Whether it may do its key exchange now. If not, the host calls admit_late() in its turn.
    virtual bool may_admit(Session& session) = 0;
    // The session is now its tenant's, or a peer's; an owner's predecessor must be destroyed.
    virtual void on_admitted(Session& session, Owner* superseded) = 0;
    // Must destroy the session.
    virtual void on_ended(Session& session, const std::optional<Error>& violation) = 0;

   protected:
    ~Host() = default;
  };

  Session(Ledger& ledger, WritePolicy& writes, Host& host, uint64_t id,
          std::unique_ptr<Stream> stream);
  ~Session();

  uint64_t id() const { return id_; }
  Address peer() const { return channel_.peer(); }
  bool is_admitted() const { return tenant_ != nullptr || peer_session_; }
  // None until a borrower has proved itself.
  Tenant* tenant() const { return tenant_; }
  // None until another donor has.
  PeerSession* peer_session() const { return peer_session_.get(); }

  // The cluster secret with which it did so.
  const std::string& secret() const { return secret_; }

  // May destroy the session.
  void admit_late();

  void notify(SlabReport report) override;

 private:
  struct QueuedRead {
    Header request;
    std::vector<Extent> extents;
  };

  Status on_greeting(Bytes greeting) override;
  Status on_payload(const Header& header, Bytes body) override;
  std::span<const iovec> payload_space() override;
  Status on_frame(const Header& header, Bytes body) override;
  void on_end(const Channel::Ending& ending) override { host_.on_ended(*this, ending.violation); }
  bool is_busy() const override;
  void on_transmitted() override;
  void answer_held_write(const Header& request, Outcome outcome) override;
  void tell_of_slow_disk(const Slab& slab) override;

  bool is_owner() const { return tenant_ != nullptr && tenant_->owner == this; }
  Status admit(const Hello& hello);
  Status admit_borrower(const Claim& claim, Owner*& superseded);
  Status admit_peer(const Claim& claim);
  void welcome();
  SlabReport with_traits(SlabReport report) const;
  Status serve(const Header& request, Bytes body);
  Status serve_owner(const Header& request, Bytes body);
  Status serve_custody(const Header& request, Bytes body);
  Outcome obey(Slab& slab, Mark mark);
  Status serve_witness(const Header& request, Bytes body);
  void hear_witness(const Header& request);
  Status take_release(const Header& request, Bytes body);
  void report_volumes(const Header& request, std::span<const VolumeReport> volumes);
  void answer_farewell(const Header& request, bool ask_again);
  void finish_write(const Header& request);
  Load load(const Header& request) const;
  Status lease(const Header& request, Bytes body);
  void unpark(const Header& request, Slab* slab);
  Status read(const Header& request, Bytes body);
  Handover choose_handover();
  void hang_up_unless_drained();
  void queue_disk_read(const Header& request);
  bool may_start_disk_read() const;
  void start_disk_reads();
  void start_disk_read(QueuedRead read);
  Status take_extents(SlabId id, Bytes body);
  std::span<const iovec> extents_within(Slab& slab, std::span<const Extent> extents);
  void reply(const Header& request, Outcome outcome, Bytes body = {},
             std::span<const iovec> payload = {}, Handover handover = Handover::kCopy);

  Ledger& ledger_;
  WritePolicy& writes_;
  Host& host_;
  uint64_t id_;
  Suite suite_ = Suite::kStandard;
  Challenge challenge_;
  std::unique_ptr<Hello> waiting_hello_;
  Tenant* tenant_ = nullptr;
  std::string secret_;
  uint32_t version_ = 0;
  bool is_witness_ = false;

  std::vector<Extent> extents_;  // Of the request at hand.
  std::vector<iovec> parts_;
  SlabId write_slab_{};
  Outcome write_outcome_ = Outcome::kOk;

  size_t writes_held_ = 0;
  size_t disk_reads_ = 0;  // Those that ParkedReads has.
  std::list<QueuedRead> queued_demands_;
  std::list<QueuedRead> queued_reads_;
  size_t queued_extents_ = 0;  // Of both.
  ReadTurns read_turns_;
  std::unique_ptr<Timer> disk_read_timer_;
  std::shared_ptr<void> alive_ = std::make_shared<bool>();
  Channel channel_;
  std::unique_ptr<Timer> in_place_timer_;  // Set while a reply in place may be on its way.
  std::unique_ptr<PeerSession> peer_session_;
};

}  // namespace spillway
