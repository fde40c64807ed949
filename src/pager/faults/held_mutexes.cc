#include "pager/faults/held_mutexes.h"

#include "pager/faults/page_installer.h"

namespace spillway::pager {

void fetch_held_mutexes(Services& services, const AddressSpaces::Pointer& space,
                        const Helper& helper) {
  std::map<uintptr_t, PageSet> tried;  // A page that is lost stays out.
  // Each mutex that comes back may lead to others.
  while (true) {
    std::vector<Transfer> transfers;
    for (const auto& [base, pages] : services.exit_pages.of_mutexes(space->process(), helper)) {
      claim_pages_out(space, base, pages - tried[base], services.backing.slots(), transfers);
    }
    if (transfers.empty()) {
      return;
    }
    PageInstaller installer(services);
    for (Transfer& transfer : transfers) {
      tried[transfer.base] |= transfer.pages;
      transfer.holds_up_eviction = true;
      installer.install(transfer, 0s);
      PageInstaller::wake(transfer);
    }
  }
}

}  // namespace spillway::pager
