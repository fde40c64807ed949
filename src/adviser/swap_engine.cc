#include "adviser/swap_engine.h"

#include <spdlog/spdlog.h>
#include <sys/sysinfo.h>

#include <thread>

#include "adviser/homecoming.h"
#include "adviser/meter.h"
#include "adviser/record.h"
#include "adviser/settings.h"
#include "adviser/swap_in.h"
#include "control/client.h"
#include "engine/attaching.h"
#include "engine/running.h"

namespace spillway::adviser {
namespace {

AttachRequest request_for(const Cgroup& cgroup, const BorrowerOptions& options, Supervisor by) {
  return {.cgroup = std::filesystem::absolute(cgroup.path()),
          .cgroup_id = cgroup.id(),
          .name = options.name,
          .protection = options.protection ? options.protection->to_string() : "",
          .borrow_limit = options.borrow_limit,
          .disk_limit = options.disk_limit,
          .supervisor = by};
}

// `spillway swap off` removes the record, and the peaks with it. The kernel's counts remain.
nlohmann::ordered_json figures_of(const Record& record, uint64_t total, bool peaks_are_known) {
  const auto peak = [&](uint64_t bytes) {
    return peaks_are_known ? nlohmann::ordered_json(bytes) : nlohmann::ordered_json();
  };
  return {{"total_bytes", total},
          {"peak_total_bytes", peak(record.stats.peak_total_bytes)},
          {"killed_past_total", record.killed_past_total},
          {"peak_local_loan_bytes", peak(record.stats.peak_loan_bytes)},
          {"faults", record.stats.faults},
          {"paged_out_bytes", record.stats.paged_out_bytes},
          {"paged_in_bytes", record.stats.paged_in_bytes},
          {"peak_remote_bytes", peak(record.stats.peak_swapped_bytes)}};
}

std::string summary_of(const ContainerStats& stats, Duration wall) {
  return stats.paged_out_bytes == 0
             ? ""
             : fmt::format("spillway: paged out {} and in {}, in {:.1f} s\n",
                           format_size(stats.paged_out_bytes), format_size(stats.paged_in_bytes),
                           to_seconds(wall));
}

// A page that was being written when its process ended stays in the swap cache, and so keeps its
// slot and its room on donors, until it is reclaimed. Nothing else reclaims an empty cgroup.
void drop_dead_swap_cache(const Cgroup& cgroup) {
  constexpr Duration kPatience = 10s;  // In which no write ends.
  Instant deadline = monotonic_now() + kPatience;
  uint64_t least_writeback = UINT64_MAX;
  const uint64_t uncertainty = kKernelCountBatch * ::get_nprocs();
  while (cgroup.is_empty() && monotonic_now() < deadline) {
    const MemoryBreakdown memory = cgroup.breakdown();
    // Linux 6.1 has no count of it on cgroup v1. With no process left, it is what the anonymous
    // lists hold beside tmpfs files.
    if (std::max(memory.swap_cache, minus_or_zero(memory.unlocked, memory.shared)) <= uncertainty) {
      return;
    }
    if (memory.writeback <= uncertainty) {
      const char* file = cgroup.version() == 1 ? "memory.force_empty" : "memory.reclaim";
      (void)write_file(cgroup.folder() / file, std::to_string(cgroup.usage()));
      return;
    }
    if (memory.writeback < least_writeback) {
      least_writeback = memory.writeback;
      deadline = monotonic_now() + kPatience;
    }
    std::this_thread::sleep_for(20ms);
  }
}

// The memory of a process that has left the cgroup's list may not be freed yet. The freeing does
// not even begin until advice that the agent is giving it has ended, which can wait for the device.
void await_freeing_of_slots(const Cgroup& cgroup, const Meter& meter) {
  constexpr Duration kPatience = 2s;  // In which no slot is freed.
  Instant deadline = Instant::max();
  for (uint64_t least = UINT64_MAX; cgroup.has_pages_in_swap() && monotonic_now() < deadline;
       std::this_thread::sleep_for(20ms)) {
    if (const uint64_t swap = meter.charges().swap; swap < least) {
      least = swap;
      deadline = monotonic_now() + kPatience;
    }
  }
}

// The figures come from the cgroup's record, so a job can end while no agent runs.
Result<int> run_in(const engine::RunOptions& options, const Cgroup& cgroup) {
  TRY_ASSIGN(const Meter meter, Meter::open(cgroup));
  AttachRequest request = request_for(cgroup, options.borrower, Supervisor::kRun);
  request.total = options.total;
  TRY(ask_restarting_agent<Attached>(options.borrower.agent_socket, request));
  const Instant start = monotonic_now();
  // On version 2 the adviser has raised memory.max, by which programs size themselves.
  const uint64_t shown =
      options.total == 0 && cgroup.version() == 2 ? options.memory : options.total;
  TRY_ASSIGN(Job job, Job::start(options.command, cgroup, shown));
  if (!options.report.empty()) {
    job.count_all_cpu_time();
  }
  const Job::Outcome outcome = job.wait({.have_ended = [&] { return cgroup.is_empty(); },
                                         .processes = [&] { return cgroup.processes(); }});
  const Duration wall = monotonic_now() - start;
  const std::optional<Record> kept = load_record(cgroup.folder());
  Record record = kept.value_or(Record());
  add_reading(record.stats, meter.usage());
  drop_dead_swap_cache(cgroup);
  await_freeing_of_slots(cgroup, meter);
  if (cgroup.version() == 1 && cgroup.has_pages_in_swap()) {
    // The adviser does this too, but later, and on version 1 a reader of those pages cannot wait.
    const auto [file, none] = without_second_limit(cgroup.version());
    (void)write_file(cgroup.folder() / file, none);
    (void)cgroup.set_limit(Cgroup::kUnlimited);
  }
  if (!record.kill_reason.empty()) {
    spdlog::critical("{}", record.kill_reason);
  }
  return engine::finish(options, {.outcome = outcome,
                                  .wall = wall,
                                  .killed = !record.kill_reason.empty(),
                                  .summary = summary_of(record.stats, wall),
                                  .figures = figures_of(record, options.total, kept.has_value())});
}

// One round misses what the program forks or moves meanwhile, and can then seem to find nothing.
void swap_all_in(const Cgroup& cgroup) {
  constexpr int kMostRounds = 32;
  constexpr int kEmptyRoundsNeeded = 3;
  for (int round = 0, empty = 0; round < kMostRounds && empty < kEmptyRoundsNeeded; ++round) {
    empty = std::ranges::count_if(cgroup.processes(), swap_in) == 0 ? empty + 1 : 0;
  }
}

// The limit may have to rise first, so the agent lets go before the pages come back.
Status bring_home(const Cgroup& cgroup, const Path& agent, const AttachRequest& request) {
  TRY_ASSIGN(const Meter meter, Meter::open(cgroup));
  TRY(ask_restarting_agent<Detached>(agent, DetachRequest{request.cgroup, request.cgroup_id}));
  swap_all_in(cgroup);
  const uint64_t left = meter.usage().swapped;
  if (left <= 2 * kKernelCountBatch * ::get_nprocs()) {
    return {};
  }
  TRY(ask_restarting_agent<Attached>(agent, request));
  return failure("{} is still in swap, probably in files of a tmpfs that no process has mapped",
                 format_size(left));
}

// Until the limit is the total, `swap off` is still at work, and would raise it again.
void give_limit_back_after_swap_off(const Cgroup& cgroup, const Path& agent,
                                    const AttachRequest& request) {
  const std::optional<Record> left = load_released_record(cgroup.folder());
  if (!left || !cgroup.is_empty()) {
    return;
  }
  const Result<Detached> answer =
      ask_agent<Detached>(agent, DetachRequest{request.cgroup, request.cgroup_id});
  if (!answer && answer.error().code == kAgentAway &&
      cgroup.limit().value_or(Cgroup::kUnlimited) == total_limit(*left)) {
    restore_released(cgroup, *left);
  }
}

}  // namespace

Result<int> run(const engine::RunOptions& options) {
  return engine::in_new_cgroup(options, std::bind_front(run_in, options));
}

Status attach(const engine::AttachOptions& options, const std::function<void()>& attached) {
  const Path& agent = options.borrower.agent_socket;
  TRY_ASSIGN(const Cgroup cgroup, Cgroup::open(options.cgroup));
  TRY_ASSIGN(const Fd claim, cgroup.claim());
  AttachRequest request = request_for(cgroup, options.borrower, Supervisor::kAttach);
  request.bundle = options.bundle.empty() ? Path() : std::filesystem::absolute(options.bundle);
  request.resident = options.sizes.resident;
  request.total = options.sizes.total;
  request.total_multiple = options.sizes.total_multiple;
  const sigset_t stop_signals = engine::block_stop_signals();
  TRY(ask_restarting_agent<Attached>(agent, request));
  spdlog::info("attached to {}", options.cgroup.string());
  attached();
  engine::serve(cgroup,
                {.is_empty = [&] { return cgroup.is_empty(); },
                 .let_go = [&] { return bring_home(cgroup, agent, request); }},
                stop_signals);
  drop_dead_swap_cache(cgroup);
  if (const std::optional<Record> record = load_record(cgroup.folder())) {
    if (!record->kill_reason.empty()) {
      spdlog::critical("{}", record->kill_reason);
    }
    // It may have been removed, or be too full. But no later agent is to take it on.
    const Result<Detached> answer =
        ask_agent<Detached>(agent, DetachRequest{request.cgroup, request.cgroup_id});
    const Result<Meter> meter = Meter::open(cgroup);
    if (!answer && answer.error().code == kAgentAway && meter &&
        meter->usage().needed <= record->configured) {
      restore(cgroup, *record);
    }
  } else {
    give_limit_back_after_swap_off(cgroup, agent, request);
  }
  return {};
}

}  // namespace spillway::adviser
