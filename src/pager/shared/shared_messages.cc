#include "pager/shared/shared_messages.h"

#include "pager/shared/removals.h"

namespace spillway::pager {
namespace {

// A mapping that mremap() makes or extends has no write protection, and nor has one that
// MREMAP_DONTUNMAP leaves behind. Extending one in place sends no event. But it must be short of
// its object's end for that, which it becomes by an unmapping, or by a fork that leaves out a part.
// `mapping` may be as it was before the event or after.
bool may_lift_protection(const Userfaultfd::Message& event, const SharedMapping& mapping) {
  const Range reach = mapping.fully_grown();
  if (const auto* move = std::get_if<Userfaultfd::Remapped>(&event)) {
    return reach.contains(move->from.start) || reach.overlaps(move->from) ||
           reach.contains(move->to);
  }
  if (const auto* unmapping = std::get_if<Userfaultfd::Unmapped>(&event)) {
    return reach.overlaps(unmapping->range);
  }
  return std::holds_alternative<Userfaultfd::Forked>(event) && reach != mapping.addresses;
}

Range allow_write(const SharedObjects& objects, const MemoryView& view, uintptr_t page) {
  const auto found = view.mapping_from(page);
  const auto mapping = found ? objects.resolve(*found) : std::nullopt;
  if (mapping && mapping->addresses.contains(page)) {
    return mapping->addresses_of(mapping->object->allow_write(mapping->position_of(page)));
  }
  return Range::of_pages(page, 1);
}

}  // namespace

std::optional<Userfaultfd::Message> SharedMessageReader::operator()(ProcessHandle& process) {
  if (objects_.empty()) {
    return process.uffd().read();
  }
  if (!process.uffd().has_message()) {
    return std::nullopt;
  }
  const auto view = process.lasting_view();
  const bool event_expected = !listed_for_event_ && process.layout_is_changing();
  if (event_expected || listed_with_ != objects_.ever_added()) {
    listed_with_ = view ? std::optional(objects_.ever_added()) : std::nullopt;
    mappings_ = view ? objects_.mappings_in(*view) : std::vector<SharedMapping>();
    listed_for_event_ |= event_expected;
  }
  // Even a read that is meant for a fault needs it: the fault can be withdrawn, and an event come
  // in its place.
  const std::lock_guard lock(objects_.event_lock);
  auto message = process.uffd().read(
      [&](uintptr_t page) { return view ? allow_write(objects_, *view, page) : Range(); });
  if (message && !std::holds_alternative<Userfaultfd::Fault>(*message)) {
    apply(*message, process);
    listed_with_.reset();
    listed_for_event_ = false;
  }
  return message;
}

// The list is from before the read, since the thread may unmap the memory or exit straight after.
// There is none for a child that has yet to be found.
void SharedMessageReader::apply(const Userfaultfd::Message& event, ProcessHandle& process) {
  if (const auto* advice = std::get_if<Userfaultfd::Removed>(&event)) {
    await_advice(objects_, cgroup_, process, advice->range);
  } else if (!listed_with_) {
    std::ranges::for_each(objects_.all(), &SharedObject::note_all_writable);
  }
  for (const SharedMapping& mapping : mappings_) {
    if (may_lift_protection(event, mapping)) {
      mapping.object->note_all_writable();
    }
  }
}

}  // namespace spillway::pager
