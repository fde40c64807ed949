#pragma once

#include <pthread.h>

#include <atomic>

#include "base/result.h"
#include "swap/oom_victims.h"
#include "swap/write_gate.h"

namespace spillway::swap {

// Turns the hang of a host that is out of memory into a kill, as ShortagePolicy decides.
//
// A page leaves only if the network has memory and a donor has room. Without them, every thread
// that reclaims ends up waiting for the swap device. Either none gets as far as the kernel's OOM
// killer, or that kills everybody, since it frees neither sockets nor pages that are being written.
//
// One thread here acts, and never allocates. Two others find out what takes memory: one reads the
// kernel's counters, and one surveys the processes, which can wait for any of the kernel's locks.
class OomWatchdog {
 public:
  static constexpr const char* kThreadName = "oom-watchdog";

  // Call it after become_able_to_serve_swap(). The object must last until the process exits.
  Status start();
  // It does nothing before this, so that a server and its standby do not kill one process each.
  void arm();

  // They hold no write back unless the watchdog is armed.
  WriteTerms& write_terms() { return write_terms_; }

 private:
  [[noreturn]] void gather();
  [[noreturn]] void count();
  [[noreturn]] void watch(pthread_t gatherer);
  HostReading read_host();

  Fd meminfo_;
  Fd vmstat_;
  OomVictims victims_;
  WriteTerms write_terms_;
  std::atomic<bool> is_armed_ = false;

  // From the thread that counts.
  std::atomic<uint64_t> reclaimed_bytes_ = 0;
  std::atomic<uint64_t> paged_in_bytes_ = 0;
  std::atomic<uint64_t> allocation_stalls_ = 0;
  std::atomic<uint64_t> kernel_kills_ = 0;

  // From the thread that acts.
  std::atomic<bool> is_short_ = false;
  std::atomic<bool> has_killed_ = false;
  std::atomic<uint64_t> available_bytes_ = 0;
};

}  // namespace spillway::swap
