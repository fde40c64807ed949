#include "pager/shared/shared_transfer.h"

namespace spillway::pager {
namespace {

bool is_private_and_out(PagedSpace& space, uintptr_t page) {
  Region* region = space.map().find(page);
  if (region == nullptr) {
    return false;
  }
  const std::lock_guard lock(*region);
  return region->out().has(index_in_region(page));
}

// Whether the address still leads to the shared page that it did. No change to the layout touches
// an object's page map, so this is asked before each ioctl, while no event can be read.
bool is_still_mapped(const Transfer& transfer, uintptr_t address) {
  const auto view = transfer.space->process().lasting_view();
  const auto now = view ? view->mapping_from(address) : std::nullopt;
  return now && now->range.contains(address) &&
         now->shared_inode == transfer.shared->object->inode() &&
         SharedObject::kOrigin + now->offset + (address - now->range.start) ==
             transfer.shared->position_of(address);
}

// Zeros can be claimed for private memory that is not registered. That can be unmapped without an
// event, and a shared mapping can grow over its place without one. The zeros would then fill a page
// that is out. Returns the error with which to refuse them, if any.
int check_zeros_miss_objects(const SharedObjects& objects, ProcessHandle& process, uintptr_t page) {
  switch (process.uffd().state_of(Range::of_pages(page, 1))) {
    case Userfaultfd::State::kRegistered:
      return 0;
    case Userfaultfd::State::kChanging:
      return EAGAIN;
    case Userfaultfd::State::kGone:
      return ESRCH;
    case Userfaultfd::State::kUnregistered:
      break;
  }
  // Other shared memory may have been registered by accident, and its faults have to be served. But
  // in a private mapping of a file, zeros would hide what the file holds.
  const auto view = process.uffd().is_registered_shared(page) ? process.lasting_view() : nullptr;
  const auto mapping = view ? view->mapping_from(page) : std::nullopt;
  const auto shared = mapping ? objects.resolve(*mapping) : std::nullopt;
  if (!mapping || (shared && page < shared->addresses.end)) {
    return ENOENT;
  }
  return mapping->shared_inode != 0 ? 0 : kStrayMapping;
}

}  // namespace

Userfaultfd::Progress copy_pages(const SharedObjects& objects, const Transfer& transfer, Range to,
                                 const std::byte* from) {
  const Userfaultfd& uffd = transfer.space->process().uffd();
  if (!transfer.shared) {
    const int error = transfer.zeros()
                          ? check_zeros_miss_objects(objects, transfer.space->process(), to.start)
                          : 0;
    return error == 0 ? uffd.copy(to, from) : Userfaultfd::Progress{.error = error};
  }
  if (!is_still_mapped(transfer, to.start)) {
    return {.error = transfer.space->process().gone() ? ESRCH : ENOENT};
  }
  SharedObject& object = *transfer.shared->object;
  const PageSet pages = PageSet::within(transfer.base, transfer.shared->positions_of(to));
  const bool to_be_written =
      transfer.zeros() || transfer.for_writing || (transfer.demand && transfer.demand->write);
  if (!to_be_written && (pages - object.read_only(transfer.base)).empty()) {
    return uffd.copy(to, from, Userfaultfd::Access::kProtected);
  }
  object.note_writable(transfer.base, pages);
  return uffd.copy(to, from);
}

bool poison_demanded_page(const Transfer& transfer) {
  const Userfaultfd& uffd = transfer.space->process().uffd();
  const uintptr_t page = transfer.demand->page;
  if (transfer.shared) {
    if (!is_still_mapped(transfer, page)) {
      return false;
    }
    transfer.shared->object->allow_write(transfer.shared->position_of(page));
  }
  // The kernel puts no poison in a marker's place.
  uffd.allow_writes(Range::of_pages(page, 1));
  const bool poisoned = uffd.poison(page).pages > 0;
  if (!poisoned && !transfer.shared) {
    PageMap& map = transfer.space->map();
    Region& region = *map.find(page);
    mark(map, transfer.base, region, PageSet::only(index_in_region(page)) & region.out(), uffd);
  }
  return poisoned;
}

Result<std::shared_ptr<const SharedMapping>> route_fault(const SharedObjects& objects,
                                                         const std::shared_ptr<PagedSpace>& space,
                                                         uintptr_t page) {
  if (is_private_and_out(*space, page)) {
    return nullptr;
  }
  const auto view = space->process().lasting_view();
  const auto mapping = view ? view->mapping_from(page) : std::nullopt;
  auto shared = mapping ? objects.resolve(*mapping) : std::nullopt;
  if (!mapping || !mapping->range.contains(page)) {
    return failure("nothing is known to be mapped there");
  }
  // What has been added to an object's file since it was taken on is not paged.
  if (!shared || !shared->addresses.contains(page)) {
    return nullptr;
  }
  shared->object->add_waiter(space, page, shared->position_of(page));
  return std::make_shared<const SharedMapping>(*std::move(shared));
}

bool claim_shared_pages_out(const SharedObjects& objects, const std::shared_ptr<PagedSpace>& space,
                            Slots& slots,
                            const std::function<bool(std::span<const Transfer>)>& install) {
  const auto view = objects.empty() ? nullptr : space->process().lasting_view();
  for (SharedMapping& found : view ? objects.mappings_in(*view) : std::vector<SharedMapping>()) {
    const auto mapping = std::make_shared<const SharedMapping>(std::move(found));
    std::vector<uintptr_t> bases;
    mapping->object->for_each(mapping->positions(),
                              [&](uintptr_t base, const Region&) { bases.push_back(base); });
    for (const uintptr_t base : bases) {
      std::vector<Transfer> transfers;
      mapping->object->for_each(region_range(base), [&](uintptr_t, Region& region) {
        const PageSet pages = region.unclaimed() & PageSet::within(base, mapping->positions());
        claim_in_batches(space, base, region, pages, slots, transfers);
      });
      std::ranges::for_each(transfers, [&](Transfer& transfer) { transfer.shared = mapping; });
      if (!install(transfers)) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace spillway::pager
