#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <fstream>
#include <functional>
#include <string>
#include <thread>

#include "hazards/hazard.h"

namespace programs {

inline void repeat_for(std::chrono::milliseconds duration, const std::function<void()>& step) {
  for (const auto end = std::chrono::steady_clock::now() + duration;
       std::chrono::steady_clock::now() < end;) {
    step();
  }
}

// Moving cold pages makes a pager stop every thread.
inline void cause_a_stop(Pages& pages) {
  void* const to = SYS(mmap(nullptr, pages.bytes(), PROT_NONE, kPrivate, -1, 0));
  SYS(mremap(pages.at(0), pages.bytes(), pages.bytes(), MREMAP_MAYMOVE | MREMAP_FIXED, to));
  pages.now_at(to, pages.count());
}

inline std::jthread keep_causing_stops(Pages& pages) {
  return std::jthread([&](const std::stop_token& stop) {
    for (int pause = 0; !stop.stop_requested(); pause = (pause + 1700) % 8000) {
      cause_a_stop(pages);
      usleep(pause);
    }
  });
}

// Until the thread sleeps in a function of the kernel's whose name has one of those in it.
inline void await_sleep_in(const std::atomic<pid_t>& thread,
                           std::initializer_list<std::string_view> names) {
  std::string channel;
  const auto matches = [&](std::string_view name) { return channel.find(name) != channel.npos; };
  for (; std::ranges::none_of(names, matches); usleep(1000)) {
    std::ifstream(fmt::format("/proc/self/task/{}/wchan", thread.load())) >> channel;
  }
}

inline void await_sleep_in(const std::atomic<pid_t>& thread, std::string_view name) {
  await_sleep_in(thread, {name});
}

}  // namespace programs
