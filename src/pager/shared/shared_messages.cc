#include "pager/shared/shared_messages.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <thread>

#include "container/procfs.h"

namespace spillway::pager {
namespace {

// For the thread of an event to fall asleep, and then for all the others to.
constexpr Duration kEventCallerPatience = 20ms;
constexpr Duration kOtherThreadsPatience = 500ms;
constexpr Duration kPauseBetweenQuestions = 20us;
constexpr const char* kRunning = "0";  // In place of a wait channel.

using WaitingCalls = SharedMessageReader::WaitingCalls;

WaitingCalls ask_for_advice(ProcessHandle& process) {
  WaitingCalls calls;
  const auto injected = process.injected();
  for (const pid_t thread : threads_of(process.pid())) {
    if (injected && thread == injected->helper->id()) {
      continue;
    }
    const auto call = sleeping_call(thread);
    if (call && call->number != SYS_madvise && calls.any) {
      continue;
    }
    // It is asked twice, since it may go on to another call between the questions.
    const std::string channel = call ? wait_channel(thread) : kRunning;
    const bool waits = channel.starts_with("userfaultfd_event");
    const auto again = waits ? sleeping_call(thread) : call;
    calls.complete &= channel != kRunning && again && call->arguments == again->arguments &&
                      call->number == again->number;
    calls.any |= waits;
    if (waits && again && again->number == SYS_madvise) {
      const auto& arguments = again->arguments;
      const Range range{arguments[0], arguments[0] + round_up(arguments[1], kPageSize)};
      (static_cast<int>(arguments[2]) == MADV_REMOVE ? calls.removals : calls.other_advice)
          .push_back(range);
    }
  }
  return calls;
}

bool advice_is_likely(const WaitingCalls& calls, std::span<const SharedMapping> mappings) {
  return std::ranges::any_of(mappings, [&](const SharedMapping& mapping) {
    const auto overlaps = [&](Range range) { return mapping.addresses.overlaps(range); };
    return mapping.object->has_had_advice || std::ranges::any_of(calls.removals, overlaps) ||
           std::ranges::any_of(calls.other_advice, overlaps);
  });
}

// Events are read oldest first. So once one is known to be queued, the next round of questions
// meets the thread of the event that will be read, unless that is running. If the program is known
// to give advice on shared memory, it is stopped, and the questions go on until no thread runs. It
// gives nothing if no event is on its way any more.
std::optional<WaitingCalls> find_waiting_calls(ProcessHandle& process,
                                               std::span<const SharedMapping> mappings,
                                               std::optional<Tracer::PtraceStop>& stop) {
  Instant deadline = monotonic_now() + kEventCallerPatience;
  for (bool queued = false; process.layout_is_changing();) {
    WaitingCalls calls = ask_for_advice(process);
    const bool enough = calls.complete || !advice_is_likely(calls, mappings);
    if (!enough && !stop) {
      stop.emplace(process.stop_threads());
      deadline = monotonic_now() + kOtherThreadsPatience;
    } else if ((queued && enough) || monotonic_now() > deadline) {
      return calls;
    } else if (!enough || !calls.any) {
      std::this_thread::sleep_for(kPauseBetweenQuestions);
    }
    queued |= calls.any;
  }
  return std::nullopt;
}

void doubt(SharedObject& object, Range positions, uintptr_t address, pid_t process) {
  if (const size_t lost = object.doubt(positions); lost > 0) {
    spdlog::error(
        "{} shared pages are lost: the pager cannot tell whether process {} removed them, with its "
        "advice on {:#x} (see docs/shared-memory.md)",
        lost, process, address);
  }
}

void apply_advice(Range advised, const WaitingCalls& calls, std::span<const SharedMapping> mappings,
                  pid_t process) {
  const auto covers = [&](Range range) { return range.covers(advised); };
  for (const SharedMapping& mapping : mappings) {
    const Range positions = mapping.positions_of(advised);
    if (positions.empty()) {
      continue;
    }
    mapping.object->has_had_advice = true;
    if (std::ranges::any_of(calls.removals, covers)) {
      mapping.object->remove(positions);
    } else if (!calls.complete || std::ranges::none_of(calls.other_advice, covers)) {
      doubt(*mapping.object, positions, advised.start, process);
    }
  }
}

// A mapping that mremap() makes or extends has no write protection, and nor has one that
// MREMAP_DONTUNMAP leaves behind. Extending one in place sends no event. But it must be short of
// its object's end for that, which it becomes by an unmapping, or by a fork that leaves out a part.
// `mapping` may be as it was before the event or after.
bool may_lift_protection(const Userfaultfd::Message& event, const SharedMapping& mapping) {
  const Range reach = mapping.fully_grown();
  if (const auto* move = std::get_if<Userfaultfd::Remapped>(&event)) {
    return reach.contains(move->from.start) || reach.overlaps(move->from) ||
           reach.contains(move->to);
  }
  if (const auto* unmapping = std::get_if<Userfaultfd::Unmapped>(&event)) {
    return reach.overlaps(unmapping->range);
  }
  return std::holds_alternative<Userfaultfd::Forked>(event) && reach != mapping.addresses;
}

Range allow_write(const SharedObjects& objects, const MemoryView& view, uintptr_t page) {
  const auto found = view.mapping_from(page);
  const auto mapping = found ? objects.resolve(*found) : std::nullopt;
  if (mapping && mapping->addresses.contains(page)) {
    return mapping->addresses_of(mapping->object->allow_write(mapping->position_of(page)));
  }
  return Range::of_pages(page, 1);
}

}  // namespace

std::optional<Userfaultfd::Message> SharedMessageReader::operator()(ProcessHandle& process) {
  if (objects_.empty()) {
    calls_.reset();
    return process.uffd().read();
  }
  // If there is a message and then no event on its way, the message is a fault.
  if (!process.uffd().has_message()) {
    return std::nullopt;
  }
  const auto view = process.lasting_view();
  std::optional<Tracer::PtraceStop> stop;
  if (!calls_ || !calls_->any) {
    const bool event_expected = process.layout_is_changing();
    if (event_expected || listed_with_ != objects_.ever_added()) {
      list_mappings(view.get());
    }
    calls_ = event_expected && !mappings_.empty() ? find_waiting_calls(process, mappings_, stop)
                                                  : WaitingCalls{.complete = false};
    surprised_ = !event_expected;
  }
  if (!calls_) {
    return std::nullopt;
  }
  // Even a read that is meant for a fault needs it: the fault can be withdrawn, and an event come
  // in its place.
  const std::lock_guard lock(objects_.event_lock);
  auto message = process.uffd().read(
      [&](uintptr_t page) { return view ? allow_write(objects_, *view, page) : Range(); });
  if (message && !std::holds_alternative<Userfaultfd::Fault>(*message)) {
    listed_with_ ? apply(*message, process.pid()) : apply_unlisted(*message, process);
    calls_.reset();
    listed_with_.reset();
  }
  return message;
}

void SharedMessageReader::list_mappings(const MemoryView* view) {
  listed_with_ = view != nullptr ? std::optional(objects_.ever_added()) : std::nullopt;
  mappings_ = view != nullptr ? objects_.mappings_in(*view) : std::vector<SharedMapping>();
}

// The list is from before the read, since the thread may unmap the memory or exit straight after.
void SharedMessageReader::apply(const Userfaultfd::Message& event, pid_t process) {
  for (SharedMapping& mapping : mappings_) {
    if (may_lift_protection(event, mapping)) {
      mapping.object->note_all_writable();
    }
    if (surprised_) {
      mapping.addresses = mapping.fully_grown();  // The list may be old.
    }
  }
  if (const auto* removal = std::get_if<Userfaultfd::Removed>(&event)) {
    apply_advice(removal->range, *calls_, mappings_, process);
  }
}

// A child is found by a name in its memory, which cannot be put there while an event is unread. If
// it is quick enough to have one by then, its mappings can only be listed afterwards.
void SharedMessageReader::apply_unlisted(const Userfaultfd::Message& event,
                                         ProcessHandle& process) {
  const auto* removal = std::get_if<Userfaultfd::Removed>(&event);
  if (removal == nullptr) {
    for (const SharedObjects::Pointer& object : objects_.all()) {
      object->note_all_writable();
    }
    return;
  }
  const uintptr_t first = removal->range.start;
  if (process.uffd().state_of(Range::of_pages(first, 1)) == Userfaultfd::State::kRegistered) {
    return;  // The memory is private.
  }
  list_mappings(process.lasting_view().get());
  if (std::ranges::any_of(mappings_,
                          [&](const auto& one) { return one.addresses.contains(first); })) {
    apply_advice(removal->range, *calls_, mappings_, process.pid());
    return;
  }
  for (const SharedObjects::Pointer& object : objects_.all()) {
    doubt(*object, object->positions(), first, process.pid());
  }
}

}  // namespace spillway::pager
