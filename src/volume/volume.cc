#include "volume/volume.h"

#include "volume/disk_member.h"
#include "volume/mover.h"
#include "volume/recalls.h"
#include "volume/release_message.h"
#include "volume/revival.h"
#include "volume/row_packer.h"
#include "volume/scrubber.h"
#include "volume/stripe_checker.h"

namespace spillway {
namespace {

constexpr Duration kHousekeeping = 500ms;
// A donor needs tens of milliseconds to make a new slab ready. So a volume that has lately grown by
// more than kSmallestBurst leases several stripes ahead, as long as donors have room to spare.
constexpr uint64_t kSmallestBurst = 32 * kMiB;
constexpr uint64_t kMostStripesAhead = 8;
constexpr Duration kConfirmationStep = 1ms;

// The parts, each of which uses only those above it.
struct Parts {
  explicit Parts(Context& context)
      : sealer(context.state.new_sealer()),
        code(context.options.protection, context.options.page_size),
        links(context),
        layout(context),
        revival(context, links, layout),
        page_ins(context, layout, sealer, code),
        page_outs(context, layout, sealer, code),
        recalls(context, layout),
        placer(context, links, layout),
        refills(context, links, layout, sealer, placer),
        mover(context, layout, page_ins, page_outs, placer, refills),
        packer(context, layout, page_ins, page_outs),
        checker(context, layout, sealer, code),
        scrubber(context, layout, sealer, code) {}

  Sealer sealer;
  ErasureCode code;
  DonorLinks links;
  Layout layout;
  Revival revival;
  PageIns page_ins;
  PageOuts page_outs;
  Recalls recalls;
  Placer placer;
  Refills refills;
  Mover mover;
  RowPacker packer;
  StripeChecker checker;
  Scrubber scrubber;
};

class StripedVolume final : public Volume {
 public:
  StripedVolume(const Environment& env, VolumeOptions options, VolumeState state)
      : context_(env, std::move(options), std::move(state), [this] { step(); }),
        parts_(std::in_place, context_) {}
  ~StripedVolume() override { context_.keeps_disk_slabs = context_.env.state != nullptr; }

  Protection protection() const override { return context_.options.protection; }

  bool page_out(std::span<const PageNumber> pages, const std::byte* data,
                Completion& done) override {
    return !context_.closed && parts_->page_outs.submit(pages, data, done);
  }

  bool page_in(std::span<const PageNumber> pages, std::byte* data, Urgency urgency,
               Completion& done) override {
    if (urgency == Urgency::kDemand) {
      context_.pages_demanded += pages.size();
      context_.env.clock.expect_reply();
    }
    return parts_->page_ins.submit(pages, data, urgency, PageIns::Client::kCaller, done);
  }

  void abandon(Completion& done) override {
    parts_->page_ins.abandon(done);
    parts_->page_outs.abandon(done);
    context_.wake();
  }

  void discard(PageNumber page) override {
    parts_->layout.discard(page);
    if (parts_->page_outs.is_blocked()) {
      context_.wake();
    }
  }

  bool holds(PageNumber page) const override { return parts_->layout.pages().holds(page); }

  void for_each_page(const std::function<void(PageNumber)>& visit) const override {
    parts_->layout.pages().for_each_page(visit);
  }

  void note_wait(Duration wait) override { waits_.record(wait); }

  bool lacks_room() const override {
    return parts_ && parts_->page_outs.is_blocked() && parts_->placer.is_stuck();
  }

  void set_candidates(Candidates candidates) override {
    CHECK(candidates != nullptr);
    context_.options.candidates = std::move(candidates);
    context_.racks.refresh();
    if (parts_ && !parts_->layout.empty()) {
      context_.note_change();
    }
  }

  void set_secrets(ClusterSecrets secrets) override {
    CHECK(!secrets.empty());
    context_.options.secrets = std::move(secrets);
  }

  void set_host(const Site& site) override {
    if (std::exchange(context_.options.site, site) != site) {
      context_.racks.refresh();
      context_.note_change();
    }
  }

  void set_agent(const Address& agent) override {
    if (std::exchange(context_.options.agent, agent) == agent || !parts_) {
      return;
    }
    parts_->layout.for_each_stripe([](Stripe& stripe) {
      const auto is_on_a_donor = [](const Member& one) {
        return one.link() != nullptr && one.can_ask() && !one.is_gone();
      };
      for (const unsigned i : SetBits(stripe.members_where(is_on_a_donor))) {
        stripe.member(i).link()->name_agent(stripe.member(i).slab());
      }
    });
  }

  void set_repair_rate(uint64_t bytes_per_second) override {
    context_.options.repair_rate = bytes_per_second;
  }

