#include "control/messages.h"

#include <nlohmann/json.hpp>

#include "control/figures.h"
#include "protocol/handshake.h"

namespace spillway {
namespace {

using Json = nlohmann::json;

// In the order of Message's alternatives.
constexpr std::array<std::string_view, std::variant_size_v<Message>> kTypeNames = {
    "refusal",      "status",   "lend",     "drain",     "reclaim",      "host",
    "reclaimed",    "borrow",   "terms",    "enrolment", "stats_wanted", "stats",
    "repair_share", "attach",   "attached", "reload",    "loan",         "loan_grant",
    "detach",       "detached", "forget",   "forgotten", "swap",         "swap_is_on"};

// Each describe() lists a type's fields once, for writing and reading alike.
template <typename T>
concept Empty = std::is_empty_v<T>;

void describe(Empty auto& /*message*/, auto&& /*field*/) {}

void describe(Refusal& refusal, auto&& field) {
  field("error", refusal.error);
  field("is_temporary", refusal.is_temporary);
}

void describe(LendRequest& request, auto&& field) {
  field("bytes", request.bytes);
}

void describe(ReclaimRequest& request, auto&& field) {
  field("bytes", request.bytes);
}

void describe(PodContainer& names, auto&& field) {
  field("namespace", names.pod_namespace);
  field("pod", names.pod);
  field("container", names.container);
}

void describe(AttachRequest& request, auto&& field) {
  field("cgroup", request.cgroup);
  field("cgroup_id", request.cgroup_id);
  describe(request.pod, field);
  field("resident", request.resident);
  field("total", request.total);
  field("name", request.name);
  field("protection", request.protection);
  field("borrow_limit", request.borrow_limit);
  field("disk_limit", request.disk_limit);
  field("supervisor", request.supervisor);
  field("total_multiple", request.total_multiple);
}

void describe(DetachRequest& request, auto&& field) {
  field("cgroup", request.cgroup);
  field("cgroup_id", request.cgroup_id);
}

void describe(ForgetRequest& request, auto&& field) {
  field("host", request.host);
  field("volumes", request.volumes);
}

void describe(VolumeReport& report, auto&& field) {
  field("volume_id", report.volume);
  field("bytes", report.bytes);
}

void describe(SignedRelease& release, auto&& field) {
  field("volume_key", release.volume);
  field("signature", release.signature);
}

void describe(Forgotten& forgotten, auto&& field) {
  field("deleted", forgotten.deleted);
  field("releases", forgotten.releases);
}

void describe(RepairShare& share, auto&& field) {
  field("bytes_per_second", share.bytes_per_second);
}

void describe(LocalLoan& loan, auto&& field) {
  field("loan_wanted_bytes", loan.wanted);
  field("loan_bytes", loan.held);
  field("loan_used_bytes", loan.used);
}

void describe(LoanGrant& grant, auto&& field) {
  field("bytes", grant.bytes);
  field("time_for_donors_ns", grant.time_for_donors);
  field("call_is_open", grant.call_is_open);
  field("carries_loans", grant.carries_loans);
}

void describe(ReclaimReport& report, auto&& field) {
  field("freed_bytes", report.freed_bytes);
  field("parked_bytes", report.parked_bytes);
  field("overdue_bytes", report.overdue_bytes);
  field("took_ns", report.took);
  field("is_late", report.is_late);
}

void describe(VolumeStats& stats, auto&& field) {
  for (const auto& figure : kVolumeFigures) {
    field(figure.name, stats.*figure.value);
  }
  field("waiting_for_room", stats.waiting_for_room);
  field("fault_waits", stats.waits.counts);
  field("fault_wait_ns", stats.waits.total);
}

void describe(BorrowerStatus& status, auto&& field) {
  field("pid", status.pid);
  field("name", status.name);
  field("volume_id", status.id);
  field("protection", status.protection);
  field("responsive", status.responsive);
  field("awaits_revival", status.awaits_revival);
  describe(status.volume, field);
}

void describe(ContainerStatus& status, auto&& field) {
  field("cgroup_id", status.id);
  field("cgroup", status.cgroup);
  field("pid", status.pid);
  field("name", status.name);
  describe(status.pod, field);
  for (const auto& figure : kContainerFigures) {
    field(figure.name, status.stats.*figure.value);
  }
  describe(status.loan, field);
}

void describe(TenantStats& tenant, auto&& field) {
  field("name", tenant.name);
  field("lent_bytes", tenant.lent_bytes);
  field("parked_bytes", tenant.parked_bytes);
  field("connected", tenant.connected);
}

void describe(BorrowingHost& borrowing, auto&& field) {
  field("host", borrowing.host);
  field("metrics", borrowing.metrics);
  field("lent_bytes", borrowing.lent_bytes);
}

void describe(Holding& holding, auto&& field) {
  field("volume_id", holding.id);
  field("bytes", holding.bytes);
  field("silent_host", holding.silent_host);
}

void describe(Site& site, auto&& field) {
  field("host", site.host);
  field("rack", site.rack);
  field("zone", site.zone);
}

void describe(HostStatus& status, auto&& field) {
  describe(status.site, field);
  field("listen", status.listen);
  field("metrics", status.metrics);
  field("version", status.version);
  field("protocol", status.protocol);
  field("secrets", status.secrets);
  field("slab_bytes", status.slab_bytes);
  field("disk_floor_percent", status.disk_floor_percent);
  field("peers", status.peers);
  field("peers_stale", status.peers_stale);
  field("starting", status.starting);
  field("draining", status.draining);
  field("swap_lacks_server", status.swap_lacks_server);
  field("swap_lacks_standby", status.swap_lacks_standby);
  field("swap_size_bytes", status.swap_size_bytes);
  field("swap_allowed_bytes", status.swap_allowed_bytes);
  field("swap_obstacle", status.swap_obstacle);
  field("needs_restart", status.needs_restart);
  field("needs_swap_off", status.needs_swap_off);
  for (const auto& figure : kDonorFigures) {
    field(figure.name, status.donor.*figure.value);
  }
  for (const auto& figure : kLocalLoanFigures) {
    field(figure.name, status.local_loans.*figure.value);
  }
  field("tenants", status.tenants);
  field("lent_to", status.lent_to);
  field("holdings", status.holdings);
  field("borrowers", status.borrowers);
  field("containers", status.containers);
  field("totals", status.totals);
}

void describe(Candidate& candidate, auto&& field) {
  field("address", candidate.address);
  field("rack", candidate.rack);
}

void describe(BorrowRequest& request, auto&& field) {
  field("marker", request.marker);
}

void describe(Terms& terms, auto&& field) {
  describe(terms.system.site, field);
  field("disk_directory", terms.system.disk_directory);
  field("disk_limit", terms.system.disk_limit);
  field("delay_ns", terms.system.links.delay);
  field("host_link", terms.system.links.host_rate);
  field("rack_link", terms.system.links.rack_rate);
  field("link_file", terms.system.links.shared_file);
  field("secrets", terms.secrets);
  field("candidates", terms.candidates);
  field("agent", terms.agent);
  field("protection", terms.protection);
  field("slab_size", terms.slab_size);
  field("borrow_limit", terms.borrow_limit);
  field("repair_rate", terms.repair_rate);
  field("repair_after_ns", terms.repair_after);
  field("read_deadline_ns", terms.read_deadline);
  field("refusal_grace_ns", terms.refusal_grace);
  field("lends_locally", terms.lends_locally);
}

void describe(Enrolment& enrolment, auto&& field) {
  field("name", enrolment.name);
  field("protection", enrolment.protection);
  field("credential", enrolment.credential);
  field("donors", enrolment.donors);
  field("repairing", enrolment.repairing);
  field("lock_file", enrolment.life_lock.file_id);
  field("lock_offset", enrolment.life_lock.offset);
  field("own_pid", enrolment.own_pid);
  field("own_start", enrolment.own_start);
  field("own_namespace", enrolment.own_namespace);
  field("marker", enrolment.marker);
  field("closed", enrolment.closed);
}

void describe(BorrowerRecord& record, auto&& field) {
  field("host", record.host);
  field("own_address", record.own_address);
  field("socket", record.socket);
  field("boot", record.process.boot);
  field("boot_is_the_kernels", record.process.boot_is_the_kernels);
  field("namespaces", record.process.namespaces);
  field("pid", record.process.pid);
  field("started", record.process.started);
  field("disk_lock_file", record.disk_lock.file);
  field("disk_lock_device", record.disk_lock.device);
  field("enrolled", record.enrolled);
  describe(record.enrolment, field);
  field("exited", record.exited);
}

struct AnyField {
  void operator()(const char* /*name*/, auto& /*member*/) const {}
};

template <typename T>
concept Described = requires(T value) {
  describe(value, AnyField());
};

template <typename T>
concept Textual = requires {
  T::parse("");
};

template <typename T>
concept List = std::same_as<T, std::vector<typename T::value_type>>;

template <typename T>
Json write(T value) {
  if constexpr (Described<T>) {
    Json object = Json::object();
    describe(value,
             [&](const char* name, auto& member) { object[name] = write(std::move(member)); });
    return object;
  } else if constexpr (List<T>) {
    Json array = Json::array();
    for (auto& element : value) {
      array.push_back(write(std::move(element)));
    }
    return array;
  } else if constexpr (Textual<T>) {
    return value.to_string();
  } else if constexpr (std::same_as<T, Duration>) {
    return value.count();
  } else {
    return value;
  }
}

// A missing field keeps its default, so a running borrower and an upgraded agent still agree.
// Throws, as the JSON library does, on a field of the wrong kind.
template <typename T>
void read(const Json& json, T& value) {
  if constexpr (Described<T>) {
    describe(value, [&](const char* name, auto& member) {
      if (json.contains(name)) {
        read(json[name], member);
      }
    });
  } else if constexpr (List<T>) {
    for (const Json& element : json) {
      read(element, value.emplace_back());
    }
  } else if constexpr (Textual<T>) {
    const Result<T> parsed = T::parse(json.get<std::string>());
    value = parsed ? *parsed : throw std::invalid_argument(parsed.error().message);
  } else if constexpr (std::same_as<T, Duration> || std::same_as<T, uint64_t>) {
    value = T(json.get_ref<const Json::number_unsigned_t&>());
  } else {
    json.get_to(value);
  }
}

template <size_t kIndex = 0>
Result<Message> blank_message(std::string_view type) {
  if constexpr (kIndex == kTypeNames.size()) {
    return failure("unknown type '{}'", type);
  } else {
    return type == kTypeNames[kIndex] ? Message(std::in_place_index<kIndex>)
                                      : blank_message<kIndex + 1>(type);
  }
}

std::string dump(const Json& json, int indent) {
  return json.dump(indent, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
}

}  // namespace

std::string BorrowerStatus::condition() const {
  if (!responsive) {
    return "not answering";
  }
  if (volume.lost_bytes != 0) {
    return "HAS LOST PAGES";
  }
  if (volume.unreachable_bytes != 0) {
    return "PAGES UNREACHABLE";
  }
  if (volume.waiting_for_room) {
    return "waiting for room";
  }
  if (volume.degraded_bytes > volume.crowded_bytes) {
    return "repairing";
  }
  if (volume.makeshift_bytes != 0) {
    return "short of hosts, racks or room";
  }
  return volume.slow_donors != 0 ? "avoiding a slow donor" : "protected";
}

uint64_t disk_lock_number(const Enrolment& enrolment) {
  return static_cast<uint64_t>(volume_id_for(enrolment.credential));
}

std::string encode_message(const Message& message) {
  Json json = std::visit([](const auto& body) { return write(body); }, message);
  json["type"] = kTypeNames[message.index()];
  return dump(json, -1);
}

Result<Message> decode_message(std::string_view line) {
  try {
    const Json json = Json::parse(line);
    TRY_ASSIGN(Message message, blank_message(json.at("type").get<std::string>()));
    std::visit([&](auto& body) { read(json, body); }, message);
    return message;
  } catch (const std::exception& error) {
    return failure("bad message: {}", error.what());
  }
}

std::string encode_record(const BorrowerRecord& record) {
  return dump(write(record), -1);
}

Result<BorrowerRecord> decode_record(std::string_view line) {
  try {
    BorrowerRecord record;
    read(Json::parse(line), record);
    return record;
  } catch (const std::exception& error) {
    return failure("bad record: {}", error.what());
  }
}

std::string to_indented_json(const HostStatus& status) {
  return dump(write(status), 2);
}

}  // namespace spillway
