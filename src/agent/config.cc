#include "agent/config.h"

#include <sys/stat.h>

#include <algorithm>
#include <climits>
#include <sstream>

#include "agent/settings_reader.h"
#include "base/removed_pager.h"
#include "base/text.h"
#include "block/kernel_device.h"
#include "container/cgroups/cgroup_files.h"
#include "os/service_manager.h"

namespace spillway {
namespace {

constexpr Duration kShortestLease = 3s;  // An idle volume speaks every 2 s.
constexpr const char* kDefaultDiskDirectory = "/var/lib/spillway";
constexpr uint64_t kDefaultDiskLimit = 64 * kGiB;
constexpr uint64_t kMinSlabSize = 64 * kKiB;
constexpr uint64_t kHostsToFillParking = 4;
constexpr uint32_t kLargestReservePercent = 50;
constexpr size_t kMinSecretLength = 16;
constexpr uint32_t kMaxSwapAreas = 16;  // The kernel has room for little over twenty in all.
constexpr uint64_t kLeastDefaultSwap = 4 * kGiB;
constexpr uint64_t kMinAreaSize = 8 * kMiB;
constexpr uint64_t kMaxAreaSize = 8192 * kGiB;
constexpr uint32_t kMaxTotalMultiple = 100;
constexpr uint32_t kMaxDelayMicroseconds = 1'000'000;

// Reads a string setting with Value::parse.
template <typename Value, typename Target>
void read_parsed(SettingsReader& in, const char* key, Target& target) {
  in.parsed(key, [&](std::string_view text) -> Status {
    TRY_ASSIGN(target, Value::parse(text));
    return {};
  });
}

std::string own_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

std::istringstream without_byte_order_mark(const std::string& text) {
  constexpr std::string_view kMark = "\xEF\xBB\xBF";
  return std::istringstream(text.substr(text.starts_with(kMark) ? kMark.size() : 0));
}

std::vector<std::string> words_outside_comments(const std::string& text) {
  std::vector<std::string> found;
  std::istringstream words = without_byte_order_mark(text);
  for (std::string word; words >> word;) {
    if (word.starts_with('#')) {
      std::getline(words, word);
    } else {
      found.push_back(word);
    }
  }
  return found;
}

// Serf's key may begin with #, so that begins a comment only if the file has another word.
Result<std::string> read_serf_key(const Path& path) {
  TRY_ASSIGN(const std::string text, read_file(path));
  if (const std::vector<std::string> words = words_outside_comments(text); !words.empty()) {
    return words.front();
  }
  if (std::string key; without_byte_order_mark(text) >> key) {
    return key;
  }
  return failure("the file is empty");
}

Result<ClusterSecrets> read_secrets(const Path& path) {
  TRY_ASSIGN(const std::string text, read_file(path));
  if (struct stat file{}; ::stat(path.c_str(), &file) == 0 && (file.st_mode & S_IRWXO) != 0) {
    return failure("every user may open {0}; run `chmod 600 {0}`", path.string());
  }
  ClusterSecrets secrets = words_outside_comments(text);
  const auto is_fit = [](const std::string& secret) {
    return secret.size() >= kMinSecretLength &&
           std::ranges::all_of(secret, [](char letter) { return letter > ' ' && letter <= '~'; });
  };
  if (secrets.empty() || !std::ranges::all_of(secrets, is_fit)) {
    return failure(
        "{} needs a secret, and each must be at least {} printable characters, as from `openssl "
        "rand -hex 32`; a word that begins with # begins a comment",
        path.string(), kMinSecretLength);
  }
  return secrets;
}

void read_identity(SettingsReader& in, AgentConfig& config) {
  if (!in.has("serf")) {
    in.require({"rack"});
  }
  in.require({"listen", "secret_file"});
  config.donor.site.host = own_host_name();
  in.text("host", config.donor.site.host);
  in.text("rack", config.donor.site.rack);
  in.text("zone", config.donor.site.zone);
  read_parsed<Address>(in, "listen", config.donor.listen);
  read_parsed<Address>(in, "metrics", config.metrics);
  in.flag("metrics_show_pods", config.metrics_show_pods);
  in.path("socket", config.socket);
  in.path("pid_file", config.pid_file);
  in.parsed("operator_key", [&](std::string_view hex) -> Status {
    PublicKey& key = config.donor.operator_key;
    bool is_sound = hex.size() == 2 * key.size();
    for (size_t i = 0; is_sound && i < key.size(); ++i) {
      key[i] = static_cast<std::byte>(to_number(hex.substr(2 * i, 2), 16));
    }
    is_sound &= hex == fmt::format("{:02x}", fmt::join(key, ""));
    return is_sound ? Status()
                    : failure("expected the 64 digits that `spillway forget --key` prints");
  });
}

void read_membership(SettingsReader& in, MembershipOptions& membership) {
  in.each_table("peers", [&](SettingsReader& peer) {
    Candidate& candidate = membership.peers.emplace_back();
    peer.require({"address"});
    read_parsed<Address>(peer, "address", candidate.address);
    peer.text("rack", candidate.rack);
  });
  DnsOptions dns;
  read_parsed<DnsName>(in, "dns", dns.name);
  in.seconds("dns_interval_seconds", dns.interval);
  if (in.has("dns")) {
    membership.dns = dns;
  }
}

void read_serf(SettingsReader& in, AgentConfig& config) {
  SerfOptions serf{.roll_file = config.terms.system.disk_directory / kSerfRollFile};
  read_parsed<Address>(in, "serf", serf.access.rpc);
  Path key_file;
  in.path("serf_auth_file", key_file);
  if (!key_file.empty()) {
    if (const Result<std::string> key = read_serf_key(key_file)) {
      serf.access.auth_key = *key;
    } else {
      in.reject("serf_auth_file", key.error().message);
    }
  }
  if (in.has("serf")) {
    config.membership.serf = serf;
  }
}

// An operator who has one of these learns more than that it is unknown.
void refuse_removed_settings(SettingsReader& in) {
  constexpr auto kRemedies = std::to_array<std::pair<const char*, std::string_view>>(
      {{"pager_cpus", kPagerWasRemoved},
       {"trust_io_uring", kPagerWasRemoved},
       {"partial_cores", kPagerWasRemoved},
       {"write_behind", "it has been removed, and had no effect. Leave it out"},
       {"overtime_seconds", "it has been removed, and had no effect. Leave it out"},
       {"containerd_state", "it has been removed. Leave it out; NRI tells the pods' names"},
       {"disk_copy", "it has been removed. Leave it out; donors hold every copy"},
       {"disk_board", "it has been removed. Set `shared_disk = true` instead"},
       {"unsaved_floor", "it has been removed. Set `unsaved_limit` instead"}});
  for (const auto& [key, remedy] : kRemedies) {
    if (in.has(key)) {
      in.reject(key, remedy);
    }
  }
}

void read_lending(SettingsReader& in, AgentConfig& config) {
  DonorOptions& donor = config.donor;
  in.size("lend", donor.offer);
  in.size("lend_locally", config.local_loans.limit);
  in.size("loan_return_rate", config.local_loans.return_rate);
  config.terms.lends_locally = config.local_loans.limit != 0;
  in.size("slab", donor.slab_size);
  if (donor.slab_size < kMinSlabSize || donor.slab_size > kMaxSlabSize ||
      donor.slab_size % kPageSize != 0) {
    in.reject("slab", fmt::format("expected whole pages, from {} to {}", format_size(kMinSlabSize),
                                  format_size(kMaxSlabSize)));
  }
  in.seconds("lease_seconds", donor.lease);
  donor.lease = std::max(donor.lease, kShortestLease);
  Duration grace{};
  in.seconds("park_grace_seconds", grace);
  if (grace != 0s) {
    donor.park_grace = grace;
  }
  in.size("park_limit", config.park_limit);
  donor.has_disk = config.park_limit > 0;
  if (!donor.has_disk) {  // For Ledger::find_disk_for().
    config.park_limit = config.terms.system.disk_limit;
  }
  in.size("unsaved_limit", donor.unsaved_limit);
  in.flag("shared_disk", donor.disk_is_shared);
}

void read_quotas(SettingsReader& in, AgentConfig& config) {
  DonorOptions& donor = config.donor;
  in.number("reserve_percent", donor.reserve_percent, 0, kLargestReservePercent);
  in.size("volume_limit", donor.volume_limit);
  in.size("host_limit", donor.host_limit);
  donor.host_park_limit = config.park_limit / kHostsToFillParking;
  in.size("host_park_limit", donor.host_park_limit);
  in.number("host_connections", donor.host_connections, 1, UINT32_MAX);
}

void read_reclaiming(SettingsReader& in, AgentConfig& config) {
  if (in.has("headroom")) {
    in.size("headroom", config.governor.headroom.emplace());
  }
  in.flag("keep_active_cache", config.governor.keep_active_cache);
  in.number("pressure_percent", config.governor.pressure_percent, 0, 100);
  in.seconds("calm_seconds", config.governor.calm_period);
  in.path("watch_cgroup", config.watched_cgroup);
  if (const auto memory = read_memory(config.watched_cgroup); !memory) {
    in.reject("watch_cgroup", memory.error().message);
  }
}

void read_borrowing(SettingsReader& in, Terms& terms) {
  terms.system.disk_directory = kDefaultDiskDirectory;
  terms.system.disk_limit = kDefaultDiskLimit;
  in.path("disk_directory", terms.system.disk_directory);
  in.size("disk_limit", terms.system.disk_limit);
  read_parsed<Protection>(in, "protection", terms.protection);
  in.size("borrow_limit", terms.borrow_limit);
  in.size("repair_rate", terms.repair_rate);
  if (terms.repair_rate < kMiB) {
    in.reject("repair_rate", "expected at least 1M");
  }
  in.seconds("repair_after_seconds", terms.repair_after);
  in.seconds("read_deadline_seconds", terms.read_deadline);
  in.seconds("refusal_grace_seconds", terms.refusal_grace);
}

void read_swap(SettingsReader& in, AgentConfig& config) {
  swap::Settings& swap = config.swap;
  swap.host = config.donor.site.host;
  swap.agent_socket = config.socket;
  in.parsed("engine", [&](std::string_view name) -> Status {
    if (name != "swap") {
      return failure("{}", name == "userfaultfd" ? kPagerWasRemoved : R"(expected "swap")");
    }
    config.names_engine = true;
    return {};
  });
  in.flag("kubelet_allows_swap", config.kubelet_allows_swap);
  swap.size = std::max<uint64_t>(kLeastDefaultSwap, ::sysconf(_SC_PHYS_PAGES) * kPageSize);
  in.number("swap_areas", swap.areas, 1, kMaxSwapAreas);
  in.size("swap_size", swap.size);
  if (swap.area_size() < kMinAreaSize || swap.area_size() > kMaxAreaSize) {
    in.reject("swap_size",
              fmt::format("expected {} to {} for each of {} areas", format_size(kMinAreaSize),
                          format_size(kMaxAreaSize), swap.areas));
  }
  in.parsed("swap_transport", [&](std::string_view name) -> Status {
    TRY(block::parse_transport(name));
    swap.transport = name;
    return {};
  });
  in.size("huge_page_size", swap.huge_page_size);
  if (const uint64_t size = swap.huge_page_size;
      size != 0 && (!std::has_single_bit(size) || size < 16 * kKiB || size > kMiB)) {
    in.reject("huge_page_size", "expected 0, or a power of two from 16K to 1M");
  }
  in.flag("page_whole_host", swap.page_whole_host);
  in.flag("modelled", swap.modelled);
  // Version 1's fence writes every cgroup in sight, and in a sandbox those may be other tenants'.
  swap.is_fenced_though_modelled = !config.names_engine && was_booted_by_systemd();
  in.flag("compressed_tier", swap.compressed_tier);
  if (swap.compressed_tier && !host_has_cgroup_v2()) {
    in.reject("compressed_tier", "it needs cgroup v2, since v1 charges zswap's memory to nobody");
  }
}

void read_attach_scope(SettingsReader& in, AttachScope& scope) {
  using Pods = AttachScope::Pods;
  static const std::map<std::string, Pods> kClasses = {{"kubernetes:guaranteed", Pods::kGuaranteed},
                                                       {"kubernetes:burstable", Pods::kBurstable},
                                                       {"kubernetes:all", Pods::kAll}};
  std::string text;
  in.text("attach_under", text);
  if (kClasses.contains(text)) {
    scope.pods = kClasses.at(text);
  } else if (text.starts_with("kubernetes:")) {
    in.reject("attach_under",
              "expected kubernetes:guaranteed, kubernetes:burstable or kubernetes:all");
  } else if (!text.empty()) {
    in.path("attach_under", scope.root);
  }
  if (!scope.empty() && !host_has_cgroup_v2()) {
    in.reject("attach_under", "it needs cgroup v2. On v1, use `spillway run` or `spillway attach`");
  }
}

void read_link_model(SettingsReader& in, LinkOptions& links) {
  uint32_t delay = 0;
  in.number("delay_us", delay, 0, kMaxDelayMicroseconds);
  links.delay = std::chrono::microseconds(delay);
  in.size("host_link", links.host_rate);
  in.size("rack_link", links.rack_rate);
  in.path("link_file", links.shared_file);
  if (links.host_rate != 0 || links.rack_rate != 0) {
    in.require({"link_file"});
  }
}

}  // namespace

Result<AgentConfig> parse_config(const Path& file, std::string_view text) {
  AgentConfig config{.file = file, .text = std::string(text)};
  TRY(SettingsReader::read(file, text, [&](SettingsReader& in) {
    refuse_removed_settings(in);
    read_identity(in, config);
    in.path("secret_file", config.secret_file);
    read_membership(in, config.membership);
    read_borrowing(in, config.terms);
    read_lending(in, config);
    read_quotas(in, config);
    read_reclaiming(in, config);
    read_swap(in, config);
    // Modelled hosts lend from a disk that is no host's own.
    config.disk_floor_percent = config.swap.modelled ? 0 : config.disk_floor_percent;
    in.number("disk_floor_percent", config.disk_floor_percent, 0, 100);
    in.flag("never_cloned", config.never_cloned);
    read_attach_scope(in, config.attach_scope);
    in.number("total_multiple", config.total_multiple, 0, kMaxTotalMultiple);
    read_serf(in, config);
    read_link_model(in, config.terms.system.links);
  }));
  if (config.membership.dns) {
    config.membership.dns->answer_file = config.terms.system.disk_directory / "dns-peers";
  }
  config.terms.system.site = config.donor.site;
  config.terms.slab_size = config.local_loans.slab_size = config.donor.slab_size;
  const LinkOptions& links = config.terms.system.links;
  config.swap.of_volumes = {{swap::kProtectionSetting, config.terms.protection.to_string()},
                            {"slab", std::to_string(config.terms.slab_size)},
                            {"delay_us", std::to_string(links.delay / 1us)},
                            {"host_link", std::to_string(links.host_rate)},
                            {"rack_link", std::to_string(links.rack_rate)},
                            {"link_file", links.shared_file}};
  config.local_loans.system = config.terms.system;
  return config;
}

Result<AgentConfig> load_config(const Path& file) {
  TRY_ASSIGN(const std::string text, read_file(file));
  TRY_ASSIGN(AgentConfig config, parse_config(file, text));
  Result<ClusterSecrets> secrets = read_secrets(config.secret_file);
  if (!secrets) {
    return secrets.error().within(fmt::format("{}: secret_file", file.string()));
  }
  config.terms.secrets = config.donor.secrets = *secrets;
  return config;
}

std::vector<std::string> changes_needing_restart(const AgentConfig& running,
                                                 const AgentConfig& wanted) {
  std::vector<std::string> keys = SettingsReader::differences(running.text, wanted.text);
  for (const char* reloaded : {"secret_file", "peers", "dns", "dns_interval_seconds"}) {
    std::erase(keys, reloaded);
  }
  return keys;
}

}  // namespace spillway
