#include "volume/donor_link.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/peer_messages.h"

namespace spillway {
namespace {

// How long a link without slabs lives on: as a warning to placement, or to deliver releases.
constexpr Duration kRememberTrouble = 30s;
constexpr Duration kRememberDebts = 7 * 24h;  // A donor that restarts still has its slabs.
// Trying such a donor again costs a fraction of a second.
constexpr Duration kRememberSlowDisk = 10s;
constexpr Duration kDonorsDiskStallsAfter = 1s;
constexpr int kDiskReadsRemembered = 4;

}  // namespace

DonorLink::DonorLink(Context& context, const Address& address)
    : context_(context),
      address_(address),
      last_used_(context.now()),
      held_(context.env.clock, std::bind_front(&DonorLink::deliver, this)),
      tick_timer_(context.env.clock.new_timer([this] { tick(); })),
      flush_timer_(context.env.clock.new_timer([this] { flush(); })) {
  connect();
}

void DonorLink::request(Header header, Bytes body, std::span<const iovec> payload,
                        size_t reply_size, Member::Done done, Handover handover) {
  CHECK(is_up());
  last_sent_ = context_.now();
  if (requests_.empty()) {
    excused_ = true;
    tick_timer_->set_no_later_than(last_sent_ + kTick);
  }
  const size_t size = send(header, body, payload, handover);
  speed_.note_write_sent(header.kind == Kind::kWrite ? size / context_.options.page_size : 0);
  const auto read = header.kind == Kind::kRead ? members_.find(header.slab) : members_.end();
  const bool reads_disk = read != members_.end() && read->second->standing >= Standing::kParked;
  requests_.push_back({header.request, header.kind, header.flags, last_sent_, ticks_, size,
                       reply_size, reads_disk, std::move(done)});
}

size_t DonorLink::send(Header& header, Bytes body, std::span<const iovec> payload,
                       Handover handover) {
  header.request = ++last_request_id_;
  const size_t size = call_->send(header, body, payload, handover);
  flush_timer_->set_soon();
  context_.totals.sent_bytes += size;
  return size;
}

void DonorLink::order_fetch(SlabId slab, Bytes order, Member::Done done) {
  CHECK(is_up());
  Header header{.kind = Kind::kFetch, .slab = slab};
  send(header, order, {}, Handover::kCopy);
  fetches_.emplace(header.request, std::move(done));
}

void DonorLink::name_agent(SlabId slab) {
  if (can_fetch() && context_.options.agent.port != 0) {
    request({.kind = Kind::kCharter, .slab = slab},
            Charter{context_.charter_terms(slab)}.to_bytes(), {}, 0, [](Outcome, Bytes) {});
  }
}

void DonorLink::mark_checked(SlabId slab) {
  if (can_fetch()) {
    request({.kind = Kind::kMark, .slab = slab}, bytes_of(Mark::kChecked), {}, 0,
            [](Outcome, Bytes) {});
  }
}

const Token& DonorLink::public_token() {
  if (!public_token_) {
    public_token_ = public_token_for(context_.credential, address_);
  }
  return *public_token_;
}

void DonorLink::ask_load(Header header, Bytes body, LoadDone done) {
  request(header, body, {}, 0, [this, done = std::move(done)](Outcome outcome, Bytes contents) {
    const Load load = decode<Load>(contents).value_or(Load{});
    last_room_ = load.room;
    done(outcome, load);
  });
}

Reach DonorLink::reach() const {
  if (refused_) {
    return Reach::kRefused;
  }
  if (silence_ >= context_.options.repair_after || fails_reads()) {
    return Reach::kSilent;
  }
  return is_up() ? suspicion_ : Reach::kStalled;
}

bool DonorLink::await_return() {
  CHECK(refused_);
  awaited_for_ = awaited_for_.value_or(Duration{});
  return *awaited_for_ < context_.options.refusal_grace;
}

bool DonorLink::is_quiet_for(Duration time) const {
  return !requests_.empty() && held_.empty() &&
         context_.now() - std::max(last_heard_, requests_.front().sent_at) >= time;
}

void DonorLink::suspect(Reach reach, Duration quiet) {
  if (suspicion_ < reach && is_quiet_for(quiet)) {
    suspicion_ = reach;
    context_.note_change();
  }
}

void DonorLink::distrust(Duration time) {
  distrusted_until_ = std::max(distrusted_until_, context_.now() + time);
}

Duration DonorLink::disk_wait() const {
  return std::max(usual_disk_wait(), current_disk_wait());
}

bool DonorLink::has_stalled_disk() const {
  return context_.now() >= last_disk_read_ + kDonorsDiskStallsAfter && has_crawling_disk();
}

bool DonorLink::has_crawling_disk() const {
  return current_disk_wait() >= kDonorsDiskStallsAfter;
}

// A slow disk gets no reads by which to show that it has recovered, so it is forgotten.
Duration DonorLink::usual_disk_wait() const {
  return context_.now() < last_disk_read_ + kRememberSlowDisk ? mean_disk_wait_ : Duration{};
}

Duration DonorLink::current_disk_wait() const {
  const auto oldest = std::ranges::find_if(requests_, &Request::reads_disk);
  return oldest == requests_.end() ? Duration{} : context_.now() - oldest->sent_at;
}

void DonorLink::note_speed(const Request& request) {
  const uint64_t page_size = context_.options.page_size;
  const bool was_slow = speed_.is_slow();
  if (request.kind == Kind::kRead) {
    speed_.note_read(request.sent_at, last_heard_, request.reply_size / page_size);
  } else if (request.kind == Kind::kWrite) {
    speed_.note_write(request.sent_at, last_heard_, request.sent_bytes / page_size);
  }
  if (!was_slow && speed_.is_slow()) {
    spdlog::warn("{} is much slower than the others, and is avoided. Check that host and its link",
                 describe());
    note_change();
  }
}

void DonorLink::note_disk_read(Duration took) {
  const Duration usual = usual_disk_wait();
  mean_disk_wait_ = usual == 0s ? took : usual + (took - usual) / kDiskReadsRemembered;
  last_disk_read_ = context_.now();
}

void DonorLink::condemn() {
  distrust();
  for (const auto& [slab, member] : members_) {
    member->damaged = true;
  }
}

bool DonorLink::confirm(Instant time) {
  if (!is_up()) {
    return false;
  }
  // A paused donor's kernel takes a stream of pings, which would pass for a slow link.
  if (confirmed_at_ < time && (requests_.empty() || requests_.back().sent_at < time) &&
      std::ranges::count(requests_, Kind::kPing, &Request::kind) == 0) {
    ping();
  }
  return confirmed_at_ >= time;
}

bool DonorLink::save_record() {
  if (is_recorded_) {
    return true;
  }
  const Result<PublicKey> key = has_leased_ ? host_key_ : call_->host_key();
  if (!key) {
    spdlog::warn("{} is unusable: {}", describe(), key.error().message);
    distrust();
    return false;
  }
  host_key_ = *key;
  const Status saved = context_.state.save_donor(address_, record());
  if (!saved) {
    spdlog::error("{} cannot be recorded: {}", describe(), saved.error().message);
  }
  return is_recorded_ = static_cast<bool>(saved);
}

DonorRecord DonorLink::record() const {
  DonorRecord donor{.site = site_, .suite = suite_, .host_key = host_key_};
  for (const auto& [slab, entry] : displaced_) {
    donor.displaced[slab] = entry.lender;
  }
  return donor;
}

void DonorLink::restore(const DonorRecord& donor) {
  site_ = donor.site;
  suite_ = donor.suite;
  host_key_ = donor.host_key;
  for (const auto& [slab, lender] : donor.displaced) {
    displaced_[slab] = {lender};
  }
  is_recorded_ = has_leased_ = owes_releases_ = context_.donors_changed = true;
}

void DonorLink::adopt(Member& member) {
  failed_reads_ = members_.empty() ? 0 : failed_reads_;  // There was nothing left to try.
  if (const auto entry = displaced_.find(member.slab()); entry != displaced_.end()) {
    entry->second.member = &member;
    member.is_displaced = true;
  } else {
    members_.emplace(member.slab(), &member);
  }
  if (!std::exchange(has_leased_, true)) {
    context_.donors_changed = true;
  }
}

void DonorLink::release(Member& member) {
  if (members_.erase(member.slab()) + displaced_.erase(member.slab()) == 0) {
    return;
  }
  last_used_ = context_.now();
  last_room_ += member.size();
  member.standing = Standing::kGone;
  if (member.can_ask()) {
    send_release(member.slab());
  } else {
    owes_releases_ = true;
  }
}

void DonorLink::send_release(SlabId slab) {
  request({.kind = Kind::kRelease, .slab = slab}, {}, {}, 0,
          [this](Outcome outcome, Bytes) { owes_releases_ |= outcome == Outcome::kUnanswered; });
}

uint64_t DonorLink::leased_bytes() const {
  uint64_t bytes = 0;
  for (const auto& [slab, member] : members_) {
    bytes += member->size();
  }
  for (const auto& [slab, entry] : displaced_) {
    bytes += entry.member != nullptr && !entry.member->is_lost() ? entry.member->size() : 0;
  }
  return bytes;
}

bool DonorLink::is_dispensable() const {
  const Duration unused = context_.now() - last_used_;
  if (!requests_.empty() || (owes_releases_ && unused < kRememberDebts)) {
    return false;
  }
  return unused > kRememberTrouble || (!is_distrusted() && !is_slow() && (is_up() || refused_));
}

void DonorLink::ping() {
  request({.kind = Kind::kPing}, {}, {}, 0, [](Outcome, Bytes) {});
}

// After a transfer has failed, only a page shows that the way is clear.
void DonorLink::probe() {
  if (failed_reads_ + failed_writes_ == 0) {
    return ping();
  }
  const auto least_parked =
      std::ranges::min_element(members_, {}, [](const auto& one) { return one.second->standing; });
  const Extent first_page{0, static_cast<uint32_t>(context_.options.page_size)};
  request({.kind = Kind::kRead, .slab = least_parked->first}, bytes_of(first_page), {},
          first_page.size, [](Outcome, Bytes) {});
}

// A change has every stripe looked at, which a mere probe is not worth.
void DonorLink::note_change() {
  members_.empty() ? context_.wake() : context_.note_change();
}

// What a donor says between hang-ups does not end its silence: little of use gets through.
void DonorLink::note_heard() {
  last_heard_ = context_.now();
  call_silence_ = {};
  speed_.set_overdue(false);
  if (is_flapping()) {
    return;
  }
  if (reach() != Reach::kGood) {
    note_change();
  }
  excused_ = true;
  silence_ = {};
  suspicion_ = Reach::kGood;
}

// The list of the donor that lent the slabs is the truth: a restarted donor's is empty, and it may
// have slabs whose release, or whose grant, was lost with an earlier connection.
Status DonorLink::on_welcome(Site donor, std::span<const SlabReport> slabs) {
  TRY(identify(donor, slabs));
  is_recorded_ &= suite_ == call_->suite() && site_.host == donor.host && site_.rack == donor.rack;
  suite_ = call_->suite();
  site_ = std::move(donor);
  if (has_leased_) {
    std::ignore = save_record();  // Or the earlier one stays, which is enough to call it by.
  }
  context_.changed |= context_.racks.note(address_, site_);
  refused_ = owes_releases_ = false;
  awaited_for_.reset();
  for (const auto& [slab, member] : members_) {
    member->was_missing = false;
  }
  welcomed_at_ = last_sent_ = last_heard_ = context_.now();
  call_silence_ = {};
  std::map<SlabId, Member*> missing = members_;
  for (const SlabReport& report : slabs) {
    if (missing.erase(report.slab) > 0) {
      members_.at(report.slab)->answer = RecallAnswer::kNone;
      apply(report);
    } else if (context_.unrecorded_slabs.may_release(report.slab)) {
      send_release(report.slab);
    }
  }
  if (!missing.empty()) {
    spdlog::warn("{} no longer has {} of its slabs, as after a restart; repairing what they held",
                 describe(), missing.size());
  }
  for (const auto& [slab, member] : missing) {
    apply({slab, Standing::kGone});
  }
  // A donor that holds pages is back only once it has answered a request.
  members_.empty() ? note_heard() : probe();
  note_change();
  return {};
}

size_t DonorLink::on_payload(const Header& reply) {
  const auto request = find_request(reply.request);
  payload_size_ = request == requests_.end() ? 0 : request->reply_size;
  payload_ = context_.take_buffer();
  return payload_size_;
}

Status DonorLink::on_reply(const Header& reply, Bytes body) {
  if (const auto fetch = fetches_.extract(reply.request)) {
    context_.totals.received_bytes += Channel::frame_size(reply);
    last_fetched_at_ = reply.outcome == Outcome::kOk ? context_.now() : last_fetched_at_;
    fetch.mapped()(reply.outcome, body);
    return {};
  }
  const auto request = find_request(reply.request);
  if (request == requests_.end() || body.size() > sizeof(Load) ||
      (reply.outcome == Outcome::kOk && reply.payload_size != request->reply_size) ||
      held_.size() > requests_.size() + 2 * kMaxSlabsPerTenant) {
    return failure("it sent a reply that fits no request");
  }
  note_heard();
  note_answer();
  const size_t size = Channel::frame_size(reply);
  context_.totals.received_bytes += size;
  LinkModel* const model = context_.env.link_model;
  if (model == nullptr) {
    finish(reply, reply.payload_size > 0 ? payload_space() : body);
    context_.return_buffer(std::move(payload_));
    return {};
  }
  DelayLine::Frame frame{model->arrival(last_heard_, site_, request->sent_bytes, size), reply};
  frame.payload = std::move(payload_);
  std::ranges::copy(body, frame.body.begin());
  held_.hold(std::move(frame));
  return {};
}

void DonorLink::on_notice(SlabReport report) {
  if (held_.empty()) {
    apply(report);
  } else {
    held_.hold({.header = {.kind = Kind::kNotice}, .notice = report});
  }
}

void DonorLink::note_slow_disk() {
  if (std::exchange(slow_disk_until_, context_.now() + kRememberSlowDisk) == Instant::min()) {
    note_change();
  }
}

void DonorLink::deliver(DelayLine::Frame frame) {
  note_heard();
  if (frame.header.kind == Kind::kNotice) {
    apply(frame.notice);
  } else {
    finish(frame.header, frame.contents());
  }
  context_.return_buffer(std::move(frame.payload));
}

void DonorLink::finish(const Header& reply, Bytes contents) {
  const auto found = find_request(reply.request);
  if (found == requests_.end()) {
    return;  // Answered twice.
  }
  const Request request = std::move(*found);
  requests_.erase(found);
  confirmed_at_ = std::max(confirmed_at_, request.sent_at);
  if (request.reads_disk && reply.outcome == Outcome::kOk) {
    note_disk_read(context_.now() - request.sent_at);
  } else if (reply.outcome == Outcome::kOk) {
    note_speed(request);
  }
  if (request.kind == Kind::kWrite && reply.outcome == Outcome::kOk) {
    failed_writes_ = 0;
  } else if (request.kind == Kind::kRead && reply.outcome == Outcome::kGarbled) {
    note_garbled(request.kind);
  } else if (request.kind == Kind::kRead) {
    if (fails_reads()) {
      context_.note_change();
    }
    failed_reads_ = 0;
  }
  payload_is_untagged_ = (request.flags & reply.flags & kFlagUntagged) != 0;
  request.done(reply.outcome, contents);
}

void DonorLink::apply(SlabReport report) {
  const auto found = members_.find(report.slab);
  if (found == members_.end()) {
    return;
  }
  Member& member = *found->second;
  if ((report.traits & kTraitSealed) != 0 && !std::exchange(member.is_sealed, true)) {
    context_.note_change();
  }
  if (member.standing == report.standing) {
    return;
  }
  member.standing = report.standing;
  member.standing_since = context_.now();
  member.answer = RecallAnswer::kNone;
  member.may_be_stale |= report.standing == Standing::kTorn;
  member.damaged |= member.may_be_stale;
  if (report.standing == Standing::kGone) {
    members_.erase(found);
  }
  context_.note_change();
}

std::deque<DonorLink::Request>::iterator DonorLink::find_request(uint32_t id) {
  return std::ranges::find(requests_, id, &Request::id);
}

std::string DonorLink::describe() const {
  return fmt::format("{}: donor {}{}{}", context_.options.name, site_.host,
                     site_.host.empty() ? "" : " at ", address_.to_string());
}

}  // namespace spillway