  void set_limits(const Limits& limits) override {
    context_.options.borrow_limit = limits.borrow_limit;
    context_.options.disk_limit = limits.disk_limit;
    context_.options.repair_after = limits.repair_after;
    context_.options.read_deadline = limits.read_deadline;
    context_.options.refusal_grace = limits.refusal_grace;
  }

  void leave_retired_slabs() override {
    parts_->layout.for_each_stripe([](Stripe& stripe) {
      for (const unsigned i : SetBits(stripe.members_where(std::not_fn(&Member::link)))) {
        static_cast<DiskMember&>(stripe.member(i)).leave_if_retired();
      }
    });
    context_.note_change();
  }

  void set_gives_up_stranded(bool gives_up) override {
    context_.options.gives_up_stranded = gives_up;
  }

  void set_hurry(const Hurry& hurry) override {
    if (std::exchange(context_.hurry, hurry) != hurry) {
      context_.note_change();
    }
  }

  VolumeStats stats() const override { return stats_confirmed_since(Instant::min()); }

  void confirm_stats(Duration patience, std::function<void(const VolumeStats&)> done) override {
    confirmation_ = {context_.now(), patience, std::move(done)};
    context_.wake();
  }

  std::vector<StripePlacement> placement() const override {
    std::vector<StripePlacement> list;
    parts_->layout.for_each_stripe([&](const Stripe& stripe) {
      list.push_back({stripe.shape(), {}, stripe.live_pages() * context_.options.page_size});
      for (unsigned i = 0; i < stripe.shape().width(); ++i) {
        if (const DonorLink* link = stripe.member(i).link()) {
          list.back().donors.push_back(link->address());
        }
      }
    });
    return list;
  }

  const VolumeCredential& credential() const override { return context_.credential; }
  std::vector<Address> donors() const override {
    return parts_ ? parts_->links.holders() : std::vector<Address>();
  }

  // The parts go in the next step, since this may be a completion that one of them is calling.
  void close(Duration patience, std::function<void()> done) override {
    CHECK(!std::exchange(context_.closed, true));
    close_patience_ = patience;
    closed_ = std::move(done);
    context_.wake();
  }

 private:
  struct Confirmation {
    Instant asked_at;
    Duration patience;
    std::function<void(const VolumeStats&)> done;
  };

  VolumeStats stats_confirmed_since(Instant time) const {
    VolumeStats stats = context_.totals;
    stats.waits = waits_.read();
    if (parts_) {
      parts_->layout.add_to(stats, time);
      parts_->page_outs.add_to(stats, time);
      stats.leased_bytes = parts_->links.leased_bytes();
      stats.donors = donors().size();
      stats.slow_donors = parts_->links.count_slow();
      stats.waiting_for_room = lacks_room();
    }
    return stats;
  }

  void continue_confirmation(DonorLinks& links) {
    const Instant now = context_.now();
    if (links.confirm_all(confirmation_->asked_at, confirmation_->patience) ||
        now >= confirmation_->asked_at + confirmation_->patience) {
      const Confirmation ended = *std::exchange(confirmation_, std::nullopt);
      ended.done(stats_confirmed_since(ended.asked_at));
    } else {
      context_.wake_by(now + kConfirmationStep);
    }
  }

  void step() {
    if (!context_.closed) {
      work(*parts_);
      if (confirmation_ && !context_.closed) {
        continue_confirmation(parts_->links);
      }
    } else if (parts_) {
      const std::vector<Address> holders = donors();
      context_.state.erase();
      parts_.reset();
      release_message_ =
          ReleaseMessage::send(context_.env, context_.options.secrets, context_.credential, holders,
                               close_patience_, std::move(closed_));
    }
  }

  void work(Parts& parts) {
    const Instant now = context_.now();
    parts.revival.step();
    if (const std::optional<HostZones> outsiders = context_.racks.take_new_outsiders()) {
      std::ignore = context_.state.save_zones(*outsiders);  // Or a revival must hear them again.
    }
    parts.page_outs.collect();
    const bool changed = std::exchange(context_.changed, false);
    if (changed) {
      parts.layout.review();
    }
    parts.recalls.step(changed);
    const bool tidy = now >= next_housekeeping_;
    const bool has_refilled = parts.refills.step(changed || tidy);
    parts.page_ins.step(changed || has_refilled);

    if (tidy) {
      submitted_before_ = {submitted_before_[1], parts.page_outs.pages_submitted()};
      stored_before_ = {stored_before_[1], parts.layout.pages().size()};
      parts.layout.review();
      parts.layout.free_idle(ample_reserve(parts) + parts.layout.kept_for_repairs());
      parts.links.close_unused();
      if (!parts.layout.empty()) {
        parts.links.look_for_other_places();
      }
      next_housekeeping_ = now + kHousekeeping;
    }

    parts.mover.look(changed || tidy || has_refilled);
    parts.refills.seek_heirs();
    keep_room_for_moves(parts.layout, parts.placer, parts.mover, parts.links);
    parts.page_outs.dispatch();
    parts.mover.step();
    ask_for_room(parts);
    parts.placer.step();
    if (tidy || parts.layout.empty()) {
      parts.placer.update_shares();
    }
    if (lacks_room()) {
      parts.packer.step();
    }
    context_.is_pool_full = parts.placer.is_stuck();
    parts.checker.step(context_.is_pool_full && (changed || tidy));
    parts.scrubber.step();
    parts.links.revisit_former_donors();

    if (!parts.layout.empty() || !parts.links.empty()) {
      context_.wake_by(next_housekeeping_);
    }
    if (std::exchange(context_.donors_changed, false) && context_.options.on_donors_changed) {
      context_.options.on_donors_changed();
    }
  }

