#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "donor/options.h"
#include "donor/tenant.h"
#include "protocol/handshake.h"

namespace spillway {

// The hard limits on what one origin may have of a donor. They only ever refuse something new:
// a slab that is held may be a last copy, and is parked whatever its origin has on disk already.
class Quotas {
 public:
  explicit Quotas(const DonorOptions& options) : options_(options) {}

  Status open_connection(const Origin& origin);
  void close_connection(const Origin& origin);

  // How many more bytes its origin may lease for it.
  uint64_t room_for(const Tenant& tenant) const;
  // A lease counts at once. All other changes count from the next recount.
  void note_lease(const Origin& origin) { accounts_[origin].held_bytes += options_.slab_size; }
  void note_release(const Origin& origin) { ++accounts_[origin].releases; }
  // Whether many of the releases that the disk has yet to carry out may be this origin's. A lease
  // and a release are answered at once, so it could queue them without end.
  bool floods_the_disk(const Origin& origin, size_t releases_queued);
  void recount(const std::map<Token, Tenant>& tenants);

 private:
  struct Account {
    size_t connections = 0;
    size_t releases = 0;
    uint64_t held_bytes = 0;  // In memory or parked.
    uint64_t parked_bytes = 0;
    // While too much is parked: what it held when that began.
    std::optional<uint64_t> held_at_park_limit;
  };

  const DonorOptions& options_;
  std::map<Origin, Account> accounts_;
};

}  // namespace spillway
