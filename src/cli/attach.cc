#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>

#include "borrower/borrower.h"
#include "cli/borrower_options.h"
#include "cli/commands.h"
#include "cli/unsafe_flags.h"
#include "container/supervision/kill_notice.h"
#include "container/supervision/watchdog.h"
#include "container/tracing/tracee.h"
#include "control/messages.h"
#include "oci/bundle.h"
#include "pager/pager.h"

namespace spillway {
namespace {

using pager::Pager;

// A pod's cgroup has the sum of its containers' limits, and holds its sandbox as well. A container
// must reach its own limit first: there the pager can stop a burst, but at the pod's the kernel
// kills the sandbox.
constexpr uint64_t kPodMargin = 4 * kMiB;

struct AttachOptions {
  Path cgroup;
  Path bundle;
  bool announce = false;
  uint32_t first_process = 0;
  pager::SizeOptions size;
  Cpus pager_cpus;
  pager::UnsafeOptions unsafe;
  BorrowerOptions borrower;
};

// Says on stdout, once, how the start has gone, to a parent that may no longer be listening.
void announce(AttachOptions& options, std::string_view outcome) {
  if (std::exchange(options.announce, false)) {
    const std::string line = fmt::format("{}\n", outcome);
    (void)!::write(STDOUT_FILENO, line.data(), line.size());
  }
}

// Container engines name things by 64 hexadecimal digits, and show people the first twelve.
std::string shorten_ids(std::string name) {
  constexpr size_t kIdDigits = 64;
  constexpr size_t kDigitsShown = 12;
  for (size_t at = 0; at + kIdDigits <= name.size(); ++at) {
    if (name.find_first_not_of("0123456789abcdef", at) >= at + kIdDigits) {
      name.erase(at + kDigitsShown, kIdDigits - kDigitsShown);
    }
  }
  return name;
}

// The pagers that an agent starts share its log, so each signs its lines.
void take_name(AttachOptions& options) {
  std::string& name = options.borrower.name;
  if (name.empty() && !options.borrower.pod.empty()) {
    name = options.borrower.pod.full_name();
  } else if (name.empty()) {
    const Path cgroup = std::filesystem::canonical(options.cgroup);
    // That is what crun calls a cgroup that it makes inside the one with the container's name.
    name = (cgroup.filename() == "container" ? cgroup.parent_path() : cgroup).filename();
  }
  name = shorten_ids(name.ends_with(".scope") ? Path(name).stem().string() : name);
  spdlog::set_default_logger(spdlog::default_logger()->clone(fmt::format("spillway[{}]", name)));
}

sigset_t block_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT, SIGHUP}) {
    sigaddset(&signals, signal);
  }
  ::sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  return signals;
}

// Returns when the container has ended, or has been let go.
void serve(Pager& pager, const Cgroup& cgroup, const sigset_t& stop_signals) {
  const timespec interval{.tv_nsec = Duration(250ms).count()};
  for (bool inhabited = false; true;) {
    const bool empty = pager.container_has_ended();
    if (empty && (inhabited || cgroup.removed())) {
      spdlog::info("the container has ended");
      return;
    }
    inhabited |= !empty;
    if (::sigtimedwait(&stop_signals, nullptr, &interval) > 0) {
      const Status let_go = pager.let_go();
      if (let_go) {
        spdlog::info("every page is resident again; letting go");
        return;
      }
      spdlog::error("cannot let go of the container: {}", let_go.error().message);
    }
  }
}

Status check_sizes(const pager::SizeOptions& size, uint64_t limit) {
  constexpr uint64_t kSmallestResident = 8 * kMiB;
  if (std::ranges::count(std::array<uint64_t, 3>{size.total, size.total_multiple, size.resident},
                         0) < 2) {
    return failure("give only one of --memory, --total and --total-multiple");
  }
  if (size.resident != 0 && (size.resident < kSmallestResident || size.resident > limit)) {
    return failure("the resident size must be from {} to the container's limit of {}",
                   format_size(kSmallestResident), format_size(limit));
  }
  if (size.total != 0 && size.total < limit) {
    return failure("--total includes the cgroup's limit, so it cannot be less");
  }
  if (size.total_multiple > pager::ContainerSize::kLargestMultiple) {
    return failure("--total-multiple must be at most {}", pager::ContainerSize::kLargestMultiple);
  }
  return {};
}

// Gives a container that has not begun the filter that `run` gives its command, and returns any
// listener. If that fails, each process gets the filter when the pager attaches to it.
Fd ban_calls_early(const Cgroup& cgroup, pid_t process, call_ban::Rings rings) {
  if (process == 0) {
    return {};
  }
  Tracer tracer;
  Result<Fd> listener =
      std::ranges::count(cgroup.processes(), process) == 0
          ? failure("it is not in the container")
          : call_ban::impose_on(tracer.stop(process, "while it is given a seccomp filter"), rings);
  if (!listener) {
    spdlog::warn("process {} starts without the filter, and is not paged if it uses io_uring: {}",
                 process, listener.error().message);
    return {};
  }
  return *std::move(listener);
}

// For a container that has not begun. All that it starts inherits the setting.
void turn_huge_pages_off(const Cgroup& cgroup, pid_t process) {
  if (std::ranges::count(cgroup.processes(), process) == 0) {
    return;
  }
  const auto turn_off = [](Tracee& thread) -> Status {
    TRY(thread.call({SYS_prctl, {PR_SET_THP_DISABLE, 1}}));
    return {};
  };
  Tracer tracer;
  const Status done = tracer.stop(process, "while its huge pages are turned off")
                          .with_stopped_thread(2s, [&](pid_t thread) {
                            return Tracee::borrow(thread, Tracee::Filter::kSuspended, turn_off);
                          });
  if (!done) {
    spdlog::warn("process {} keeps its huge pages, so a burst may get it killed: {}", process,
                 done.error().message);
  }
}

