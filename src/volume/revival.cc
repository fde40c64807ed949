#include "volume/revival.h"

#include <spdlog/spdlog.h>

#include "volume/disk_member.h"
#include "volume/remote_member.h"

namespace spillway {
namespace {

constexpr Duration kDiskLoadPoll = 5ms;

bool awaits_its_slab(const Member& member) {
  return member.link() == nullptr && !member.can_ask();
}

}  // namespace

Revival::Revival(Context& context, DonorLinks& links, Layout& layout)
    : context_(context), layout_(layout) {
  std::optional<VolumeState::Remains> remains = context.state.take_remains();
  if (!remains) {
    return;
  }
  context.racks.restore_zones(remains->zones);
  for (const auto& [address, donor] : remains->donors) {
    links.restore(address, donor);
  }
  for (StripeRecord& record : remains->stripes) {
    Stripe::Members members;
    for (const auto& [donor, number, size] : record.description().members) {
      SlabIds::Held id(context.slab_ids, number);
      if (donor) {
        members.push_back(std::make_unique<RemoteMember>(links.open(*donor), std::move(id), size));
      } else {
        members.push_back(std::make_unique<DiskMember>(context, std::move(id), nullptr));
      }
    }
    layout.restore(std::move(record), std::move(members));
  }
  layout.restore_pages();
  spdlog::info("{}: revived with {} stored", context.options.name,
               format_size(layout.pages().size() * context.options.page_size));
  context.disk_is_loading = true;
  context.note_change();
}

void Revival::step() {
  if (!context_.disk_is_loading) {
    return;
  }
  if (context_.env.disk.loading_bytes() != 0) {
    return context_.wake_by(context_.now() + kDiskLoadPoll);
  }
  std::map<std::optional<SlabId>, DiskMember*> waiting;
  layout_.for_each_stripe([&](Stripe& stripe) {
    for (const unsigned i : SetBits(stripe.members_where(awaits_its_slab))) {
      waiting[stripe.member(i).slab()] = &static_cast<DiskMember&>(stripe.member(i));
    }
  });
  for (KeptSlab& kept : context_.env.disk.take_kept()) {
    if (const auto member = waiting.extract(decode<SlabId>(kept.label))) {
      member.mapped()->end_wait(std::move(kept.slab));
    } else if (const auto id = decode<SlabId>(kept.label);
               !id || context_.unrecorded_slabs.may_release(*id)) {
      kept.slab->erase();
    }
  }
  for (const auto& [id, member] : waiting) {
    member->end_wait(nullptr);
  }
  if (!waiting.empty()) {
    spdlog::error("{}: {} of its slabs are missing from the agent's `disk_directory`",
                  context_.options.name, waiting.size());
  }
  context_.disk_is_loading = false;
  context_.note_change();
}

}  // namespace spillway
