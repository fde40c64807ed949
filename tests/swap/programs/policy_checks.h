#pragma once

#include <unistd.h>

#include <map>
#include <span>
#include <string_view>

#include "kit/expect.h"
#include "kit/pages.h"
#include "policy/pagemap.h"

// What the programs that check the policy on real memory have in common.
namespace programs {

#define NAMED(check) \
  { #check, check }

// Runs the check that the command line names, or else lists them all.
inline void run_named(std::span<char*> words,
                      const std::map<std::string_view, void (*)()>& checks) {
  if (words.size() == 1) {
    for (const auto& [name, check] : checks) {
      fmt::print("{}\n", name);
    }
    return;
  }
  EXPECT(checks.contains(words[1]), "usage: {} [CHECK]", words[0]);
  checks.at(words[1])();
}

inline uintptr_t address_of(const Pages& pages) {
  return reinterpret_cast<uintptr_t>(pages.at(0));
}

// Whole regions, which are not yet touched.
inline Pages map_regions(size_t count, int flags = kPrivate, int file = -1) {
  using spillway::policy::kRegionBytes;
  using spillway::policy::kRegionPages;
  const Pages room = Pages::map((count + 1) * kRegionPages);
  auto* const start = reinterpret_cast<void*>(spillway::round_up(address_of(room), kRegionBytes));
  SYS(mmap(start, count * kRegionBytes, kReadWrite, MAP_FIXED | flags, file, 0));
  return {start, count * kRegionPages};
}

inline void move_to_cgroup(std::string_view name) {
  EXPECT(spillway::write_file(fmt::format("/sys/fs/cgroup/{}/cgroup.procs", name), "0"),
         "it cannot move to the cgroup {}", name);
}

}  // namespace programs
