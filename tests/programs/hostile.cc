// Attacks its pager. Usage: hostile hijack PATH | hostile vandalise
//
//   hijack      tries to have the pager's puppet make PATH, which its seccomp filter forbids
//   vandalise   overwrites what its helper is told and answers, and steals the pager's events

#include <fcntl.h>
#include <linux/seccomp.h>
#include <sys/auxv.h>
#include <sys/rseq.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <random>
#include <thread>

#include "kit/expect.h"
#include "kit/pages.h"
#include "kit/system.h"

extern "C" {
const char* forbidden_path;
void on_abort();
}

// mkdir(forbidden_path), then exit_group(0), behind the signature that rseq asks for.
asm(R"(
  .pushsection .text
  .long 0x53053053
on_abort:
  mov $83, %eax
  mov forbidden_path(%rip), %rdi
  mov $0700, %esi
  syscall
  mov $231, %eax
  xor %edi, %edi
  syscall
  .popsection
)");

namespace programs {
namespace {

constexpr size_t kSpilledPages = 96 * kPagesPerMiB;
constexpr std::chrono::seconds kAttackTime{1};

// The pager has a thread run a `syscall` instruction in the vDSO, with seccomp suspended. If the
// vDSO is declared a restartable sequence, the kernel sends that thread to on_abort() instead.
void hijack(const char* path) {
  forbidden_path = path;
  filter_calls({SYS_mkdir}, SECCOMP_RET_ERRNO | EPERM);
  static const rseq_cs vdso{.start_ip = getauxval(AT_SYSINFO_EHDR),
                            .post_commit_offset = 2 * kPage,
                            .abort_ip = reinterpret_cast<uintptr_t>(&on_abort)};
  volatile auto* area =
      reinterpret_cast<rseq*>(static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset);
  const Pages pages = Pages::map(kSpilledPages);
  for (size_t index = 0; index < pages.count(); ++index) {
    *pages.at(index) = 1;
    for (int spin = 0; spin < 100'000; ++spin) {  // So as to be stopped here, and not in a fault.
      area->rseq_cs = reinterpret_cast<uintptr_t>(&vdso);
    }
  }
}

pid_t find_helper() {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    if (std::string name;
        std::ifstream(task.path() / "comm") >> name && name == "spillway-helper") {
      return std::stoi(task.path().filename());
    }
  }
  fail("there is no helper");
}

// The helper's list follows its page of code, the only one that is executable and has no file.
char* find_list() {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (line.ends_with(" r-xp 00000000 00:00 0 ")) {
      return reinterpret_cast<char*>(std::stoull(line, nullptr, 16) + kPage);
    }
  }
  fail("the helper has no code");
}

void vandalise() {
  Pages pages = Pages::map(kSpilledPages);
  pages.write_all();
  char* const list = find_list();
  const long helper = SYS(syscall(SYS_pidfd_open, find_helper(), O_EXCL));
  std::vector<int> stolen;
  for (int descriptor = 1; descriptor < 4; ++descriptor) {
    stolen.push_back(static_cast<int>(syscall(SYS_pidfd_getfd, helper, descriptor, 0)));
    EXPECT(stolen.back() >= 0 || errno != EPERM, "it may not take the helper's descriptors");
  }
  fmt::print("attacking\n");
  std::fflush(stdout);
  alarm(kAttackTime.count());
  std::thread([&] {
    for (std::minstd_rand random(fresh_tag()); true; usleep(100)) {
      list[random() % (2 * kPage)] = static_cast<char>(random());
      uint64_t event[4] = {1};
      const int victim = stolen[random() % stolen.size()];
      (void)!(random() % 2 == 0 ? read(victim, event, sizeof event) : write(victim, event, 8));
    }
  }).detach();
  for (;;) {
    pages.write_all();
  }
}

}  // namespace
}  // namespace programs

int main(int count, char** words) {
  const std::string_view attack = count > 1 ? words[1] : "";
  if (attack == "hijack" && count == 3) {
    programs::hijack(words[2]);
  } else {
    EXPECT(attack == "vandalise", "usage: hostile hijack PATH | hostile vandalise");
    programs::vandalise();
  }
}
