#include "cluster/host_files.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <nlohmann/json.hpp>
#include <random>
#include <sstream>

#include "base/text.h"
#include "membership/serf.h"
#include "os/system_random.h"

namespace spillway {
namespace {

constexpr uint32_t kMaxHosts = 4096;
constexpr size_t kSecretBytes = 32;
constexpr int kMostLinks = 8;
// The files that all the hosts map. A write to a mapped file on a disk can wait for its journal,
// so these are links into memory where that is possible.
constexpr std::array kSharedTables = {"links"};
constexpr std::string_view kTablePrefix = "/dev/shm/spillway-";

// Each host gets its own address in 127.0.0.0/8, from a random block, and all share four ports
// below the ephemeral range. So clusters don't collide, and nothing takes a stopped agent's port.
class Addresses {
 public:
  Addresses() {
    std::random_device random;
    first_ = std::uniform_int_distribution<uint32_t>(1 << 16, (255 << 16) - kMaxHosts)(random);
    port_ = std::uniform_int_distribution<uint32_t>(20000, 32000)(random);
  }

  // Those that save() has written there, or else new ones.
  static Addresses load(const Path& file) {
    Addresses saved;
    std::istringstream text(read_file(file).value_or(""));
    return text >> saved.first_ >> saved.port_ ? saved : Addresses();
  }
  Status save(const Path& file) const {
    return write_file(file, fmt::format("{} {}\n", first_, port_));
  }

  std::string listen(uint32_t host) const { return format(host, port_); }
  std::string metrics(uint32_t host) const { return format(host, port_ + 1); }
  std::string gossip(uint32_t host) const { return format(host, port_ + 2); }
  std::string serf_rpc(uint32_t host) const { return format(host, port_ + 3); }

 private:
  std::string format(uint32_t host, uint32_t port) const {
    const uint32_t address = first_ + host;
    return fmt::format("127.{}.{}.{}:{}", address >> 16, address >> 8 & 0xff, address & 0xff, port);
  }

  uint32_t first_;
  uint32_t port_;
};

Status check_plan(const ClusterPlan& plan) {
  if (plan.hosts == 0 || plan.hosts > kMaxHosts) {
    return failure("--hosts must be from 1 to {}, not {}", kMaxHosts, plan.hosts);
  }
  if (plan.racks == 0) {
    return failure("--racks must be at least 1");
  }
  return {};
}

bool is_ours(const struct stat& entry) {
  return entry.st_uid == 0 || entry.st_uid == ::geteuid();
}

// The group's bits stand for an ACL's too. An ordinary user's own group is trusted, since a umask
// of 002 opens all that user's folders to it.
bool others_may_write(const struct stat& folder) {
  const bool is_own_group = ::geteuid() != 0 && folder.st_gid == ::getegid();
  return (folder.st_mode & (is_own_group ? S_IWOTH : S_IWOTH | S_IWGRP)) != 0;
}

// Whoever can put a name along the path, or in the folder, chooses which files are overwritten and
// which processes are stopped. In a place such as /var/tmp, any user can have come first.
Status check_no_stranger_controls(const Path& directory, int links_left = kMostLinks) {
  Path reached;
  struct stat above {};
  struct stat entry {};
  for (const Path& name : std::filesystem::absolute(directory)) {
    const Path parent = std::exchange(reached, reached / name);
    if (::lstat(reached.c_str(), &entry) != 0) {
      return errno_failure("look at {}", reached.string());
    }
    const bool is_guarded = is_ours(entry) && (above.st_mode & S_ISVTX) != 0;
    if (!is_ours(above) || (others_may_write(above) && !is_guarded)) {
      return failure("another user can replace {}; choose another --dir", reached.string());
    }
    if (S_ISLNK(entry.st_mode)) {
      std::error_code gone;
      const Path target = parent / std::filesystem::read_symlink(reached, gone);
      TRY(links_left > 0 ? check_no_stranger_controls(target, links_left - 1)
                         : error_from_errno(ELOOP, reached.string()));
      (void)::stat(reached.c_str(), &entry);
    }
    above = entry;
  }
  return {};
}

Status check_is_ours(const Path& directory) {
  TRY(check_no_stranger_controls(directory));
  struct stat status {};
  if (::stat(directory.c_str(), &status) != 0 || status.st_uid != ::geteuid() ||
      others_may_write(status)) {
    return failure("another user owns {}, or can write there; choose another --dir",
                   directory.string());
  }
  return {};
}

// Makes each missing folder only once the one above it has been checked, and whatever the umask.
Status make_own_directory(const Path& directory) {
  Path reached;
  for (const Path& name : std::filesystem::absolute(directory)) {
    reached /= name;
    if (::mkdir(reached.c_str(), 0755) != 0 && errno != EEXIST) {
      return errno_failure("create {}", reached.string());
    }
    TRY(check_no_stranger_controls(reached));
  }
  return check_is_ours(directory);
}

Status write_secret(const Path& path) {
  const auto secret = SystemRandom().draw<std::array<unsigned char, kSecretBytes>>();
  ::unlink(path.c_str());  // A file that is there already would keep its owner and its mode.
  return write_file(path, fmt::format("{:02x}\n", fmt::join(secret, "")), 0600);
}

void link_shared_tables(const Path& directory) {
  remove_shared_tables(directory);
  for (const char* name : kSharedTables) {
    const Path link = directory / name;
    std::string target = fmt::format("{}XXXXXX", kTablePrefix);
    ::unlink(link.c_str());
    if (Fd(::mkstemp(target.data())) && ::symlink(target.c_str(), link.c_str()) != 0) {
      ::unlink(target.c_str());
    }
  }
}

std::string rack_of(const ClusterPlan& plan, uint32_t host) {
  return fmt::format("rack{}", host % plan.racks);
}

// The lines that every host has in common.
std::string shared_settings(const ClusterPlan& plan, const Addresses& addresses) {
  std::string text = fmt::format("lend = {}\ndelay_us = {}\n", plan.lend_bytes, plan.delay_us);
  if (plan.slab_bytes != 0) {
    text += fmt::format("slab = {}\n", plan.slab_bytes);
  }
  // The machine's pressure says nothing about any one of the hosts that it models.
  text += "pressure_percent = 0\n";
  text += "modelled = true\n";
  text += plan.settings + "\n";
  if (plan.serf) {
    return text;
  }
  text += "peers = [\n";
  for (uint32_t host = 0; host < plan.hosts; ++host) {
    text += fmt::format("  {{ address = \"{}\", rack = \"{}\" }},\n", addresses.listen(host),
                        rack_of(plan, host));
  }
  return text + "]\n";
}

std::string own_settings(const ClusterPlan& plan, const Addresses& addresses, uint32_t host) {
  const std::string place = plan.serf ? fmt::format(R"(serf = "{}")", addresses.serf_rpc(host))
                                      : fmt::format(R"(rack = "{}")", rack_of(plan, host));
  return fmt::format(R"(host = "host{}"
{}
listen = "{}"
metrics = "{}"
socket = "agent.sock"
pid_file = "agent.pid"
secret_file = "../secret"
disk_directory = "disk"
shared_disk = true
link_file = "../links"
)",
                     host, place, addresses.listen(host), addresses.metrics(host));
}

// A Serf agent's settings. All join the first, and the first, once restarted, joins the last.
std::string serf_settings(const ClusterPlan& plan, const Addresses& addresses, uint32_t host) {
  const nlohmann::ordered_json settings = {
      {"node_name", fmt::format("host{}", host)},
      {"tags", {{"rack", rack_of(plan, host)}}},
      {"bind", addresses.gossip(host)},
      {"rpc_addr", addresses.serf_rpc(host)},
      {"retry_join", {addresses.gossip(host == 0 ? plan.hosts - 1 : 0)}},
      {"retry_interval", "1s"}};
  return settings.dump(2) + "\n";
}

HostFiles files_of(const Path& directory, size_t host) {
  return {std::filesystem::absolute(directory) / fmt::format("host{}", host)};
}

}  // namespace

