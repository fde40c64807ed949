#pragma once

#include <functional>
#include <list>
#include <memory>

#include "donor/fetch.h"

namespace spillway {

// A donor's part as an heir. It takes orders for copies, leases their slabs, and runs a few at a
// time, the most urgent first.
class Fetcher {
 public:
  Fetcher(Ledger& ledger, WritePolicy& writes, PeerLinks& links);

  // For a kFetch whose `heir` is this donor, and whose sender has the right to it. An order for a
  // copy that is there, or on its way, is answered like the first. `done` may be called at once.
  // If the fetch fails, its slab is released.
  void order(Tenant& tenant, const Charter& charter, const FetchOrder& order, Fetch::Done done);
  // A slab that is being filled cannot be parked, so a reclaim must not wait for one.
  void fail_all();

 private:
  Outcome make_room(Tenant& tenant, const Charter& charter, const FetchOrder& order);
  void review();
  void finish_ended();
  void start_more();

  Ledger& ledger_;
  WritePolicy& writes_;
  PeerLinks& links_;
  std::list<std::shared_ptr<Fetch>> fetches_;  // By need, and then by age.
  std::unique_ptr<Timer> change_timer_;
  std::unique_ptr<Timer> review_timer_;
};

// The order and the charter in the body of a kFetch, if the order names two or three of its hosts.
// For an owner, the heir is the host with that token and slab id.
struct ParsedFetch {
  FetchOrder order;
  Charter charter;
};
std::optional<ParsedFetch> parse_fetch(Bytes body, SlabId slab, const Tenant* owner);

}  // namespace spillway
