#pragma once

#include <memory>
#include <optional>

#include "agent/config.h"
#include "agent/control_server.h"
#include "agent/dead_page_watch.h"
#include "agent/metrics_server.h"
#include "agent/offer_keeper.h"
#include "agent/roster.h"
#include "agent/swap_containers.h"
#include "agent/swap_host.h"
#include "agent/volume_folder_cleanup.h"
#include "membership/rack_finder.h"

namespace spillway {

// One host's part in the cluster: it lends memory, knows the peers, and looks after the host's own
// borrowers. All of it runs on one event loop, which must outlive it and not turn after it.
class Agent {
 public:
  // The control socket appears last: once it exists, everything is served.
  static Result<std::unique_ptr<Agent>> start(EventLoop& loop, AgentConfig config);

  // Whether it turns swap on at its start, and the first attempt has yet to end.
  bool is_starting() const { return is_starting_; }

  // Reads the configuration again, for the secrets and the peers; the rest needs a restart. If it
  // has an error, which is also logged, nothing changes.
  Status reload();

  // A restart leaves the slabs in memory, if the next agent will be able to take them over.
  enum class Stop : uint8_t { kForGood, kForRestart };

  // Starts to save, or have moved, the pages that are in this host's memory alone, and to call
  // the local loans that only an agent can take back.
  void prepare_to_stop(Stop kind);
  bool may_stop() const { return (hands_over_ || donor_->is_all_on_disk()) && !is_calling_loans_; }
  // Logs what stopping now will cost. Only the destructor may follow.
  void finish_stopping();

 private:
  // Where the rack in use comes from. In the last two cases nothing is lent.
  enum class RackSource : uint8_t { kConfiguration, kSerf, kEarlierBoot, kContradicted };

  Agent(EventLoop& loop, AgentConfig config)
      : loop_(loop), config_(std::move(config)), local_loans_(loop, config_.local_loans) {}

  bool can_hand_over() const;
  Status find_rack();
  void hear_rack(const std::string& rack);
  Status start_lending();
  Status start_serving();
  void start_swap();
  Status serve_metrics(const Address& address);
  void publish_terms();
  void attach(AttachRequest request, const SwapContainers::Done& done);
  void detach(const DetachRequest& request, const SwapContainers::Done& done);
  void obey(const Message& request, const ControlServer::Reply& reply);
  std::vector<std::string> needs_restart() const;
  std::string swap_obstacle() const;
  void report(std::function<void(const HostStatus&)> done);

  EventLoop& loop_;
  AgentConfig config_;
  std::vector<std::string> needs_restart_;
  swap::Settings wanted_swap_ = config_.swap;  // As of the last reload.
  RackSource rack_source_ = RackSource::kConfiguration;
  bool is_starting_ = false;
  LocalLoans local_loans_;
  bool is_calling_loans_ = false;
  bool hands_over_ = false;
  Fd pid_file_;
  std::unique_ptr<SystemEnvironment> system_;
  std::unique_ptr<Donor> donor_;
  std::optional<OfferKeeper> offer_;
  std::unique_ptr<BorrowerRecords> records_;
  std::optional<Roster> roster_;
  std::optional<VolumeFolderCleanup> folder_cleanup_;
  std::optional<Membership> membership_;
  std::optional<RackFinder> rack_finder_;  // Once there is a DNS name.
  std::unique_ptr<MetricsServer> metrics_;
  SwapFitness swap_fitness_{config_};
  std::optional<SwapHost> swap_;
  std::optional<SwapContainers> swap_containers_;
  std::optional<DeadPageWatch> dead_page_watch_;
  std::unique_ptr<ControlServer> control_;
};

}  // namespace spillway
