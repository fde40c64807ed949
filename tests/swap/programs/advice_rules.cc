// advice_rules [CHECK]: tries one of the policy's rules for what it fetches and what it may send
// out, on this process's own memory. test_policy_rules.py prepares the host.

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <future>

#include "kit/system.h"
#include "policy/eviction/advising.h"
#include "policy/eviction/cgroup_regions.h"
#include "policy/readahead/process_memory.h"
#include "policy_checks.h"

namespace {

using namespace programs;
using namespace spillway;
using namespace spillway::policy;

void leave_memory(const Pages& pages, std::string_view cgroup = "own") {
  while (pages.pages_out() != pages.count()) {
    SYS(madvise(pages.at(0), pages.bytes(), MADV_PAGEOUT));
    std::ignore = write_file(fmt::format("/sys/fs/cgroup/{}/memory.reclaim", cgroup), "4M");
  }
}

// It plays the agent, and moves this process to /other for that. The pages stay with their cgroup.
struct Fetcher {
  Fetcher() {
    move_to_cgroup("other");
    memory.emplace("/sys/fs/cgroup/own", queue);
  }

  // As after a fault on the first page. A queue drops what has waited long, so it asks thrice.
  void fetch(pid_t process, const Pages& pages) {
    for (int round = 0; round < 3; ++round) {
      memory->fetch(process, Range::of_pages(address_of(pages), pages.count()), address_of(pages));
      const auto done = std::make_shared<std::promise<void>>();
      queue.add(monotonic_now() + 1h, [done] { done->set_value(); });
      done->get_future().wait();
    }
  }

