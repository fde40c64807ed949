#include "pager/eviction/held_mutexes.h"

#include "pager/faults/page_installer.h"

namespace spillway::pager {
namespace {

void install_at_once(const PageInPath& path, std::span<Transfer> transfers) {
  PageInstaller installer(path);
  for (Transfer& transfer : transfers) {
    transfer.holds_up_eviction = true;
    installer.install(transfer, 0s);
    PageInstaller::wake(transfer);
  }
}

}  // namespace

void fetch_back(const PageInPath& path, const SpaceRegistry::Pointer& space, uintptr_t base,
                const PageSet& pages) {
  if (!pages.empty()) {
    std::vector<Transfer> transfers;
    claim_pages_out(space, base, pages, path.backing.slots(), transfers);
    install_at_once(path, transfers);
  }
}

void fetch_held_mutexes(const PageInPath& path, ExitPages& exit_pages,
                        const SpaceRegistry::Pointer& space, const InjectedContext& injected) {
  std::map<uintptr_t, PageSet> tried;  // A page that is lost stays out.
  // Each mutex that comes back may lead to others.
  while (true) {
    std::vector<Transfer> transfers;
    for (const auto& [base, pages] : exit_pages.found_late(space->process().pid(), injected)) {
      claim_pages_out(space, base, pages - tried[base], path.backing.slots(), transfers);
    }
    if (transfers.empty()) {
      return;
    }
    for (const Transfer& transfer : transfers) {
      tried[transfer.base] |= transfer.pages;
    }
    install_at_once(path, transfers);
  }
}

}  // namespace spillway::pager
