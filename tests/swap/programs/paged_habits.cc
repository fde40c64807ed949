// paged_habits [HABIT]: does one thing that a join could spoil, under a limit of 80 MiB on cgroup
// v2. It checks its bytes, and prints the MiB that it is then charged in memory and swap together.

#include <fcntl.h>
#include <linux/io_uring.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>

#include "base/text.h"
#include "kit/system.h"
#include "policy_checks.h"

namespace {

using namespace programs;
using namespace spillway;
using policy::kRegionBytes;
using policy::kRegionPages;

// It rests after each region, so that an emulated agent can follow.
void for_each_page(const Pages& pages, const std::function<void(size_t)>& use) {
  for (size_t page = 0; page < pages.count(); ++page) {
    use(page);
    if (page % kRegionPages == 0) {
      usleep(40'000);
    }
  }
}

Pages fill(Pages pages) {
  for_each_page(pages, [&](size_t page) { pages.write(page); });
  return pages;
}

Pages take_mib(size_t mib) {
  return fill(map_regions(mib / 2));
}

// The counts are not read in one step, and the kernel brings some up to date only every 2 s.
void print_charge() {
  const std::string membership = *read_file("/proc/self/cgroup");
  const Path cgroup = "/sys/fs/cgroup" + membership.substr(3, membership.size() - 4);
  std::array<uint64_t, 5> charges{};
  for (uint64_t& charge : charges) {
    usleep(200'000);
    const std::string parts = *read_file(cgroup / "memory.stat");
    charge = to_number(*read_file(cgroup / "memory.current")) +
             to_number(*read_file(cgroup / "memory.swap.current"));
    for (const char* part : {"\nswapcached", "\nactive_file", "\ninactive_file"}) {
      charge -= *number_after(parts, part);
    }
  }
  std::ranges::sort(charges);
  fmt::print("{}\n", charges[charges.size() / 2] / kMiB);
}

// A child keeps a snapshot, while the parent reads all and updates one page in six.
void snapshot() {
  Pages table = take_mib(96);
  const Pipe ended;
  const pid_t child = in_child([&] { ended.await(); });
  for (int pass = 0; pass < 2; ++pass) {
    for_each_page(table,
                  [&](size_t page) { page % 6 == 0 ? table.write(page) : table.check(page); });
  }
  print_charge();
  ended.post();
  join_child(child);
}

// Half of each region goes back, as an allocator gives it.
void give_back() {
  const Pages first = take_mib(88);
  Pages heap = map_regions(20);
  for_each_page(heap, [&](size_t page) {
    heap.write(page);
    if (page % kRegionPages == kRegionPages - 1) {
      SYS(madvise(heap.at(page + 1 - kRegionPages / 2), kRegionBytes / 2, MADV_FREE));
    }
  });
  take_mib(72);
  print_charge();
  for (size_t page = 0; page < heap.count(); page += kRegionPages) {
    heap.check(page);
  }
}

// The file is another cgroup's.
void private_copy() {
  const int file = SYS(open("/dev/shm/template", O_RDONLY));
  const Pages first = take_mib(48);
  const Pages copy = fill(map_regions(16, MAP_PRIVATE, file));
  take_mib(72);
  print_charge();
  copy.check_all();
}

// A part of a huge page counts as all of it against the limit on locked memory.
bool can_pin_small_buffers(const Pages& heap) {
  std::array<iovec, 16> buffers{};
  for (size_t index = 0; index < buffers.size(); ++index) {
    buffers[index] = {heap.at(index * kRegionPages), kPage};
  }
  io_uring_params layout{};
  const Fd ring(static_cast<int>(SYS(syscall(SYS_io_uring_setup, 1, &layout))));
  return syscall(SYS_io_uring_register, ring.get(), IORING_REGISTER_BUFFERS, buffers.data(),
                 buffers.size()) == 0;
}

void pin_buffers() {
  constexpr rlimit kUsual{8 * kMiB, 8 * kMiB};
  SYS(setrlimit(RLIMIT_MEMLOCK, &kUsual));
  SYS(setuid(1000));
  Pages heap = map_regions(24);
  for (int pass = 0; pass < 6; ++pass) {
    heap = fill(heap);
  }
  EXPECT(can_pin_small_buffers(heap), "a job that fits cannot pin 64 KiB");
  take_mib(48);
  heap = fill(heap);
  print_charge();
  // What was joined to leave, and has stayed, is split at the policy's next look.
  for (int tries = 0; !can_pin_small_buffers(heap); ++tries) {
    EXPECT(tries < 30, "a job that has been paged cannot pin 64 KiB");
    sleep(1);
  }
  heap.check_all();
}

}  // namespace

int main(int count, char** words) {
  run_named({words, static_cast<size_t>(count)},
            {NAMED(snapshot), NAMED(give_back), NAMED(private_copy), NAMED(pin_buffers)});
}