  AdviceQueue queue{"fetcher", 1};
  std::optional<ProcessMemory> memory;
};

void fetch(pid_t process, const Pages& pages) {
  Fetcher().fetch(process, pages);
}

void await_fetched(const Pages& pages, const std::function<void()>& ask) {
  while (pages.pages_out() != 0) {
    ask();
  }
}

// Maps a file that is not in memory over these pages.
void cover_with_file(const Pages& pages) {
  const int file = scratch_file();
  SYS(fallocate(file, 0, 0, static_cast<off_t>(pages.bytes())));
  SYS(mmap(pages.at(0), pages.bytes(), kReadWrite, MAP_FIXED | MAP_SHARED, file, 0));
  SYS(madvise(pages.at(0), pages.bytes(), MADV_RANDOM));
}

void a_mapped_file_is_not_fetched() {
  const Pages file = map_regions(1);
  cover_with_file(file);
  file.check(0);
  fetch(getpid(), file);
  EXPECT(file.pages_out() == file.count() - 1, "{} pages were read",
         file.count() - file.pages_out());
}

template <int kFlags>
void memory_is_fetched_without_the_file_beside_it() {
  const Pages both = map_regions(1, kFlags);
  Pages memory(both.at(0), kRegionPages / 2);
  const Pages file(both.at(memory.count()), memory.count());
  cover_with_file(file);
  memory.write_all();
  leave_memory(memory);
  memory.check(0);
  await_fetched(memory, [&] { fetch(getpid(), both); });
  EXPECT(file.pages_out() == file.count(), "the file was read");
  memory.check_all();
}

void anonymous_memory_is_fetched() {
  memory_is_fetched_without_the_file_beside_it<kPrivate>();
}

void shared_memory_is_fetched() {
  memory_is_fetched_without_the_file_beside_it<kAnonymousShared>();
}

void fetching_ends_once_it_has_charged_the_agent() {
  SYS(mkdir("/sys/fs/cgroup/system/removed", S_IRWXU));
  move_to_cgroup("system/removed");
  Pages all = map_regions(2);
  all.write_all();
  leave_memory(all, "system/removed");
  Pages witness = Pages::map(1);
  witness.write(0);
  Fetcher fetcher;
  const Pages first(all.at(0), kRegionPages);
  const Pages second(all.at(kRegionPages), kRegionPages);
  SYS(rmdir("/sys/fs/cgroup/system/removed"));
  // Its pages are shown as its parent's once the kernel has taken it offline.
  const uint64_t frame = Pagemap(getpid()).entry(address_of(witness)) & Pagemap::kFrame;
  while (Frames::of_this_thread()->cgroup_of(frame) !=
         Cgroup::open("/sys/fs/cgroup/system")->id()) {
    usleep(10'000);
  }
  await_fetched(first, [&] { fetcher.fetch(getpid(), first); });
  all.check(0);
  fetcher.fetch(getpid(), first);
  fetcher.fetch(getpid(), second);
  EXPECT(second.pages_out() == second.count(), "it fetches on");
}

// The fetcher's own node is the first.
void fetched_pages_keep_to_the_cpuset() {
  Pages pages = map_regions(1);
  const Pipe has_left;
  const pid_t child = in_child([&] {
    move_to_cgroup("second-node");
    pages.write_all();
    leave_memory(pages, "second-node");
    has_left.post();
    await_fetched(pages, [] { usleep(10'000); });
    pages.check_all();
    for (size_t page = 0; page < pages.count(); ++page) {
      int node = -1;
      SYS(syscall(SYS_get_mempolicy, &node, nullptr, 0, pages.at(page), MPOL_F_NODE | MPOL_F_ADDR));
      EXPECT(node == 1, "page {} is on node {}", page, node);
    }
  });
  has_left.await();
  for (siginfo_t end{}; end.si_pid == 0;) {
    fetch(child, pages);
    SYS(waitid(P_PID, child, &end, WEXITED | WNOHANG | WNOWAIT));
  }
  join_child(child);
}

// How many processes of the container offer the policy their view of this region.
size_t count_offered(std::string_view container, const Pages& region, bool is_sampled = true) {
  const Cgroup cgroup = *Cgroup::open(Path("/sys/fs/cgroup") / container);
  PageTables tables = *PageTables::open();
  CgroupRegions regions(cgroup, tables, *Frames::of_this_thread());
  return std::ranges::count_if(regions.list(), [&](RegionId id) {
    return id.start == address_of(region) && (!is_sampled || regions.sample(id));
  });
}

void an_ancestors_protection_holds() {
  move_to_cgroup("system/slice/service");
  Pages region = map_regions(1);
  region.write_all();
  for (const char* name : {"memory.min", "memory.low"}) {
    const Path setting = Path("/sys/fs/cgroup/system/slice") / name;
    EXPECT(count_offered("system", region) == 1, "it is not offered without protection");
    EXPECT(write_file(setting, "8M"), "it cannot be protected");
    EXPECT(count_offered("system", region) == 0, "it is offered in spite of {}", name);
    EXPECT(count_offered("system/slice", region) == 1, "a container's own {} hides it", name);
    EXPECT(write_file(setting, "0"), "the protection stays");
  }
}

// Cgroup v1 keeps a cgroup from swap only by its swappiness, which advice passes over.
void anothers_file_is_not_paged_out() {
  const int file = SYS(memfd_create("anothers", 0));
  join_child(in_child([&] {
    move_to_cgroup("other");
    SYS(fallocate(file, 0, 0, kRegionBytes));
  }));
  Pages region = map_regions(1, MAP_PRIVATE, file);
  for (size_t page = 0; page < region.count(); ++page) {
    page < kRegionPages / 2 ? region.write(page) : region.check(page);
  }
  SoftLimit limit("/sys/fs/cgroup/own");
  const Pagemap pagemap(getpid());
  const auto present = [&] {
    return Pagemap::pages_with(pagemap.region(address_of(region)), Pagemap::kPresent);
  };
  while (present().front() != 0) {
    carry_out({.kind = Advice::Kind::kPageOut, .first = {getpid(), address_of(region)}}, limit);
  }
  const unsigned left = count_pages(present(), kAllChunks << kRegionChunks / 2);
  EXPECT(left == kRegionPages / 2, "only {} of the file's pages are left", left);
}

void hugetlb_pages_are_not_listed() {
  Pages region = map_regions(1, kAnonymousShared | MAP_HUGETLB);
  region.write_all();
  EXPECT(count_offered("own", region, /*is_sampled=*/false) == 0, "a record is kept");
}

void a_shared_huge_page_is_listed_once() {
  Pages region = map_regions(1);
  SYS(madvise(region.at(0), region.bytes(), MADV_HUGEPAGE));
  region.write_all();
  const Pipe counted;
  const pid_t child = in_child([&] { counted.await(); });
  const size_t count = count_offered("own", region, /*is_sampled=*/false);
  counted.post();
  join_child(child);
  EXPECT(count == 1, "{} records are kept", count);
}

}  // namespace

int main(int count, char** words) {
  run_named({words, static_cast<size_t>(count)},
            {NAMED(a_mapped_file_is_not_fetched), NAMED(anonymous_memory_is_fetched),
             NAMED(shared_memory_is_fetched), NAMED(fetched_pages_keep_to_the_cpuset),
             NAMED(an_ancestors_protection_holds), NAMED(anothers_file_is_not_paged_out),
             NAMED(fetching_ends_once_it_has_charged_the_agent),
             NAMED(hugetlb_pages_are_not_listed), NAMED(a_shared_huge_page_is_listed_once)});
}
