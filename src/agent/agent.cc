#include "agent/agent.h"

#include <spdlog/spdlog.h>

#include "agent/host_secret.h"
#include "agent/lasting_memory.h"
#include "agent/metrics.h"
#include "base/text.h"
#include "control/figures.h"
#include "control/targets.h"
#include "os/direct_disk.h"
#include "os/pid_file.h"
#include "os/tcp.h"
#include "protocol/handshake.h"
#include "swap/folder.h"

namespace spillway {
namespace {

// Borrowers wait meanwhile, and a disk that hangs must not hold up a restart.
constexpr Duration kLongestHandover = 500ms;

std::vector<std::string> fingerprints_of(const ClusterSecrets& secrets) {
  std::vector<std::string> fingerprints(secrets.size());
  std::ranges::transform(secrets, fingerprints.begin(), fingerprint_of);
  return fingerprints;
}

// Silent ones too: nobody here can tell a paused borrower from one whose host has died.
std::vector<BorrowingHost> hosts_of(const std::vector<TenantStats>& tenants, uint16_t port) {
  std::map<std::string_view, BorrowingHost> by_name;
  for (const TenantStats& tenant : tenants) {
    BorrowingHost& entry = by_name[tenant.host];
    entry = {tenant.host,
             {tenant.origin.ip, port},
             entry.lent_bytes + tenant.lent_bytes + tenant.parked_bytes};
  }
  std::vector<BorrowingHost> hosts;
  for (auto& [name, entry] : by_name) {
    hosts.push_back(std::move(entry));
  }
  return hosts;
}

std::vector<Holding> holdings_of(const std::vector<TenantStats>& tenants) {
  std::vector<Holding> holdings(tenants.size());
  std::ranges::transform(tenants, holdings.begin(), [](const TenantStats& tenant) {
    return Holding{tenant.id, tenant.lent_bytes + tenant.parked_bytes,
                   tenant.is_silent ? tenant.host : ""};
  });
  return holdings;
}

VolumeStats totals_of(VolumeStats counters, const std::vector<BorrowerStatus>& borrowers) {
  for (const BorrowerStatus& borrower : borrowers) {
    add_present_state(counters, borrower.volume);
  }
  return counters;
}

uint64_t sum_of_allowances(const std::vector<ContainerStatus>& containers, uint64_t swap_size) {
  uint64_t sum = 0;
  for (const ContainerStatus& container : containers) {
    sum += container.stats.allowance_bytes != 0 ? container.stats.allowance_bytes : swap_size;
  }
  return sum;
}

template <typename Answer>
std::function<void(const Status&)> answer_with(const ControlServer::Reply& reply) {
  return [reply](const Status& done) {
    reply(done ? Message(Answer{}) : Refusal{done.error().message, done.error().code == kNotYet});
  };
}

}  // namespace

Result<std::unique_ptr<Agent>> Agent::start(EventLoop& loop, AgentConfig config) {
  std::unique_ptr<Agent> agent(new Agent(loop, std::move(config)));
  TRY(agent->swap_fitness_.take_privileges());
  if (!agent->config_.pid_file.empty()) {
    TRY_ASSIGN(agent->pid_file_, claim_pid_file(agent->config_.pid_file));
  }
  TRY(make_directories(agent->config_.terms.system.disk_directory));
  TRY(agent->find_rack());
  TRY(agent->start_lending());
  agent->start_swap();
  TRY(agent->start_serving());
  return agent;
}

Status Agent::find_rack() {
  Site& site = config_.donor.site;
  if (site.rack.empty()) {
    TRY_ASSIGN(const RackTag tag, rack_from_serf(config_.membership.serf.value()));
    site.rack = tag.name;
    config_.terms.system.site = site;
    rack_source_ = tag.is_from_earlier_boot ? RackSource::kEarlierBoot : RackSource::kSerf;
  }
  for (const std::string& name : {site.host, site.rack}) {
    if (name.size() > sizeof(Name) || name.find('\0') != std::string::npos) {
      return failure("the name of a host or a rack can have at most {} bytes, and no zero byte",
                     sizeof(Name));
    }
  }
  if (!site.zone.empty() && (site.rack.size() + site.zone.size() >= sizeof(Name) ||
                             site.zone.find('\0') != std::string::npos)) {
    return failure(
        "the names of a rack and its zone can have at most {} bytes together, and no zero byte",
        sizeof(Name) - 1);
  }
  return {};
}

// Copies that borrowers believe to be in different racks must be so.
void Agent::hear_rack(const std::string& rack) {
  if (rack_source_ == RackSource::kConfiguration) {
    return;
  }
  const RackSource source =
      rack == config_.donor.site.rack ? RackSource::kSerf : RackSource::kContradicted;
  if (std::exchange(rack_source_, source) != source) {
    offer_->set_suspended(source == RackSource::kContradicted);
  }
}

Status Agent::start_lending() {
  const SystemOptions system{.disk_directory = config_.terms.system.disk_directory,
                             .disk_limit = config_.park_limit,
                             .site = config_.donor.site,
                             .slab_folder = slab_folder_of(config_),
                             .memory_folder = memory_folder_of(config_),
                             .earlier_slab_folders = slab_folders_of_same_port(config_)};
  TRY_ASSIGN(system_, SystemEnvironment::create(loop_, system, SystemEnvironment::Lends::kYes));
  system_->disk().set_floor(config_.disk_floor_percent);
  config_.donor.host_secret = load_host_secret(system.disk_directory);
  config_.donor.repair_rate = config_.terms.repair_rate;
  config_.donor.is_own_volume = [this](VolumeId id) { return roster_ && roster_->lists(id); };
  config_.donor.is_peer = [this](const Address& address) {
    return roster_ &&
           std::ranges::count(roster_->terms().candidates, address, &Candidate::address) != 0;
  };
  config_.donor.answer_whose = [this](const WhoseQuestion& question) {
    if (roster_ && question.lacks_report != 0) {
      roster_->reaper().repeat_reports_of(question.volume);
    }
    return roster_ ? roster_->answer_whose(question.id) : WhoseAnswer();
  };
  TRY_ASSIGN(donor_, Donor::start(system_->environment(), config_.donor));
  offer_.emplace(loop_, *donor_, local_loans_, config_.governor, config_.watched_cgroup);
  if (rack_source_ == RackSource::kEarlierBoot) {
    spdlog::warn("lending nothing until Serf confirms that this host is still in {}",
                 config_.donor.site.rack);
    offer_->set_suspended(true);
  }
  return {};
}

void Agent::start_swap() {
  swap_.emplace(loop_, config_.swap, swap_fitness_);
  // An allowance alone does not ask for swap. But modelled hosts share one machine, and take its
  // swap only when asked.
  if (!config_.swap.modelled || !config_.attach_scope.empty()) {
    is_starting_ = !swap::folder::is_created();
    // Each container that asks is told again if this fails.
    swap_->need_swap([this](const Status&) { is_starting_ = false; });
  }
  swap_containers_.emplace(loop_, config_, *swap_, local_loans_, [this](const LoanGrant& grant) {
    const uint32_t areas = swap_->areas();
    for (uint32_t area = 0; area < areas; ++area) {
      roster_->send_to(swap::folder::volume_of(area), grant);
    }
  });
  dead_page_watch_.emplace(loop_, *roster_, *swap_containers_, *swap_);
}

Status Agent::start_serving() {
  TRY_ASSIGN(records_, BorrowerRecords::open(config_.socket, config_.terms.system.disk_directory,
                                             fmt::format("{} at {}", config_.donor.site.host,
                                                         config_.donor.listen.to_string()),
                                             config_.never_cloned));
  folder_cleanup_.emplace(loop_, config_.terms.system.disk_directory);
  roster_.emplace(system_->environment(), *records_);
  membership_.emplace(
      loop_, config_.membership, Candidate{donor_->address(), config_.donor.site.rack},
      [this] { publish_terms(); }, std::bind_front(&Agent::hear_rack, this));
  publish_terms();
  if (config_.metrics) {
    TRY(serve_metrics(*config_.metrics));
  }
  const ControlServer::Handlers handlers{.command = std::bind_front(&Agent::obey, this),
                                         .borrower = std::bind_front(&Roster::admit, &*roster_)};
  TRY_ASSIGN(control_, ControlServer::open(loop_, config_.socket, handlers));
  spdlog::info("{} in {} listens on {}, offers {} and knows {} peers", config_.donor.site.host,
               config_.donor.site.rack, donor_->address().to_string(),
               format_size(donor_->stats().offer_bytes), roster_->terms().candidates.size());
  return {};
}

Status Agent::serve_metrics(const Address& address) {
  using Reply = MetricsServer::Reply;
  const auto metrics = [this](const Reply& reply) {
    report([this, reply](HostStatus shown) {
      reply(format_metrics(for_strangers(std::move(shown), config_.metrics_show_pods)));
    });
  };
  const auto status = [this](const Reply& reply) {
    report([this, reply](HostStatus shown) {
      reply(encode_message(for_strangers(std::move(shown), config_.metrics_show_pods)));
    });
  };
  const auto targets = [this](const Reply& reply) {
    reply(encode_targets(roster_->terms().candidates, metrics_->address().port));
  };
  TRY_ASSIGN(metrics_, MetricsServer::open(system_->environment(), address,
                                           {{"/metrics", {"text/plain; version=0.0.4", metrics}},
                                            {"/status", {"application/json", status}},
                                            {"/targets", {"application/json", targets}}}));
  return {};
}

Status Agent::reload() {
  Result<AgentConfig> config = load_config(config_.file);
  if (!config) {
    spdlog::error("keeping the old configuration: {}", config.error().message);
    return config.error();
  }
  needs_restart_ = changes_needing_restart(config_, *config);
  if (!needs_restart_.empty()) {
    spdlog::warn("these settings have changed, and need a restart: {}",
                 fmt::join(needs_restart_, ", "));
  }
  wanted_swap_ = config->swap;
  config_.terms.secrets = std::move(config->terms.secrets);
  membership_->reconfigure(std::move(config->membership));
  publish_terms();
  donor_->set_secrets(config_.terms.secrets);
  spdlog::info("reloaded: {} peers and the secrets {}", roster_->terms().candidates.size(),
               fmt::join(fingerprints_of(config_.terms.secrets), ", "));
  return {};
}

bool Agent::can_hand_over() const {
  const Result<AgentConfig> next = load_config(config_.file);
  return system_->environment().memory.is_lasting() && next && can_take_over_slabs(config_, *next);
}

void Agent::prepare_to_stop(Stop kind) {
  hands_over_ = kind == Stop::kForRestart && can_hand_over();
  if (!swap_containers_->list().empty()) {
    is_calling_loans_ = true;
    local_loans_.reclaim(UINT64_MAX, [this](const Result<uint64_t>& freed) {
      is_calling_loans_ = false;
      if (!freed) {
        spdlog::warn("stopping, though {}", freed.error().message);
      }
    });
  }
  if (hands_over_ || donor_->is_all_on_disk()) {
    return;
  }
  spdlog::warn(
      "stopping once {} of unsaved pages are on this host's disk, or their borrowers have moved "
      "them. If that does not end, make room in `disk_directory`: a kill loses these copies",
      format_size(donor_->stats().unsaved_bytes));
  offer_->drain();
  donor_->prepare_to_stop();
}

void Agent::finish_stopping() {
  const DonorStats held = donor_->stats();
  donor_->begin_handover();
  const Instant end = loop_.now() + kLongestHandover;
  while (!donor_->has_handed_over() && loop_.now() < end) {
    loop_.turn(end - loop_.now());
  }
  if (hands_over_) {
    spdlog::info("leaving {} in memory for the next agent", format_size(held.lent_bytes));
    return;
  }
  donor_->leave_no_memory();
  if (held.volumes == 0) {
    spdlog::info("stopping, with nothing lent");
    return;
  }
  spdlog::warn(
      "stopping with {} lent, which costs {} a copy while this agent is away. Stop no other until "
      "that is repaired, and next time run `spillway drain` first",
      format_size(held.lent_bytes + held.parked_bytes), count_of(held.volumes, "volume"));
}

void Agent::publish_terms() {
  Terms terms = config_.terms;
  terms.agent = donor_->address();
  terms.candidates = membership_->candidates();
  if (!rack_finder_ && membership_->follows_dns() && !terms.candidates.empty()) {
    Address own = donor_->address();
    if (own.is_wildcard()) {
      own = Address::parse(own_address_towards(terms.candidates.front().address)).value_or(own);
    }
    rack_finder_.emplace(system_->environment(), Candidate{own, config_.donor.site.rack},
                         config_.terms.secrets, [this] { publish_terms(); });
  }
  if (rack_finder_) {
    rack_finder_->add_racks(terms.candidates);
  }
  roster_->set_terms(std::move(terms));
}

void Agent::attach(AttachRequest request, const SwapContainers::Done& done) {
  const Result<Path> cgroup = Cgroup::find(request.cgroup, request.cgroup_id);
  if (!cgroup) {
    return done(cgroup.error());
  }
  request.cgroup = *cgroup;
  swap_containers_->admit(request, done);
}

void Agent::detach(const DetachRequest& request, const SwapContainers::Done& done) {
  const Result<Path> cgroup = Cgroup::find(request.cgroup, request.cgroup_id);
  if (!cgroup) {
    return done(cgroup.error());
  }
  swap_containers_->let_go(*cgroup, done);
}

void Agent::obey(const Message& request, const ControlServer::Reply& reply) {
  if (const auto* reclaim = std::get_if<ReclaimRequest>(&request)) {
    return offer_->reclaim(std::min<uint64_t>(reclaim->bytes, INT64_MAX),
                           [reply](const Result<ReclaimReport>& report) {
                             reply(report ? Message(*report) : Refusal{report.error().message});
                           });
  }
  if (const auto* container = std::get_if<AttachRequest>(&request)) {
    return attach(*container, answer_with<Attached>(reply));
  }
  if (const auto* container = std::get_if<DetachRequest>(&request)) {
    return detach(*container, answer_with<Detached>(reply));
  }
  if (std::holds_alternative<SwapRequest>(request)) {
    return swap_->need_swap(answer_with<SwapIsOn>(reply));
  }
  if (const auto* forget = std::get_if<ForgetRequest>(&request)) {
    Forgotten done{.releases = roster_->reaper().sign_releases(forget->volumes)};
    for (const VolumeId volume : forget->volumes) {
      std::ranges::copy(donor_->forget(forget->host, volume), std::back_inserter(done.deleted));
    }
    return reply(done);
  }
  if (const auto* lend = std::get_if<LendRequest>(&request)) {
    spdlog::info("told to offer {}", format_size(lend->bytes));
    offer_->lend(lend->bytes);
  } else if (std::holds_alternative<DrainRequest>(request)) {
    spdlog::info("told to drain: asking {} to move {} away",
                 count_of(donor_->stats().volumes, "volume"),
                 format_size(donor_->stats().lent_bytes + donor_->stats().parked_bytes));
    offer_->drain();
  } else if (std::holds_alternative<ReloadRequest>(request)) {
    if (const Status reloaded = reload(); !reloaded) {
      return reply(Refusal{reloaded.error().message});
    }
  } else if (!std::holds_alternative<StatusRequest>(request)) {
    return reply(Refusal{"that message is not a request"});
  }
  report(reply);
}

std::vector<std::string> Agent::needs_restart() const {
  std::vector<std::string> settings = needs_restart_;
  if (rack_source_ == RackSource::kContradicted) {
    settings.emplace_back("rack");
  }
  return settings;
}

std::string Agent::swap_obstacle() const {
  const Status fit = swap_fitness_.check_quickly();
  return fit ? "" : fit.error().message;
}

void Agent::report(std::function<void(const HostStatus&)> done) {
  roster_->survey([this, done = std::move(done)](const std::vector<BorrowerStatus>& borrowers) {
    const std::vector<TenantStats> tenants = donor_->tenants();
    const std::vector<ContainerStatus> containers = swap_containers_->list();
    const uint64_t swap_size = swap_->is_on() ? swap_->in_force().size : 0;
    done({.site = config_.donor.site,
          .listen = donor_->address().to_string(),
          .metrics = metrics_ ? metrics_->address().to_string() : "",
          .version = SPILLWAY_VERSION,
          .protocol = kProtocolVersion,
          .secrets = fingerprints_of(config_.terms.secrets),
          .slab_bytes = config_.donor.slab_size,
          .disk_floor_percent = config_.disk_floor_percent,
          .peers = roster_->terms().candidates.size(),
          .peers_stale = membership_->is_stale(),
          .starting = is_starting(),
          .draining = offer_->is_draining(),
          .swap_lacks_server = swap_->lacks_server(),
          .swap_lacks_standby = swap_->lacks_standby(),
          .swap_size_bytes = swap_size,
          .swap_allowed_bytes = sum_of_allowances(containers, swap_size),
          .swap_obstacle = swap_obstacle(),
          .needs_restart = needs_restart(),
          .needs_swap_off = swap_->holds_back(wanted_swap_),
          .donor = donor_->stats(),
          .local_loans = local_loans_.stats(),
          .tenants = tenants,
          .lent_to = hosts_of(tenants, metrics_ ? metrics_->address().port : 0),
          .holdings = holdings_of(tenants),
          .borrowers = borrowers,
          .containers = containers,
          .totals = totals_of(roster_->totals(), borrowers)});
  });
}

}  // namespace spillway
