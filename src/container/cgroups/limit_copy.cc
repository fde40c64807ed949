#include "container/cgroups/limit_copy.h"

#include <fcntl.h>
#include <linux/bpf.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/text.h"

namespace spillway {
namespace {

bool is_copied(const Path& file) {
  constexpr std::array kEndings = {".max",  ".high",  ".low",  ".min", ".weight",
                                   ".idle", ".burst", ".cpus", ".mems"};
  const std::string name = file.filename();
  return std::ranges::count(kEndings, file.extension().native()) != 0 &&
         !name.starts_with("cgroup.") && name != "memory.swap.max";
}

// A file with a line for each device takes one line in a write.
Status copy_setting(const Path& from, const Path& to) {
  TRY_ASSIGN(const std::string wanted, read_file(from));
  if (wanted != read_file(to).value_or("")) {
    for (const std::string_view line : split(wanted, '\n')) {
      // An idle cgroup shows a weight of 0, which cannot be written.
      TRY(from.filename() == "cpu.weight" && line == "0" ? Status() : write_file(to, line));
    }
  }
  return {};
}

// The kernel insists on zeros in all that a command does not use.
bpf_attr empty_bpf_request() {
  bpf_attr request;
  std::memset(&request, 0, sizeof request);
  return request;
}

struct AttachedPrograms {
  std::vector<uint32_t> ids;
  uint32_t flags = 0;
};

// None if the kernel has no such hook for cgroups.
AttachedPrograms programs_at(const Fd& cgroup, uint32_t hook) {
  constexpr uint32_t kMostPrograms = 64;  // The kernel's BPF_CGROUP_MAX_PROGS.
  std::vector<uint32_t> ids(kMostPrograms);
  bpf_attr request = empty_bpf_request();
  request.query.target_fd = cgroup.get();
  request.query.attach_type = hook;
  request.query.prog_ids = reinterpret_cast<uintptr_t>(ids.data());
  request.query.prog_cnt = kMostPrograms;
  const bool exists = ::syscall(SYS_bpf, BPF_PROG_QUERY, &request, sizeof request) == 0;
  ids.resize(exists ? request.query.prog_cnt : 0);
  return {std::move(ids), request.query.attach_flags};
}

Status attach_program(uint32_t id, const Fd& cgroup, uint32_t hook, uint32_t flags) {
  bpf_attr request = empty_bpf_request();
  request.prog_id = id;
  const Fd program(
      static_cast<int>(::syscall(SYS_bpf, BPF_PROG_GET_FD_BY_ID, &request, sizeof request)));
  request = empty_bpf_request();
  request.target_fd = cgroup.get();
  request.attach_bpf_fd = program.get();
  request.attach_type = hook;
  request.attach_flags = flags;
  if (!program || ::syscall(SYS_bpf, BPF_PROG_ATTACH, &request, sizeof request) < 0) {
    return errno_failure("put the job under its caller's BPF program {}", id);
  }
  return {};
}

Status copy_programs(const Path& from, const Path& to) {
  constexpr uint32_t kHooksToTry = 128;  // Newer kernels have more than our headers name.
  TRY_ASSIGN(const Fd source, open_file(from, O_RDONLY | O_DIRECTORY));
  TRY_ASSIGN(const Fd target, open_file(to, O_RDONLY | O_DIRECTORY));
  for (uint32_t hook = 0; hook < kHooksToTry; ++hook) {
    const AttachedPrograms wanted = programs_at(source, hook);
    for (const uint32_t id : wanted.ids) {
      if (std::ranges::count(programs_at(target, hook).ids, id) == 0) {
        TRY(attach_program(id, target, hook, wanted.flags));
      }
    }
  }
  return {};
}

}  // namespace

Status copy_limits(const Path& from, const Path& to) {
  TRY_ASSIGN(std::vector<Path> files, list_folder(from));
  std::ranges::sort(files);  // cpu.max bounds cpu.max.burst.
  for (const Path& file : files) {
    TRY(is_copied(file) ? copy_setting(file, to / file.filename()) : Status());
  }
  return copy_programs(from, to);
}

}  // namespace spillway