// An earlier agent may have given a container that has yet to start a pager without its
// annotations. One that is ready for this very process has them, and stays.
void dismiss_earlier_pager(const AttachOptions& options) {
  const Result<Cgroup> cgroup = Cgroup::open(options.cgroup);
  const Instant deadline = monotonic_now() + 3s;
  for (bool asked = false;
       cgroup && Cgroup::is_claimed(options.cgroup) && monotonic_now() < deadline;
       std::this_thread::sleep_for(5ms)) {
    const std::optional<pid_t> served = cgroup->ready_for();
    if (served == static_cast<pid_t>(options.first_process)) {
      return;
    }
    if (served && !std::exchange(asked, true)) {
      const Path records = PagerRecord::folder_beside(options.borrower.agent_socket);
      const std::optional<pid_t> earlier = PagerRecord::pager_of(records, *cgroup);
      if (!earlier) {
        return;
      }
      ::kill(*earlier, SIGTERM);
    }
  }
}

Result<int> attach(AttachOptions& options) {
  TRY(Pager::check_host());
  if (options.first_process != 0) {
    dismiss_earlier_pager(options);
  }
  // Or the settings that a killed pager has left would be taken for the cgroup's own.
  PagerRecord::clean_up_abandoned(PagerRecord::folder_beside(options.borrower.agent_socket),
                                  options.cgroup);
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(options.cgroup));
  const auto limit = cgroup.limit();
  if (!limit) {
    return failure("{} has no memory limit; set one first", options.cgroup.string());
  }
  TRY(check_sizes(options.size, *limit));
  if (std::ranges::count(cgroup.processes(), ::getpid()) > 0) {
    return failure("the pager cannot run inside {}; start it outside", options.cgroup.string());
  }
  TRY_ASSIGN(Fd claim, cgroup.claim());
  TRY_ASSIGN(const auto loop, EventLoop::create());
  TRY_ASSIGN(const oci::Bundle bundle,
             options.bundle.empty() ? oci::Bundle() : oci::read_bundle(options.bundle));
  options.borrower.pod = oci::read_pod_container(bundle.annotations);
  take_name(options);
  copy_kill_reasons_to(cgroup, bundle.termination_log);
  TRY_ASSIGN(const auto borrower, Borrower::start(*loop, options.borrower));
  const sigset_t stop_signals = block_stop_signals();
  options.size.margin = options.borrower.pod.empty() ? 0 : kPodMargin;
  // A loan would be of no use to a container that may never pass its limit.
  if (options.borrower.pod.empty() || options.size.resident != 0) {
    options.size.lender = borrower->local_lender();
  }
  // With a resident size, a loan stays within the cgroup's own limit.
  const bool may_raise_limit = options.size.lender != nullptr && options.size.resident == 0;
  TRY_ASSIGN(auto watchdog,
             Watchdog::start(cgroup, {Watchdog::Afterwards::kRestoreCgroup,
                                      options.borrower.agent_socket, may_raise_limit}));
  TRY(cgroup.throttle(*limit - *limit / 64));
  if (!cgroup.can_hold_huge_pages_under(options.size.resident != 0 ? options.size.resident
                                                                   : *limit)) {
    turn_huge_pages_off(cgroup, static_cast<pid_t>(options.first_process));
  }
  Fd listener =
      ban_calls_early(cgroup, static_cast<pid_t>(options.first_process), options.unsafe.rings());
  {
    Pager pager(cgroup, *watchdog, *limit, options.size, options.pager_cpus, *loop,
                borrower->store(), std::bind_front(&Borrower::set_stalls, borrower.get()),
                options.unsafe, {std::move(listener)});
    spdlog::info("attached to {}, whose limit is {}", options.cgroup.string(), format_size(*limit));
    Cgroup::mark_ready_for(claim, static_cast<pid_t>(options.first_process));
    announce(options, kAttachedAnnouncement);
    serve(pager, cgroup, stop_signals);
  }
  cgroup.unthrottle();
  // The cgroup's next job needs a pager at once, and a silent donor holds up the closing.
  watchdog.reset();
  claim.reset();
  borrower->close();
  return 0;
}

}  // namespace

void add_attach_command(Command program) {
  const auto options = std::make_shared<AttachOptions>();
  Command command = program.subcommand(
      "attach",
      "Page a running container at its cgroup's limit, until SIGTERM brings its pages back");
  command.path("--cgroup", options->cgroup, "The container's memory cgroup", Presence::kRequired);
  command.path("--bundle", options->bundle,
               "A Kubernetes container's OCI bundle, for its names and its termination message");
  command.size("--memory", options->size.resident,
               "The most to keep resident; the cgroup's limit then becomes the total");
  command.size("--total", options->size.total,
               "Kill the container if it uses more than this, here and elsewhere together");
  command.number("--total-multiple", options->size.total_multiple,
                 "The same, as a multiple of the cgroup's limit");
  command.pager_cpus(options->pager_cpus);
  add_borrower_options(command, options->borrower, "the cgroup's");
  command.number(
      "--first-process", options->first_process,
      "The container's process, if it has yet to start its program: lets it use io_uring");
  command.flag("--announce", options->announce,
               "Print \"attached\" once the container is watched, or else the reason");
  add_unsafe_flags(command, options->unsafe);
  command.on_run([options] {
    Result<int> status = attach(*options);
    if (!status) {
      announce(*options, status.error().message);
    }
    return status;
  });
}

}  // namespace spillway
