#include "pager/spaces/process_handle.h"

#include <sys/random.h>

#include <algorithm>
#include <set>

#include "container/procfs.h"
#include "os/pidfd.h"

namespace spillway::pager {
namespace {

constexpr Duration kInCgroupWithin = 50ms;

constexpr uint32_t kUnknown = 0;
constexpr uint32_t kNoProcess = 1;

uint32_t short_serial_number_of(pid_t process) {
  const Result<uint64_t> number = serial_number_of(process);
  if (!number) {
    return number.error().code == ESRCH ? kNoProcess : kUnknown;
  }
  return static_cast<uint32_t>(*number) | 1U << 31;
}

}  // namespace

ProcessHandle::ProcessHandle(const Cgroup& cgroup, Tracer& tracer, const MessageReader& reader,
                             UffdHandles handles)
    : cgroup_(cgroup), tracer_(tracer), reader_(reader), handles_(std::move(handles)) {
  while (::getrandom(name_.data(), name_.size(), 0) < 0) {
    CHECK(errno == EINTR);
  }
  write_name();
}

// A process that outlived its userfaultfd would read zeros where its pages are out.
ProcessHandle::~ProcessHandle() {
  if (gone()) {
    handles_.keep_alive->release(handles_.faults.fd());
    handles_.keep_alive->release(handles_.fork_barrier.fd());
  }
}

std::optional<Userfaultfd::Message> ProcessHandle::read_message() {
  auto message = reader_(*this);
  moves_read_ += message && std::holds_alternative<Userfaultfd::Remapped>(*message) ? 1 : 0;
  return message;
}

void ProcessHandle::set_bystander(Userfaultfd bystander) {
  std::call_once(bystander_set_, [&] {
    bystander_.emplace(std::move(bystander));
    has_bystander_ = true;
  });
}

void ProcessHandle::write_name() {
  std::array<std::byte, kPageSize> page{};
  std::ranges::copy(name_, page.begin());
  const auto [copied, error] = uffd().copy(Range::of_pages(name_page(), 1), page.data());
  if (copied > 0 || error == EEXIST) {
    named_ = true;
  }
}

std::optional<ProcessHandle::Name> ProcessHandle::name_at(pid_t thread, uintptr_t page) {
  Name name;
  return peek_memory(thread, page, name) ? std::optional(name) : std::nullopt;
}

// If there is no telling, the id counts: a stop that was left out could cost a write.
pid_t ProcessHandle::checked_pid() const {
  const Owner owner = owner_;
  const uint32_t now = short_serial_number_of(owner.pid);
  const bool is_known = now != kUnknown && owner.serial_number != kUnknown;
  return now == kNoProcess || (is_known && now != owner.serial_number) ? 0 : owner.pid;
}

void ProcessHandle::set_pid(pid_t pid) {
  owner_ = {pid, short_serial_number_of(pid)};
}

bool ProcessHandle::find_pid() {
  write_name();
  return find_pid_among(std::array{pid()}) || find_pid_among(cgroup_.processes());
}

bool ProcessHandle::find_pid_among(std::span<const pid_t> processes) {
  // The newest is the likeliest.
  for (auto next = processes.rbegin(); next != processes.rend(); ++next) {
    const auto thread = live_thread_of(*next);
    if (thread && name_at(*thread, name_page()) == name_) {
      set_pid(*next);
      return true;
    }
  }
  return false;
}

std::vector<pid_t> ProcessHandle::processes_sharing(pid_t thread) const {
  const auto own = static_cast<pid_t>(status_number(thread, "Tgid"));
  std::vector<pid_t> processes = cgroup_.processes();
  std::erase_if(processes,
                [&](pid_t other) { return other == own || !share_memory(thread, other); });
  processes.push_back(own);
  return processes;
}

std::vector<pid_t> ProcessHandle::processes() {
  const auto thread = any_thread();
  return thread ? processes_sharing(*thread) : std::vector<pid_t>();
}

bool ProcessHandle::container_has(pid_t process) const {
  return cgroup_.has(process);
}

// They can make more of their kind until they have stopped.
std::optional<std::vector<Tracer::PtraceStop>> ProcessHandle::stop_sharers() const {
  std::vector<Tracer::PtraceStop> stops;
  const pid_t own = checked_pid();
  std::set<pid_t> seen{0, own};
  const pid_t thread = live_thread_of(own).value_or(own);
  for (bool found_more = true; std::exchange(found_more, false);) {
    for (const pid_t sharer : processes_sharing(thread)) {
      if (seen.insert(sharer).second) {
        if (!stops.emplace_back(stop_sharer(sharer)).wait_until_begun()) {
          return std::nullopt;
        }
        found_more = true;
      }
    }
  }
  return stops;
}

std::optional<pid_t> ProcessHandle::any_thread() {
  if (const auto known = injected(); known && known->helper->alive()) {
    return known->helper->id();
  }
  return find_pid() ? live_thread_of(pid()) : std::nullopt;
}

std::shared_ptr<const MemoryView> ProcessHandle::view() {
  if (const auto known = injected()) {
    return {known, &known->view};
  }
  const auto thread = any_thread();
  auto opened = thread ? MemoryView::open(*thread) : failure("it has no thread");
  return opened ? std::make_shared<MemoryView>(*std::move(opened)) : nullptr;
}

std::shared_ptr<const MemoryView> ProcessHandle::lasting_view() {
  if (const auto known = injected()) {
    return {known, &known->view};
  }
  if (auto kept = early_view_.load(); kept || gone()) {
    return kept;
  }
  if (!find_pid() && monotonic_now() - made_at_ > kInCgroupWithin) {
    find_pid_among(all_processes());
  }
  // The process may have called exec since it was found.
  auto opened = pid() != 0 ? view() : nullptr;
  Name seen{};
  if (!opened ||
      !opened->peek(std::array{Range{name_page(), name_page() + seen.size()}}, seen.data()) ||
      seen != name_) {
    return nullptr;
  }
  early_view_.store(opened);
  return opened;
}

std::shared_ptr<const MemoryView> ProcessHandle::view_unless_newborn() {
  if (const auto known = injected()) {
    return {known, &known->view};
  }
  return pid() != 0 && monotonic_now() - made_at_ > kInCgroupWithin ? lasting_view()
                                                                    : early_view_.load();
}

bool ProcessHandle::gone() const {
  return uffd().state_of(Range::of_pages(name_page(), 1)) == Userfaultfd::State::kGone;
}

// Either kills the helper. A child made by vfork may outlive that, and is then found in its place.
bool ProcessHandle::is_being_torn_down() {
  const pid_t earlier = pid();
  const auto known = injected();
  if (!find_pid()) {
    return earlier != 0;
  }
  const auto helper = known ? thread_stat(known->helper->id()) : std::nullopt;
  return known && pid() == earlier && (!helper || helper->virtual_bytes == 0);
}

bool ProcessHandle::layout_is_changing() const {
  return uffd().state_of(Range::of_pages(name_page(), 1)) == Userfaultfd::State::kChanging;
}

bool ProcessHandle::fork_is_under_way() const {
  return handles_.fork_barrier.state_of(handles_.fork_barrier_page()) ==
         Userfaultfd::State::kChanging;
}

bool ProcessHandle::pageable(const Mapping& mapping, const InjectedContext& injected) const {
  return mapping.anonymous && !mapping.range.overlaps(handles_.pages()) &&
         !mapping.range.overlaps(injected.helper->own_range());
}

}  // namespace spillway::pager
