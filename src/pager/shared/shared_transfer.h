#pragma once

#include "pager/shared/shared_objects.h"
#include "pager/spaces/transfer.h"

// A transfer of shared pages is on its object's page map, and its base is an position. These hide
// that from those who install it, and serve for a transfer of private pages too.
namespace spillway::pager {

// From copy_pages(), for zeros: the place is one for unregister_if_stray().
constexpr int kStrayMapping = EMEDIUMTYPE;

inline PageMap& map_of(const Transfer& transfer) {
  return transfer.shared ? transfer.shared->object->map() : transfer.space->map();
}

// Where a page of the transfer's region is in the transfer's process.
inline uintptr_t address_of(const Transfer& transfer, size_t page) {
  const uintptr_t position = transfer.base + page * kPageSize;
  return transfer.shared ? transfer.shared->address_of(position) : position;
}

// The page of the region on which a thread has faulted.
inline size_t demanded_page(const Transfer& transfer) {
  return (transfer.demand->page - address_of(transfer, 0)) / kPageSize;
}

// Userfaultfd::copy(), for a run of the transfer's pages. It fails with ENOENT unless they are
// still mapped. The region's `copies_in_flight` must count it.
Userfaultfd::Progress copy_pages(const SharedObjects& objects, const Transfer& transfer, Range to,
                                 const std::byte* from);

// Userfaultfd::poison(), in the same way. It needs the LayoutLock exclusively.
bool poison_demanded_page(const Transfer& transfer);

// The shared mapping in which a fault lies, or null for private memory. The thread is then among
// the object's waiters. It fails if there is no telling, and the thread must then fault again:
// taken for private, an evicted shared page would be filled with zeros. It needs the LayoutLock.
Result<std::shared_ptr<const SharedMapping>> route_fault(const SharedObjects& objects,
                                                         const std::shared_ptr<PagedSpace>& space,
                                                         uintptr_t page);

// Claims all the shared pages that are out and that the process maps, one region at a time, and
// hands them to `install` for as long as that returns true.
bool claim_shared_pages_out(const SharedObjects& objects, const std::shared_ptr<PagedSpace>& space,
                            Slots& slots,
                            const std::function<bool(std::span<const Transfer>)>& install);

}  // namespace spillway::pager