Result<std::vector<HostFiles>> write_cluster(const ClusterPlan& plan, Identity identity) {
  TRY(check_plan(plan));
  TRY(make_own_directory(plan.directory));
  const Path address_file = plan.directory / "addresses";
  const Addresses addresses =
      identity == Identity::kKept ? Addresses::load(address_file) : Addresses();
  TRY(addresses.save(address_file));
  const std::string shared = shared_settings(plan, addresses);
  std::vector<HostFiles> hosts;
  for (uint32_t host = 0; host < plan.hosts; ++host) {
    HostFiles& files = hosts.emplace_back(files_of(plan.directory, host));
    TRY(make_own_directory(files.directory));
    TRY(write_file(files.config(), own_settings(plan, addresses, host) + shared));
    if (plan.serf) {
      TRY_ASSIGN(files.serf_rpc, Address::parse(addresses.serf_rpc(host)));
      TRY(write_file(files.serf_config(), serf_settings(plan, addresses, host)));
      ::unlink((files.directory / "disk" / kSerfRollFile).c_str());  // An earlier cluster's.
    }
  }
  TRY(identity == Identity::kKept ? Status() : write_secret(plan.directory / "secret"));
  link_shared_tables(plan.directory);
  return hosts;
}

void remove_shared_tables(const Path& directory) {
  for (const char* name : kSharedTables) {
    std::error_code no_link;
    const Path target = std::filesystem::read_symlink(directory / name, no_link);
    if (target.lexically_normal().string().starts_with(kTablePrefix)) {
      ::unlink(target.c_str());
      ::unlink((directory / name).c_str());
    }
  }
}

Result<std::vector<HostFiles>> find_hosts(const Path& directory) {
  std::vector<HostFiles> hosts;
  const Result<std::vector<Path>> entries = list_folder(directory);
  for (const Path& entry : entries.value_or({})) {
    const std::string name = entry.filename();
    const auto number =
        name.starts_with("host") ? parse_number<size_t>(name.substr(4)) : std::nullopt;
    if (number && ::access(files_of(directory, *number).config().c_str(), F_OK) == 0) {
      hosts.push_back(files_of(directory, *number));
      TRY(check_is_ours(hosts.back().directory));
    }
  }
  if (hosts.empty()) {
    return error_from_errno(entries ? ENOENT : entries.error().code,
                            fmt::format("no cluster in {}: host0/agent.toml", directory.string()));
  }
  return hosts;
}

}  // namespace spillway
