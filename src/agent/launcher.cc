#include "agent/launcher.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <climits>
#include <csignal>

#include "adviser/record.h"
#include "container/cgroups/cgroup.h"
#include "oci/opt_out.h"
#include "os/pidfd.h"
#include "os/spawn.h"

namespace spillway {
namespace {

// The program's path is taken now: after an upgrade, the link would name a deleted file.
std::vector<std::string> common_command(const AgentConfig& config) {
  std::vector<std::string> words = {std::filesystem::read_symlink("/proc/self/exe"), "attach",
                                    "--announce", "--agent=" + config.socket.string()};
  if (config.trust_io_uring) {
    words.emplace_back("--trust-io-uring");
  }
  if (config.partial_cores) {
    words.emplace_back("--partial-cores");
  }
  return words;
}

std::vector<std::string> command_for(std::vector<std::string> words, const AttachRequest& request,
                                     uint32_t total_multiple) {
  words.push_back("--cgroup=" + request.cgroup.string());
  words.push_back(fmt::format("--borrow-limit={}", request.borrow_limit));
  words.push_back(fmt::format("--disk-limit={}", request.disk_limit));
  if (request.resident != 0) {
    words.push_back(fmt::format("--memory={}", request.resident));
  } else if (request.total != 0) {
    words.push_back(fmt::format("--total={}", request.total));
  } else {
    words.push_back(fmt::format("--total-multiple={}", total_multiple));
  }
  if (!request.bundle.empty()) {
    words.push_back("--bundle=" + request.bundle.string());
  }
  if (request.process != 0) {
    words.push_back(fmt::format("--first-process={}", request.process));
  }
  if (request.pager_cpus.is_limited()) {
    words.push_back("--pager-cpus=" + request.pager_cpus.to_string());
  }
  if (!request.name.empty()) {
    words.push_back("--name=" + request.name);
  }
  if (!request.protection.empty()) {
    words.push_back("--protection=" + request.protection);
  }
  if (request.trust_io_uring) {
    words.emplace_back("--trust-io-uring");
  }
  return words;
}

}  // namespace

Status check_total(const AttachRequest& request, uint32_t total_multiple) {
  if (request.total == 0) {
    return {};
  }
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(request.cgroup));
  const std::optional<uint64_t> limit = adviser::owners_limit_of(cgroup);
  if (limit && request.total < *limit) {
    return failure("the total includes the container's limit of {}, so it cannot be less",
                   format_size(*limit));
  }
  if (limit && total_multiple != 0 && request.total > *limit * total_multiple) {
    return failure("this host allows a total of at most {} times the container's limit of {}",
                   total_multiple, format_size(*limit));
  }
  return {};
}

Launcher::Launcher(EventLoop& loop, const AgentConfig& config)
    : loop_(loop),
      command_(common_command(config)),
      total_multiple_(config.total_multiple),
      pager_cpus_(config.pager_cpus) {}

Result<Launcher::CgroupId> Launcher::identify(const Path& cgroup) {
  struct stat status {};
  if (::stat(cgroup.c_str(), &status) < 0) {
    return errno_failure("find the cgroup {}", cgroup.string());
  }
  return CgroupId{status.st_ino};
}

void Launcher::launch(const AttachRequest& request, Done done) {
  const Result<CgroupId> id = identify(request.cgroup);
  if (!id) {
    return done(id.error());
  }
  if (const Status allowed = check_total(request, total_multiple_); !allowed) {
    return done(allowed);
  }
  const auto earlier = children_.find(*id);
  if (earlier == children_.end()) {
    return start(*id, {request, std::move(done)});
  }
  Child& child = earlier->second;
  if (child.successor) {
    return done(failure("{} is waiting for a pager already", request.cgroup.string()));
  }
  child.successor = {request, std::move(done)};
  (void)send_signal(child.process, SIGTERM);
}

