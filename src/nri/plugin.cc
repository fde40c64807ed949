#include "nri/plugin.h"

#include <spdlog/spdlog.h>

#include "base/size.h"
#include "base/text.h"
#include "container/cgroups/cgroup.h"
#include "nri/messages.pb.h"

namespace spillway::nri {
namespace {

constexpr int kCreateEvent = 4;
constexpr int kStartEvent = 6;
constexpr int kUpdateEvent = 8;
constexpr const char* kAllowanceFile = "memory.swap.max";

template <typename Message>
Result<Message> decode(const std::string& bytes) {
  Message message;
  if (!message.ParseFromString(bytes)) {
    return failure("the runtime sent a malformed {}", message.GetTypeName());
  }
  return message;
}

uint64_t limit_in(const wire::Resources& resources) {
  return std::max<int64_t>(resources.memory().limit().value(), 0);
}

std::string recorded_allowance(const wire::Container& container) {
  const auto& files = container.on_linux().resources().unified();
  return files.contains(kAllowanceFile) ? files.at(kAllowanceFile) : "0";
}

PodContainer names_of(const wire::Pod& pod, const wire::Container& container) {
  return {.pod_namespace = pod.pod_namespace(), .pod = pod.name(), .container = container.name()};
}

// The kubelet has a cgroup for each of the lower classes, and keeps Guaranteed pods beside those.
// BestEffort containers have no limit, and so get nothing.
Applicant applicant_of(const wire::Pod& pod, const wire::Container& container) {
  return {.annotations = {pod.annotations().begin(), pod.annotations().end()},
          .container = container.name(),
          .limit = limit_in(container.on_linux().resources()),
          .is_burstable = pod.on_linux().cgroup_parent().find("burstable") != std::string::npos};
}

void record(const Grant& grant, wire::Resources& resources) {
  auto& files = *resources.mutable_unified();
  files[kAllowanceFile] = grant.allowance == kEndless ? "max" : std::to_string(grant.allowance);
  if (grant.resident != 0) {
    files["memory.high"] = std::to_string(grant.resident);
  }
}

void add_update(const wire::Container& container, const Grant& grant, wire::Updates& updates) {
  wire::Updates::Update& update = *updates.add_updates();
  update.set_container_id(container.id());
  record(grant, *update.mutable_on_linux()->mutable_resources());
}

Status cover(std::string_view file, const std::string& contents, const Path& folder,
             wire::Creation::Adjustment& adjustment) {
  const Path source = folder / file;
  TRY(make_directories(folder));
  TRY(write_file(source, contents + "\n"));
  wire::Creation::Mount& mount = *adjustment.add_mounts();
  mount.set_destination(Path("/sys/fs/cgroup") / file);
  mount.set_type("bind");
  mount.set_source(source);
  mount.add_options("bind");
  mount.add_options("ro");
  return {};
}

// Runtimes size their heaps by memory.max, or by the lesser of that and memory.high. A privileged
// container has no cgroup namespace, and finds neither file at the top of its mount.
Status show_total(const wire::Container& container, const Grant& grant, const Path& folder,
                  wire::Creation::Adjustment& adjustment) {
  const auto is_cgroups = [](const auto& space) { return space.type() == "cgroup"; };
  if (grant.allowance == 0 || std::ranges::none_of(container.on_linux().namespaces(), is_cgroups)) {
    return {};
  }
  TRY(cover("memory.high", "max", folder, adjustment));
  return grant.total == 0 ? Status()
                          : cover("memory.max", std::to_string(grant.total), folder, adjustment);
}

Result<std::string> create(const Node& node, const wire::ContainerEvent& event) {
  const NodeSettings settings = node.settings();
  const Applicant applicant = applicant_of(event.pod(), event.container());
  TRY(check_application(applicant, settings, /*has_swap=*/true));
  if (const Status fit = check_application(applicant, settings, node.has_swap()); !fit) {
    node.ask_for_swap();  // The kubelet tries again.
    return fit.error();
  }
  wire::Creation creation;
  if (const std::optional<Grant> grant = grant_for(applicant, settings)) {
    wire::Creation::Adjustment& adjustment = *creation.mutable_adjustment();
    record(*grant, *adjustment.mutable_on_linux()->mutable_resources());
    TRY(show_total(event.container(), *grant, node.shown_limits / event.container().id(),
                   adjustment));
  }
  return creation.SerializeAsString();
}

// An earlier release wrote allowances to the cgroup alone, and its containers may be using them.
uint64_t allowance_in_cgroup(const wire::Container& container) {
  const Result<Path> cgroup = Cgroup::path_of(static_cast<pid_t>(container.pid()));
  return cgroup ? to_number(read_file(*cgroup / kAllowanceFile).value_or("0")) : 0;
}

// One that the plugin would have refused runs unpaged, unless it has an allowance already.
std::optional<Grant> late_grant_for(const Applicant& applicant, const wire::Container& container,
                                    const NodeSettings& settings) {
  const Status fit = check_application(applicant, settings, /*has_swap=*/true);
  if (!fit && recorded_allowance(container) == "0" && allowance_in_cgroup(container) == 0) {
    spdlog::warn("{} gets no allowance: {}", container.name(), fit.error().message);
    return std::nullopt;
  }
  return grant_for(applicant, settings);
}

// With each resize the kubelet sends its own allowance again, which is usually zero.
std::string resize(const Node& node, const wire::ContainerEvent& event) {
  Applicant applicant = applicant_of(event.pod(), event.container());
  if (const uint64_t limit = limit_in(event.wanted()); limit != 0) {
    applicant.limit = limit;
  }
  wire::Updates updates;
  if (const std::optional<Grant> grant =
          late_grant_for(applicant, event.container(), node.settings())) {
    add_update(event.container(), *grant, updates);
  }
  return updates.SerializeAsString();
}

void report_start(const Node& node, const wire::Pod& pod, const wire::Container& container) {
  if (container.pid() == 0) {
    return;
  }
  std::error_code absent;  // Its mounts keep the files.
  std::filesystem::remove_all(node.shown_limits / container.id(), absent);
  const std::optional<Grant> grant =
      late_grant_for(applicant_of(pod, container), container, node.settings());
  if (grant ? grant->allowance != 0 : recorded_allowance(container) != "0") {
    node.on_start({.process = static_cast<pid_t>(container.pid()),
                   .names = names_of(pod, container),
                   .resident = grant ? grant->resident : 0});
  }
}

// Containers that were created or resized while no plugin was connected get their allowances now.
wire::Updates catch_up(const Node& node, const wire::Inventory& inventory) {
  const NodeSettings settings = node.settings();
  wire::Updates updates;
  for (const wire::Container& container : inventory.containers()) {
    const auto pod = std::ranges::find(inventory.pods(), container.pod_id(), &wire::Pod::id);
    if (pod == inventory.pods().end() || container.state() == wire::Container::STOPPED) {
      continue;
    }
    std::optional<Grant> grant = late_grant_for(applicant_of(*pod, container), container, settings);
    if (grant && grant->allowance != 0 && recorded_allowance(container) == "0") {
      spdlog::info("{} gets its allowance late", names_of(*pod, container).full_name());
      grant->allowance = std::max(grant->allowance, allowance_in_cgroup(container));
      add_update(container, *grant, updates);
    }
    report_start(node, *pod, container);
  }
  return updates;
}

}  // namespace

Result<std::string> Plugin::handle(std::string_view method, const std::string& argument) {
  if (method == "Configure") {
    wire::Subscription subscription;
    subscription.set_events((1 << kCreateEvent | 1 << kStartEvent | 1 << kUpdateEvent) >> 1);
    return subscription.SerializeAsString();
  }
  if (method == "Synchronize") {
    TRY_ASSIGN(const auto part, decode<wire::Inventory>(argument));
    inventory_ += argument;  // Encoded messages that are joined decode as their union.
    wire::Updates updates;
    if (!part.more()) {
      TRY_ASSIGN(const auto whole, decode<wire::Inventory>(std::exchange(inventory_, {})));
      updates = catch_up(node_, whole);
      is_synchronized_ = true;
    }
    updates.set_more(part.more());
    return updates.SerializeAsString();
  }
  if (method == "StateChange") {
    TRY_ASSIGN(const auto change, decode<wire::StateChange>(argument));
    report_start(node_, change.pod(), change.container());
    return std::string();
  }
  if (method == "CreateContainer" || method == "StartContainer" || method == "UpdateContainer") {
    TRY_ASSIGN(const auto event, decode<wire::ContainerEvent>(argument));
    if (method == "StartContainer") {
      report_start(node_, event.pod(), event.container());
      return std::string();
    }
    return method == "CreateContainer" ? create(node_, event) : resize(node_, event);
  }
  return Error{ENOSYS, fmt::format("no method is called {}", method)};
}

}  // namespace spillway::nri
