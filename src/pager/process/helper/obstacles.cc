#include "pager/process/helper/obstacles.h"

#include <linux/seccomp.h>
#include <sys/mman.h>

#include <algorithm>

#include "container/procfs.h"
#include "pager/process/helper/own_pid_namespace.h"
#include "pager/process/memory/memory_view.h"

namespace spillway::obstacles {
namespace {

// A ring can be used without a descriptor. An FdKeepAlive is a ring too, but cannot even be read.
bool has_ring_mapping(const MemoryView& view) {
  auto mapping = view.mapping_from(0);
  while (mapping && !(mapping->ring && mapping->protection != PROT_NONE)) {
    mapping = view.mapping_from(mapping->range.end);
  }
  return mapping.has_value();
}

}  // namespace

Status check_page_tables_unread(pid_t thread) {
  if (has_descriptor(thread, "/pagemap")) {
    return failure("it reads page tables, where a cold page would pass for one never written");
  }
  return {};
}

bool has_changed_pid_namespace(pid_t thread) {
  std::error_code none;  // A new namespace has no link until it has a process.
  const auto space = [&](const char* name) { return read_symlink(proc_path(thread, name), none); };
  return space("ns/pid") != space("ns/pid_for_children");
}

Status check_pid_namespace(pid_t thread) {
  if (has_changed_pid_namespace(thread) && !may_enter_own_pid_namespace(thread)) {
    return changed_pid_namespace();
  }
  return {};
}

// A filter spreads only to the threads of one process.
Status check_memory_unshared(pid_t thread) {
  const auto own = static_cast<pid_t>(status_number(thread, "Tgid"));
  for (const pid_t other : all_processes()) {
    if (other != own && share_memory(thread, other)) {
      return failure("it shares its memory with process {}", other);
    }
  }
  return {};
}

Status check_no_userfaultfd(pid_t thread) {
  return has_descriptor(thread, "anon_inode:[userfaultfd]") ? own_userfaultfd() : Status();
}

Status check_no_visible_ring(pid_t thread) {
  TRY_ASSIGN(const MemoryView view, MemoryView::open(thread));
  if (has_descriptor(thread, kRingName) || has_ring_mapping(view)) {
    return ring_in_the_way("has");
  }
  return {};
}

Status check_not_strict(pid_t thread) {
  const auto is_strict = [](pid_t id) {
    return status_number(id, "Seccomp") == SECCOMP_MODE_STRICT;
  };
  if (std::ranges::any_of(threads_of(thread), is_strict)) {
    return failure("it is in SECCOMP_MODE_STRICT, which kills for the calls that paging needs");
  }
  return {};
}

Error changed_pid_namespace() {
  return failure(
      "it has changed the PID namespace of its children, with unshare or setns, and cannot change "
      "it back, so the kernel lets it have no helper thread; have it do its work in a child, as "
      "`unshare --fork` does");
}

Error own_userfaultfd() {
  return failure(
      "it has a userfaultfd of its own, or belongs to another cgroup's pager (see docs/limits.md)");
}

Error ring_in_the_way(std::string_view how) {
  return failure(
      "it {} an io_uring, through which it could discard pages unseen; if it never sends "
      "MADV_GUARD_INSTALL that way, use --trust-io-uring, or where the agent starts the pager, the "
      "annotation spillway.trust-io-uring or the setting trust_io_uring (see docs/limits.md)",
      how);
}

Error no_room_for_a_thread() {
  return failure(
      "it may not have one more thread, and paging needs one; raise its RLIMIT_NPROC (ulimit -u) "
      "or give the pager CAP_SYS_RESOURCE, or raise its cgroup's pids.max");
}

Error no_room_to_lock() {
  return failure(
      "it has called mlockall(MCL_FUTURE) and may lock no more, and paging needs a few new pages; "
      "raise its RLIMIT_MEMLOCK (ulimit -l)");
}

Error differing_filters() {
  return failure("its threads have different seccomp filters, so it cannot be given one more");
}

}  // namespace spillway::obstacles