void Launcher::launch_if_new(const AttachRequest& request) {
  const Path& cgroup = request.cgroup;
  std::erase_if(retry_at_, [now = loop_.now()](const auto& entry) { return entry.second <= now; });
  const Result<CgroupId> id = identify(cgroup);
  if (!id || retry_at_.contains(*id) || adviser::has_record(cgroup) || oci::has_opted_out(cgroup)) {
    return;
  }
  if (const auto earlier = children_.find(*id); earlier != children_.end()) {
    Child& child = earlier->second;
    const bool is_starting = static_cast<bool>(child.output);
    if (is_starting || child.successor || Cgroup::is_claimed(cgroup)) {
      return;
    }
    const pid_t pid = child.pid;
    leaving_.emplace(pid, std::move(child));
    children_.erase(earlier);
  }
  const auto note_failure = [this, id = *id, cgroup](const Status& attached) {
    const auto child = children_.find(id);
    if (!attached && (child == children_.end() || !child->second.successor) && identify(cgroup) &&
        !oci::has_opted_out(cgroup)) {
      spdlog::warn("{} has no pager, and is tried again in {} s: {}", cgroup.string(),
                   kRetryAttachAfter / 1s, attached.error().message);
      retry_at_[id] = loop_.now() + kRetryAttachAfter;
    }
  };
  start(*id, {request, note_failure});
}

void Launcher::let_go(const Path& cgroup, Done done) {
  const Result<CgroupId> id = identify(cgroup);
  const auto child = id ? children_.find(*id) : children_.end();
  if (child == children_.end()) {
    return done(Cgroup::is_claimed(cgroup)
                    ? failure("this agent did not start the pager of {}", cgroup.string())
                    : Status());
  }
  child->second.on_exit = std::move(done);
  (void)send_signal(child->second.process, SIGTERM);
}

void Launcher::start(CgroupId id, Order order) {
  order.request.pager_cpus = std::min(order.request.pager_cpus, pager_cpus_);
  Child& child = children_[id] = {.order = std::move(order)};
  if (const Status spawned = spawn(id, child); !spawned) {
    if (child.pid != 0) {  // It has no terms yet, so it has not touched the container.
      ::kill(child.pid, SIGKILL);
      ::waitpid(child.pid, nullptr, 0);
    }
    children_.extract(id).mapped().order.done(spawned);
  }
}

Status Launcher::spawn(CgroupId id, Child& child) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK) < 0) {
    return errno_failure("start a pager");
  }
  child.output.reset(ends[0]);
  TRY_ASSIGN(
      child.pid,
      spawn_independent(command_for(command_, child.order.request, total_multiple_), Fd(ends[1])));
  TRY_ASSIGN(child.process, open_pidfd(child.pid));
  TRY_ASSIGN(child.exit_watch,
             loop_.watch(child.process.get(), EPOLLIN,
                         [this, id, pid = child.pid](uint32_t) { reap(id, pid); }));
  TRY_ASSIGN(child.output_watch,
             loop_.watch(child.output.get(), EPOLLIN, [this, &child](uint32_t) { hear(child); }));
  return {};
}

// A pager announces one line, in one write.
void Launcher::hear(Child& child) {
  std::array<char, PIPE_BUF> buffer;
  const ssize_t got = ::read(child.output.get(), buffer.data(), buffer.size());
  const std::string_view line(buffer.data(), std::max<ssize_t>(got - 1, 0));
  child.output_watch.reset();
  child.output.reset();
  if (line == kAttachedAnnouncement) {
    child.order.done({});
  } else {
    child.order.done(failure("{}", line.empty() ? "the pager died as it started" : line));
  }
}

void Launcher::reap(CgroupId id, pid_t pid) {
  ::waitpid(pid, nullptr, 0);
  if (leaving_.erase(pid) != 0) {
    return;
  }
  Child& child = children_.at(id);
  if (child.output) {
    hear(child);
  }
  std::optional<Order> successor = std::move(child.successor);
  const Done on_exit = std::move(child.on_exit);
  children_.erase(id);
  if (on_exit) {
    on_exit({});
  }
  if (successor) {
    start(id, *std::move(successor));
  }
}

}  // namespace spillway
