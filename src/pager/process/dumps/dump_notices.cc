#include "pager/process/dumps/dump_notices.h"

#include <arpa/inet.h>
#include <sys/wait.h>

#include <array>

namespace spillway {

// Most commands that fail on the host dump no core, and need not wake us.
Result<DumpNotices> DumpNotices::subscribe() {
  const std::array<sock_filter, 6> filter = {
      {ProcessEvents::load(offsetof(proc_event, what)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(ProcessEvents::kDump), 2, 0),
       ProcessEvents::load(offsetof(proc_event, event_data.exit.exit_code)),
       BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, htonl(WCOREFLAG), 0, 1), BPF_STMT(BPF_RET | BPF_K, ~0U),
       BPF_STMT(BPF_RET | BPF_K, 0)}};
  TRY_ASSIGN(ProcessEvents events,
             ProcessEvents::subscribe(ProcessEvents::kDump | ProcessEvents::kNonzeroExit, filter));
  return DumpNotices(std::move(events));
}

std::optional<DumpNotices::Notice> DumpNotices::read() const {
  Result<proc_event> event = events_.read();
  for (; event; event = events_.read()) {
    if (const auto& dump = event->event_data.coredump; event->what == ProcessEvents::kDump) {
      return Notice{Notice::kAboutToDump, dump.process_pid, dump.process_tgid, dump.parent_tgid};
    }
    if (const auto& exit = event->event_data.exit; event->what == ProcessEvents::kExit) {
      return Notice{Notice::kHasDumped, exit.process_pid, exit.process_tgid, exit.parent_tgid};
    }
  }
  return event.error().code == ENOBUFS ? std::optional(Notice{Notice::kOverflow}) : std::nullopt;
}

}  // namespace spillway
