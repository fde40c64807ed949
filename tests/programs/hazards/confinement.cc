// Programs that close descriptors, drop privileges or filter their own system calls.

#include <fcntl.h>
#include <grp.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <iterator>
#include <set>
#include <string>

#include "hazards/hazard.h"

namespace programs {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kNobody = 65534;

void page_on_and_fork(const Pages& pages) {
  pages.check_all();
  join_child(in_child([&] { pages.check_all(); }));
  spilled().check_all();
}

std::set<std::string> open_descriptors() {
  std::set<std::string> names;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    names.insert(entry.path().filename());
  }
  return names;
}

HAZARD(no_strange_descriptors) {
  const auto before = open_descriptors();
  const Pages pages = spilled();
  pages.check_all();
  const auto after = open_descriptors();
  EXPECT(after == before, "descriptors {} became {}", fmt::join(before, " "),
         fmt::join(after, " "));
}

HAZARD(close_all_descriptors) {
  const Pages pages = spilled();
  SYS(close_range(STDERR_FILENO + 1, ~0U, 0));
  close(STDIN_FILENO);
  close(STDOUT_FILENO);
  page_on_and_fork(pages);
}

// The kernel refuses this to a thread that shares its working directory with another.
HAZARD(enter_a_mount_namespace) {
  const Pages pages = spilled();
  SYS(setns(SYS(open("/proc/self/ns/mnt", O_RDONLY)), CLONE_NEWNS));
  pages.check_all();
}

void become_nobody() {
  SYS(setgroups(0, nullptr));
  SYS(setresgid(kNobody, kNobody, kNobody));
  SYS(setresuid(kNobody, kNobody, kNobody));
}

HAZARD(unprivileged_from_the_start) {
  become_nobody();
  page_on_and_fork(spilled());
}

std::string status_field(const fs::path& task, const std::string& name) {
  std::ifstream status(task / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(name + ":\t")) {
      return line.substr(name.size() + 2);
    }
  }
  return "";
}

// The threads of all processes whose memory holds this mark at this address.
std::vector<fs::path> tasks_holding(const volatile Tag* address, Tag mark) {
  std::ifstream own_cgroup("/proc/self/cgroup");
  const std::string container(std::istreambuf_iterator<char>(own_cgroup), {});
  std::vector<fs::path> tasks;
  for (const auto& process : fs::directory_iterator("/proc")) {
    std::error_code gone;
    std::string cgroup;
    std::getline(std::ifstream(process.path() / "cgroup"), cgroup, '\0');
    if (cgroup != container) {
      continue;
    }
    const int memory = open((process.path() / "mem").c_str(), O_RDONLY);
    Tag seen = kZeros;
    if (pread(memory, &seen, sizeof seen, reinterpret_cast<off_t>(address)) > 0 && seen == mark) {
      for (const auto& task : fs::directory_iterator(process.path() / "task", gone)) {
        tasks.push_back(task.path());
      }
    }
    close(memory);
  }
  return tasks;
}

// Whoever shares a program's memory can be taken over by it, so must have no more privilege.
HAZARD(drop_privileges_while_paging) {
  const Pages mark_page = Pages::map(1);
  auto* const mark_address = reinterpret_cast<volatile Tag*>(mark_page.at(0));
  const Tag mark = fresh_tag();
  Pipe dropped;
  const Pipe inspected;
  const pid_t child = in_child([&] {
    SYS(mlock(mark_page.at(0), kPage));
    const Pages pages = spilled();
    become_nobody();
    page_on_and_fork(pages);
    *mark_address = mark;
    dropped.post();
    inspected.await();
  });
  dropped.close_writing_end();
  dropped.await();
  const auto tasks = tasks_holding(mark_address, mark);
  EXPECT(!tasks.empty(), "the search did not even find the program itself");
  for (const fs::path& task : tasks) {
    const std::string capabilities = status_field(task, "CapPrm");
    EXPECT(capabilities.find_first_not_of('0') == std::string::npos, "{} keeps capabilities {}",
           task.string(), capabilities);
    const std::string users = "\t" + status_field(task, "Uid") + "\t";
    EXPECT(users.find("\t0\t") == std::string::npos, "{} is still root", task.string());
  }
  inspected.post();
  join_child(child);
}

HAZARD(seccomp_denies_userfaultfd) {
  filter_calls({SYS_userfaultfd}, SECCOMP_RET_ERRNO | EPERM);
  page_on_and_fork(spilled());
  EXPECT(syscall(SYS_userfaultfd, 0) == -1 && errno == EPERM, "the filter no longer applies");
}

// As systemd's SystemCallFilter=@system-service ~@privileged does.
HAZARD(seccomp_kills_on_privileged_calls) {
  become_nobody();
  filter_calls({SYS_capset, SYS_setgroups, SYS_setresuid, SYS_seccomp}, SECCOMP_RET_KILL_PROCESS);
  page_on_and_fork(spilled());
}

HAZARD(seccomp_kills_on_calls_that_change_privilege_or_protection) {
  filter_calls({SYS_capset, SYS_setgroups, SYS_setresgid, SYS_setresuid, SYS_seccomp, SYS_prctl,
                SYS_recvmsg, SYS_munlock, SYS_mprotect},
               SECCOMP_RET_KILL_PROCESS);
  page_on_and_fork(spilled());
}

HAZARD(seccomp_kills_on_userfaultfd) {
  become_nobody();
  filter_calls({SYS_userfaultfd}, SECCOMP_RET_KILL_PROCESS);
  page_on_and_fork(spilled());
}

}  // namespace
}  // namespace programs