  // Where room is short, repairs get it before page-outs do.
  static void keep_room_for_moves(Layout& layout, Placer& placer, const Mover& mover,
                                  const DonorLinks& links) {
    const uint64_t endangered = layout.endangered_pages();
    if (placer.all_lack_room_for(endangered)) {
      placer.try_disk();
    }
    layout.keep_for_repairs(placer.all_lack_room_for(endangered) ? endangered : 0);
    if (layout.has_reservations() && !placer.donors_lack_room_for(layout.pages_to_repair()) &&
        !mover.is_regaining_room() && links.leased_bytes() <= placer.borrow_allowance()) {
      layout.end_reservations();
    }
  }

  void ask_for_room(Parts& parts) const {
    const uint64_t ahead = reserve(parts);
    if (context_.hurry.sends_to_disk(context_.now()) && !parts.page_outs.is_blocked()) {
      if (parts.page_outs.disk_is_lagging() &&
          parts.layout.room(UrgentWrites::kOnDonors) <= ahead) {
        parts.placer.want(UrgentWrites::kOnDonors);
      }
    } else if (parts.layout.room(kAnyTier) < std::min(parts.layout.kept_for_repairs(),
                                                      parts.layout.pages_awaiting_stripes()) &&
               !parts.placer.is_at_borrow_limit()) {
      parts.placer.want_replacement(kAnyTier);  // Before another volume's page-outs have it.
    } else if (parts.page_outs.is_blocked() || parts.layout.room(kAnyTier) < ahead) {
      parts.placer.want(kAnyTier);
    } else if (parts.layout.dense_room() < ample_reserve(parts)) {
      parts.placer.want_as_before();
    } else if (parts.layout.quick_room() < ahead) {
      parts.placer.want_quick();
    }
  }

  // The room to keep leased ahead of need: as much as was written lately, up to half a stripe.
  uint64_t reserve(const Parts& parts) const {
    return std::min<uint64_t>(parts.page_outs.pages_submitted() - submitted_before_[0],
                              (parts.layout.stripe_capacity() + 1) / 2);
  }

  // The same, with more during a burst of growth.
  uint64_t ample_reserve(const Parts& parts) const {
    const uint64_t burst =
        minus_or_zero(parts.layout.pages().size(), stored_before_[0] + kSmallestBurst / kPageSize);
    return std::max(reserve(parts),
                    std::min(burst / 2, kMostStripesAhead * parts.layout.stripe_capacity()));
  }

  Context context_;
  WaitCounter waits_;
  std::optional<Parts> parts_;  // None once closed.
  Instant next_housekeeping_{};
  // Counts of pages, as of the last two housekeepings.
  std::array<uint64_t, 2> submitted_before_{};
  std::array<uint64_t, 2> stored_before_{};
  std::optional<Confirmation> confirmation_;

  Duration close_patience_{};
  std::function<void()> closed_;
  std::unique_ptr<ReleaseMessage> release_message_;
};

}  // namespace

Result<std::unique_ptr<Volume>> Volume::create(const Environment& env, VolumeOptions options) {
  const Protection protection = options.protection;
  if (options.secrets.empty()) {
    return failure("a volume needs a cluster secret");
  }
  if (protection.data == 0 || protection.spare == 0 || protection.width() > Protection::kMaxWidth) {
    return failure("{} is not a protection", protection.to_string());
  }
  CHECK(options.page_size > 0 && options.page_size <= kPageSize);
  if (options.slab_size == 0 || options.slab_size > kMaxSlabSize ||
      options.slab_size % options.page_size != 0) {
    return failure("a slab must be a whole number of pages, and at most {}",
                   format_size(kMaxSlabSize));
  }
  if (!options.candidates) {
    options.candidates = std::make_shared<std::vector<Candidate>>();
  }
  TRY_ASSIGN(VolumeState state, VolumeState::open(env, options));
  options.protection = state.constants().protection;
  options.slab_size = state.constants().slab_size;
  options.page_size = state.constants().page_size;
  return std::make_unique<StripedVolume>(env, std::move(options), std::move(state));
}

}  // namespace spillway
