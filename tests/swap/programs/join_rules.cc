// join_rules [CHECK]: tries one of the policy's rules for joins on this process's own memory.
// test_policy_rules.py prepares the host.

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/text.h"
#include "kit/system.h"
#include "os/pidfd.h"
#include "policy/eviction/advising.h"
#include "policy/eviction/join_gate.h"
#include "policy/eviction/joining.h"
#include "policy/frames.h"
#include "policy_checks.h"

namespace {

using namespace programs;
using namespace spillway;
using namespace spillway::policy;

bool forgets_writes = false;

Pages map_region(int file = -1) {
  Pages region = map_regions(1, file < 0 ? kPrivate : MAP_PRIVATE, file);
  region.write_all();
  return region;
}

RegionId id_of(const Pages& region) {
  return {getpid(), address_of(region)};
}

uint64_t try_to_join(const Pages& region) {
  SoftLimit limit("/sys/fs/cgroup/own");
  const uint64_t frame = join(*open_pidfd(getpid()), id_of(region), limit);
  region.check(0);
  return frame;
}

bool is_huge(const Pages& region) {
  const uint64_t frame = Pagemap(getpid()).entry(id_of(region).start) & Pagemap::kFrame;
  return Frames::of_this_thread()->is_in_huge_page(frame);
}

void expect_refusal(const Pages& region) {
  EXPECT(try_to_join(region) == 0 && !is_huge(region), "it was joined");
}

void fork_idle_child() {
  if (SYS(fork()) == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    pause();
  }
}

void send_to_swap(const Pages& region) {
  while (Pagemap::pages_with(Pagemap(getpid()).region(id_of(region).start), Pagemap::kPresent) !=
         RegionPages{}) {
    SYS(madvise(region.at(0), region.bytes(), MADV_PAGEOUT));
  }
}

void own_pages_are_joined_and_split() {
  const Pages region = map_region();
  EXPECT(check_joins(), "{}", check_joins().error().message);
  const uint64_t frame = try_to_join(region);
  EXPECT(frame != 0 && is_huge(region), "it was not joined");
  EXPECT(split_joined(*open_pidfd(getpid()), id_of(region), frame) && !is_huge(region),
         "it was not split");
  region.check_all();
}

void a_page_that_comes_back_is_split() {
  const Pages region = map_region();
  const uint64_t frame = try_to_join(region);
  EXPECT(frame != 0, "it was not joined");
  send_to_swap(region);
  region.check_all();
  while (!split_joined(*open_pidfd(getpid()), id_of(region), frame)) {
    usleep(10'000);  // It is still being written.
  }
  EXPECT(!is_huge(region), "it was not split");
  region.check_all();
}

void a_written_page_that_nobody_frees_is_split() {
  const Pages region = map_region();
  Advice split{.kind = Advice::Kind::kSplit, .first = id_of(region)};
  split.joined_frame = try_to_join(region);
  EXPECT(split.joined_frame != 0, "it was not joined");
  SYS(madvise(region.at(0), region.bytes(), MADV_PAGEOUT));
  for (SoftLimit limit("/sys/fs/cgroup/own"); split.joined_frame != 0; usleep(10'000)) {
    split.joined_frame = carry_out(split, limit).joined_frame;
  }
  region.check_all();
  EXPECT(!is_huge(region), "it has come back as a huge page");
}

void rewritten_pages_from_swap_are_joined() {
  Pages region = map_region();
  send_to_swap(region);
  region.check_all();
  region.write_all();
  EXPECT(is_own_memory(id_of(region)), "they do not count as its own");
}

void a_fork_shares() {
  const Pages region = map_region();
  fork_idle_child();
  expect_refusal(region);
}

void a_fork_shares_through_swap() {
  Pages region = map_region();
  send_to_swap(region);
  fork_idle_child();
  region.check_all();
  for (size_t page = 1; page < region.count(); ++page) {
    region.write(page);
  }
  expect_refusal(region);
}

void a_part_is_given_back() {
  const Pages region = map_region();
  SYS(madvise(region.at(kRegionPages / 2), kRegionBytes / 4, MADV_FREE));
  expect_refusal(region);
}

void a_file_is_beneath() {
  const int file = SYS(memfd_create("beneath", 0));
  SYS(fallocate(file, 0, 0, kRegionBytes));
  const Pages region = map_region(file);
  EXPECT(!is_own_memory(id_of(region)), "it counts as its own");
  expect_refusal(region);
}

void it_is_locked() {
  const Pages region = map_region();
  SYS(mlock(region.at(0), region.bytes()));
  expect_refusal(region);
}

void another_cgroup_is_charged() {
  const Pages region = map_region();
  move_to_cgroup("other");
  expect_refusal(region);
}

// There is room for half of the copy, and a cached file that can be dropped.
void room_is_made_first() {
  move_to_cgroup("unused");
  const int file = scratch_file();
  SYS(fallocate(file, 0, 0, 4 * kRegionBytes));
  const Pages cache = map_regions(4, MAP_SHARED, file);
  cache.check_all();
  SYS(munmap(cache.at(0), cache.bytes()));
  const Pages region = map_region();
  const Path cgroup = "/sys/fs/cgroup/unused";
  const auto peak = [&] { return to_number(*read_file(cgroup / "memory.peak")); };
  const Pressure pressure{.limit = peak() + kMiB, .is_limit_soft = true};
  SoftLimit limit(cgroup);
  limit.follow(pressure);
  EXPECT(join(*open_pidfd(getpid()), id_of(region), limit) != 0, "it was not joined");
  EXPECT(peak() <= pressure.limit, "it was {} bytes over", peak() - pressure.limit);
}

void huge_pages_are_off() {
  const Path setting = "/sys/kernel/mm/transparent_hugepage/enabled";
  EXPECT(check_joins() && write_file(setting, "never"), "huge pages were not on");
  EXPECT(!check_joins(), "joins are allowed");
  expect_refusal(map_region());
  EXPECT(write_file(setting, "madvise") && check_joins(), "joins are not allowed again");
}

void the_kernel_forgets_writes() {
  forgets_writes = true;
  const Status allowed = check_joins();
  EXPECT(!allowed && allowed.error().message.find("can lose") != std::string::npos,
         "the fault was not found");
}

void the_kernel_cannot_be_tested() {
  SYS(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0));
  EXPECT(!check_joins(), "joins are allowed");
  SYS(prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0));
  EXPECT(check_joins(), "it was not tested again");
}

}  // namespace

// Takes the C library's place, to play a kernel that drops a huge page's dirty bit. MADV_FREE does.
extern "C" int mprotect(void* addr, size_t len, int prot) noexcept {
  if (forgets_writes) {
    madvise(addr, len, MADV_FREE);
  }
  return static_cast<int>(syscall(SYS_mprotect, addr, len, prot));
}

int main(int count, char** words) {
  run_named(
      {words, static_cast<size_t>(count)},
      {NAMED(own_pages_are_joined_and_split), NAMED(a_page_that_comes_back_is_split),
       NAMED(rewritten_pages_from_swap_are_joined), NAMED(a_fork_shares),
       NAMED(a_fork_shares_through_swap), NAMED(a_part_is_given_back), NAMED(a_file_is_beneath),
       NAMED(it_is_locked), NAMED(another_cgroup_is_charged), NAMED(room_is_made_first),
       NAMED(a_written_page_that_nobody_frees_is_split), NAMED(huge_pages_are_off),
       NAMED(the_kernel_forgets_writes), NAMED(the_kernel_cannot_be_tested)});
}
