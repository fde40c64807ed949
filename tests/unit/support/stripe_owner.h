#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/call.h"
#include "protocol/peer_messages.h"
#include "support/test_cluster.h"

namespace spillway {

// A borrower that handles its stripes by hand, so that a test decides every step. Its charters name
// all the cluster's donors in order: donor i has seat i mod 3, and a rack of its own. Stripe n has
// slab id n everywhere.
class StripeOwner {
 public:
  struct Reply {
    std::optional<Outcome> outcome;  // None until it has come.
    std::vector<std::byte> contents;

    Doubts doubts() const { return decode<Doubts>(contents).value(); }
  };
  using Pending = std::shared_ptr<const Reply>;

  StripeOwner(TestCluster& cluster, Custody custody, uint64_t slab_size, uint8_t identity = 1);
  ~StripeOwner();

  sim::Machine& machine() { return machine_; }
  const SigningKey& key() const { return key_; }
  Charter charter(uint32_t stripe) const;
  // What fill() writes.
  std::vector<std::byte> contents(uint32_t stripe) const;

  // These return at once. They call the donor first, if need be.
  Pending send(size_t donor, Kind kind, uint32_t stripe, Bytes body = {}, Bytes payload = {});
  Pending start_write(size_t donor, uint32_t stripe, uint32_t offset, Bytes bytes);
  Pending order(size_t heir, uint32_t stripe, FetchOrder order);
  // These run the world until they are done.
  Outcome await(const Pending& reply, Duration limit = 1min);
  Outcome ask(size_t donor, Kind kind, uint32_t stripe, Bytes body = {});
  // Leases the stripe's slab on the first donors, gives them the charter and writes all of it.
  void fill(uint32_t stripe, size_t copies = 3);
  // None if any read fails.
  std::optional<std::vector<std::byte>> read(size_t donor, uint32_t stripe);
  // The donor's latest welcome or notice, after a ping. None if that has no such slab, or it does
  // not answer. A lease brings neither, so hang up first to hear of a slab that has not changed.
  std::optional<SlabReport> report(size_t donor, uint32_t stripe);

  // Ends all its calls, and so lets its leases run out.
  void hang_up();

  Address agent;  // For its charters.

 private:
  class Line;

  TestCluster& cluster_;
  sim::Machine& machine_;
  Custody custody_;
  uint32_t slab_size_;
  Digest credential_;
  SigningKey key_;
  Name names_;
  std::vector<Token> tokens_;
  uint32_t epoch_ = 0;
  std::map<size_t, std::unique_ptr<Line>> lines_;
  std::unique_ptr<Timer> renewal_;
};

}  // namespace spillway
