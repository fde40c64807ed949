#pragma once

#include <fmt/core.h>
#include <sys/mman.h>

#include <cerrno>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <thread>
#include <vector>

namespace bulk {

constexpr size_t kPage = 4096;
constexpr size_t kRegion = 2 << 20;
constexpr size_t kWordsInPage = kPage / sizeof(uint64_t);

inline void require(bool condition, const char* what) {
  if (!condition) {
    fmt::print(stderr, "failed: {} (last error: {})\n", what, std::strerror(errno));
    std::_Exit(1);
  }
}

inline double now_seconds() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Private anonymous memory that starts at a huge page's boundary. It is never unmapped.
inline char* map_memory(size_t bytes, int advice = MADV_NOHUGEPAGE) {
  void* const area = ::mmap(nullptr, bytes + kRegion, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  require(area != MAP_FAILED, "mmap");
  char* const start = static_cast<char*>(area) + -reinterpret_cast<uintptr_t>(area) % kRegion;
  require(::madvise(start, bytes, advice) == 0, "madvise");
  return start;
}

inline void discard(char* start, size_t bytes) {
  require(::madvise(start, bytes, MADV_DONTNEED) == 0, "MADV_DONTNEED");
}

// What a word of memory is first given: a hash of its address, which no compressor can shrink.
inline uint64_t pattern_at(const uint64_t* word) {
  const uint64_t mixed = reinterpret_cast<uintptr_t>(word) * 0x9e3779b97f4a7c15;
  return (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9;
}

inline void write_pattern(char* start, size_t bytes) {
  auto* const words = reinterpret_cast<uint64_t*>(start);
  for (size_t i = 0; i < bytes / sizeof(uint64_t); ++i) {
    words[i] = pattern_at(&words[i]);
  }
}

// Runs `body(0)` to `body(count - 1)`, each on its own thread, and waits for them all.
void in_threads(size_t count, const auto& body) {
  std::vector<std::jthread> threads;
  for (size_t i = 0; i < count; ++i) {
    threads.emplace_back(body, i);
  }
}

}  // namespace bulk
