#pragma once

#include <list>
#include <map>
#include <optional>

#include "control/messages.h"
#include "top/fetch.h"

namespace spillway::top {

enum class Scope : uint8_t { kHost, kCluster };

struct Reading {
  Instant at;
  HostStatus status;
};

// What is known of one host. Rates come from the difference between its two readings.
struct Sight {
  std::string name;               // Its address, until it has answered.
  std::optional<Reading> latest;  // None if it did not answer the last time,
  std::string trouble;            // and this says how.
  std::optional<Reading> earlier;
};

// Asks this host's agent for its status; and for the cluster, asks it who the others are and then
// each of them, at their metrics addresses. Nothing blocks.
class Sampler {
 public:
  Sampler(EventLoop& loop, Path agent) : loop_(loop), agent_(std::move(agent)) {}

  // Abandons any round that is under way.
  void start_round(Scope scope);
  bool is_busy() const { return !fetches_.empty(); }

  const Sight& own() const { return own_; }
  // This host first.
  std::vector<const Sight*> sights() const;
  // The hosts that borrow from those that have answered, but are not among the sights. Nothing is
  // known of their pages' protection.
  std::vector<BorrowingHost> unseen_borrowers() const;
  // All that the donors hold, but for the volumes that some agent lists. Nobody has said how well
  // those pages are protected.
  uint64_t unaccounted_bytes() const;
  // The part of that whose volumes are silent, and whose hosts do not answer either.
  uint64_t bytes_of_absent_hosts() const;
  // Why the other hosts could not be listed; empty if they could.
  const std::string& trouble() const { return trouble_; }

 private:
  void fetch(std::unique_ptr<Stream> stream, std::string request, Fetch::Done done);
  void record(Sight& sight, const Result<std::string>& line);
  void list_others();
  void take_list(const Result<std::vector<Address>>& targets);
  void ask_others();
  void ask_unseen_borrowers();

  EventLoop& loop_;
  Path agent_;
  Sight own_{.name = "this host"};
  std::map<Address, Sight> others_;
  std::vector<Address> unasked_;
  std::map<Address, Sight> unlisted_;  // Asked only because they borrow.
  bool has_asked_unlisted_ = false;
  std::string trouble_;
  std::list<std::optional<Fetch>> fetches_;
};

}  // namespace spillway::top
