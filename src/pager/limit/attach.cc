#include "pager/limit/attach.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <set>
#include <thread>

#include "container/procfs.h"
#include "os/threads.h"
#include "pager/limit/growing_edge.h"
#include "pager/limit/stretch.h"
#include "pager/process/dumps/core_warning.h"
#include "pager/process/helper/name_page.h"
#include "pager/process/helper/obstacles.h"
#include "pager/process/helper/room_for_helper.h"
#include "pager/process/helper/thread_limit_lift.h"

namespace spillway::pager {
namespace {

constexpr Duration kStopPatience = 1s;
constexpr Duration kNamePatience = 1s;
constexpr Duration kNamePause = 1ms;

// Whether another userfaultfd than `fresh` has registered a name page, as in a forked child.
bool has_inherited_handles(const Userfaultfd& fresh, const SpaceRegistry& spaces) {
  std::set<uintptr_t> name_pages;
  for (const SpaceRegistry::Pointer& space : spaces.all()) {
    name_pages.insert(space->process().name_page());
  }
  return std::ranges::any_of(name_pages, [&](uintptr_t page) {
    const Status registered = fresh.register_range(Range::of_pages(page, 1));
    if (registered) {
      (void)fresh.unregister_range(Range::of_pages(page, 1));
    }
    return !registered && registered.error().code == EBUSY;
  });
}

// `fresh` has registered nothing, but answers for any userfaultfd.
bool has_registered_mapping(const Userfaultfd& fresh, const MemoryView& view) {
  auto mapping = view.mapping_from(0);
  while (mapping && !(mapping->anonymous &&
                      fresh.state_of(mapping->range) == Userfaultfd::State::kRegistered)) {
    mapping = view.mapping_from(mapping->range.end);
  }
  return mapping.has_value();
}

// Whoever reads the page before it is registered, as the pager's own threads do, puts zeros where
// the name is to go. Discarding those sends an event, which nobody else reads yet.
Status empty_name_page(Helper& helper, const Userfaultfd& faults, const MemoryView& view,
                       Range page) {
  bool filled = false;
  if (view.scan(page, [&](Range, Residence) { filled = true; }) && !filled) {
    return {};
  }
  auto emptied =
      start_task("name-page", [&] { return helper.advise(std::array{page}, MADV_DONTNEED); });
  while (emptied.wait_for(kNamePause) != std::future_status::ready) {
    faults.read();
  }
  faults.wake(page);
  return emptied.get();
}

// EBUSY if the process has inherited the pager's userfaultfds.
Result<UffdHandles> make_handles(Helper& helper, SpaceRegistry& spaces, CallListener* listener) {
  TRY_ASSIGN(Fd first, helper.new_userfaultfd());
  TRY_ASSIGN(Fd second, helper.new_userfaultfd());
  TRY_ASSIGN(Userfaultfd faults, Userfaultfd::enable(std::move(first), Userfaultfd::Events::kAll));
  TRY_ASSIGN(Userfaultfd fork_barrier,
             Userfaultfd::enable(std::move(second), Userfaultfd::Events::kForksOnly));
  if (has_inherited_handles(faults, spaces)) {
    return Error{EBUSY, "it has inherited a userfaultfd, but bears no known name"};
  }
  TRY_ASSIGN(const MemoryView view, MemoryView::open(helper.id()));
  if (has_registered_mapping(faults, view)) {
    return obstacles::own_userfaultfd();
  }
  TRY_ASSIGN(std::shared_ptr<FdKeepAlive> keep_alive, spaces.keep_alive());
  TRY(helper.map_keep_alive(*keep_alive, listener));
  TRY_ASSIGN(const Range pages, helper.map_inherited_pages(kUsualNamePage - kPageSize, 4));
  TRY(helper.map_empty_file(pages.start, kCoreWarning));
  const uintptr_t name_page = pages.start + kPageSize;
  // A hardened kernel lets /proc/PID/mem read only what the process itself may.
  TRY(helper.protect(Range::of_pages(name_page, 1), PROT_READ));
  // A fork tells the userfaultfds in the order of their lowest pages, and the fork barrier must be
  // last.
  TRY(faults.register_range(Range::of_pages(name_page, 1)));
  TRY(empty_name_page(helper, faults, view, Range::of_pages(name_page, 1)));
  TRY(fork_barrier.register_range(Range::of_pages(name_page + kPageSize, 1)));
  keep_alive->add(faults.fd());
  keep_alive->add(fork_barrier.fd());
  return UffdHandles{std::move(faults), std::move(fork_barrier), name_page, std::move(keep_alive)};
}

Status give_bystander(ProcessHandle& process, Helper& helper) {
  TRY_ASSIGN(Fd fresh, helper.new_userfaultfd());
  TRY_ASSIGN(Userfaultfd bystander,
             Userfaultfd::enable(std::move(fresh), Userfaultfd::Events::kForksOnly));
  process.set_bystander(std::move(bystander));
  return {};
}

// A forked child can run before its space is listed, or before there is memory for its name. It
// must not get a second space: pages that one evicted, the other would fill with zeros.
Result<SpaceRegistry::Pointer> find_or_make_space(Helper& helper, SpaceRegistry& spaces,
                                                  CallListener* listener) {
  for (const Instant deadline = monotonic_now() + kNamePatience; true;) {
    if (SpaceRegistry::Pointer known = spaces.identify(helper.id())) {
      return known;
    }
    auto handles = make_handles(helper, spaces, listener);
    if (handles) {
      return spaces.add_new(*std::move(handles));
    }
    if (handles.error().code != EBUSY || monotonic_now() > deadline) {
      return handles.error();
    }
    std::this_thread::sleep_for(kNamePause);
  }
}

// Runs `inject` on a stopped thread, and once more if only RLIMIT_NPROC may have been in its way.
Status inject_despite_thread_limit(pid_t process, const Tracer::PtraceStop& stop,
                                   const std::function<Status(pid_t)>& inject) {
  Status injected = stop.with_stopped_thread(kStopPatience, inject);
  if (injected || injected.error().code != EAGAIN ||
      !stop.with_each_thread(kStopPatience, [](pid_t) { return Status(); })) {
    return injected;
  }
  return stop.with_stopped_thread(kStopPatience, [&](pid_t thread) {
    const ThreadLimitLift lift(process);
    return lift.has_lifted() ? inject(thread) : injected;
  });
}

Status ban_calls(pid_t process, Helper& helper, call_ban::Rings rings) {
  TRY_ASSIGN(const Helper::Ban ban, helper.ban_calls(rings));
  if (ban == Helper::Ban::kImposedWithNoNewPrivileges) {
    spdlog::warn(
        "process {} and its future children now have no_new_privs, so sudo and other setuid "
        "programs will not gain privileges there (see docs/limits.md)",
        process);
  }
  return {};
}

Result<SpaceRegistry::Pointer> attach_helper(pid_t process, std::unique_ptr<Helper>& helper,
                                             SpaceRegistry& spaces, CallListener* listener) {
  TRY_ASSIGN(MemoryView view, MemoryView::open(helper->id()));
  // Only now is it certain which memory this is: until it stopped, the process could exec.
  TRY_ASSIGN(SpaceRegistry::Pointer space, find_or_make_space(*helper, spaces, listener));
  if (const auto earlier = space->process().injected(); earlier && earlier->helper->alive()) {
    space->process().may_have_sharer = true;
    return failure("it shares its memory with process {}", space->process().pid());
  }
  space->process().set_pid(process);
  TRY(helper->keep(space->process().uffd().fd()));
  if (!space->process().has_bystander()) {
    (void)give_bystander(space->process(), *helper);  // A child's own filter may refuse it.
  }
  TRY(helper->confine());
  space->process().set_injected(
      std::make_shared<InjectedContext>(InjectedContext{std::move(helper), std::move(view)}));
  return space;
}

bool register_stretch(PagedSpace& space, const MemoryView& view, const Stretch& stretch) {
  if (!stretch.unregistered.empty()) {
    space.reader().settle_layout();
  }
  for (const Range range : stretch.unregistered) {
    space.layout().forget_unregistered(range);
  }
  const bool complete = register_with_holes(stretch, space.process().uffd(), view);
  if (!stretch.unregistered.empty()) {
    space.reader().settle_layout();
  }
  for (const Range range : stretch.unregistered) {
    view.scan(range, [&](Range run, Residence) { space.map().note_mapped(run); });
  }
  return complete;
}

// For an unregistered mapping at the end of the last stretch. No stretch takes in what `part`
// lacks.
void add_part(std::vector<Stretch>& stretches, Range mapping, Range part) {
  if (part.start > mapping.start) {
    stretches.back().with_holes.end = mapping.start;
    stretches.push_back({.with_holes = part});
  }
  if (!part.empty()) {
    stretches.back().unregistered.push_back(part);
  }
  if (part.end < mapping.end) {
    stretches.back().with_holes.end = part.end;
    stretches.emplace_back();
  }
}

struct MappingCount {
  size_t mappings = 0;
  uint64_t unregistered_bytes = 0;
};

MappingCount count_mappings(const PagedSpace& space, const InjectedContext& injected,
                            const ChurnExemptions& churn) {
  MappingCount count;
  for (auto mapping = injected.view.mapping_from(0); mapping;
       mapping = injected.view.mapping_from(mapping->range.end)) {
    ++count.mappings;
    if (space.process().pageable(*mapping, injected) && !churn.exempts(mapping->range) &&
        !space.process().is_surely_registered(mapping->range)) {
      count.unregistered_bytes += without_growing_edge(*mapping, injected.view, false).bytes();
    }
  }
  return count;
}

}  // namespace

Result<SpaceRegistry::Pointer> attach(pid_t process, const Tracer::PtraceStop& stop,
                                      SpaceRegistry& spaces, call_ban::Rings rings,
                                      CallListener* listener, Splices& splices,
                                      AttachExtent extent) {
  stop.wait_until_begun();
  std::unique_ptr<Helper> helper;
  bool filtered = false;
  TRY(stop.with_stopped_thread(kStopPatience, [&](pid_t thread) -> Status {
    if (!spaces.cgroup().has(process)) {
      return Error{ECANCELED, "it is not in the container"};
    }
    filtered = has_seccomp_filter(thread);
    const bool has_handles = spaces.identify(thread) != nullptr;
    if (!has_handles && extent == AttachExtent::kIfForkedFromPaged) {
      return Error{ECANCELED, "it has called exec meanwhile"};
    }
    return has_handles ? Status() : obstacles::check_page_tables_unread(thread);
  }));
  const RoomForHelper room(process, stop);
  TRY(room.status());
  const auto needs_ban = call_ban::examine(stop, rings);
  if (needs_ban && *needs_ban) {
    splices.note_unheard_process();
  }
  const auto inject = [&](pid_t thread) -> Status {
    // Again, since it may have died meanwhile. While we trace it, its id can go to no other.
    const std::vector<pid_t> members = spaces.cgroup().processes();
    if (std::ranges::count(members, process) == 0) {
      return Error{ECANCELED, "it is not in the container"};
    }
    TRY_ASSIGN(helper, Helper::inject(thread, members));
    stop.spare(helper->id());
    return {};
  };
  const Status injected =
      needs_ban ? inject_despite_thread_limit(process, stop, inject) : needs_ban.error();
  const Status banned = injected && *needs_ban ? ban_calls(process, *helper, rings) : injected;
  auto space = banned ? attach_helper(process, helper, spaces, listener) : banned.error();
  if (space && extent == AttachExtent::kHelperAndMappings) {
    register_new_mappings(**space, 0, ChurnExemptions());
  }
  if (!space && helper) {
    helper->dismiss();
    // There will be other attempts, and each would leave as much.
    (void)stop.with_stopped_thread(kStopPatience,
                                   [&](pid_t thread) { return helper->remove_remains(thread); });
  }
  if (!space && filtered && (space.error().code == ESRCH || space.error().code == EPIPE)) {
    spdlog::warn(
        "process {} died while the pager was attaching; if of SIGSYS, its seccomp filter kills on "
        "a call that paging needs (see docs/limits.md)",
        process);
  }
  return space;
}

Registration register_new_mappings(PagedSpace& space, uint64_t negligible_bytes,
                                   const ChurnExemptions& churn) {
  const auto injected = space.process().injected();
  // Mostly there is nothing to do, and finding that out need hold up no fault.
  const MappingCount count = count_mappings(space, *injected, churn);
  if (count.unregistered_bytes <= negligible_bytes) {
    return {count.unregistered_bytes};
  }
  const bool short_of_mappings = is_short_of_mappings(count.mappings);
  const std::lock_guard lock(space.layout_lock());
  // Registering a mapping in the place of one whose unmapping lies unread would leave a fork under
  // way unable to tell the two apart.
  space.reader().settle_layout();
  std::vector<Stretch> stretches(1);
  uint64_t unregistered_bytes = 0;
  uintptr_t next = 0;
  while (const auto mapping = injected->view.mapping_from(next)) {
    Stretch& stretch = stretches.back();
    stretch.with_holes.start =
        stretch.with_holes.end == 0 ? mapping->range.start : stretch.with_holes.start;
    next = mapping->range.end;
    if (!space.process().pageable(*mapping, *injected)) {
      stretch.with_holes.end = mapping->range.start;
      stretches.push_back({.with_holes = {next, next}});
      continue;
    }
    if (churn.exempts(mapping->range)) {
      stretch.with_holes.end = mapping->range.start;
      stretches.emplace_back();  // Without the hole above, into which this one may be growing.
      continue;
    }
    stretch.with_holes.end = next;
    if (!space.process().is_surely_registered(mapping->range)) {
      const Range part = without_growing_edge(*mapping, injected->view, short_of_mappings);
      add_part(stretches, mapping->range, part);
      unregistered_bytes += part.bytes();
    }
  }
  bool complete = true;
  for (const Stretch& stretch : stretches) {
    complete &=
        unregistered_bytes <= negligible_bytes || register_stretch(space, injected->view, stretch);
  }
  space.reader().settle_layout();
  return {unregistered_bytes, complete};
}

}  // namespace spillway::pager
