#pragma once

#include <linux/filter.h>
#include <sched.h>
#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <ctime>
#include <functional>
#include <source_location>
#include <span>

namespace programs {

// Flags for clone(), as leak checkers use them.
constexpr int kShareMemory = CLONE_VM | CLONE_UNTRACED;

// Forks a child that runs `body` and exits with status 0.
pid_t in_child(const std::function<void()>& body);

// Waits for the child, and fails unless it exited with status 0.
void join_child(pid_t child, std::source_location where = std::source_location::current());

// Runs `body(0)` to `body(count - 1)`, each on its own thread, all released at the same moment.
void in_threads(size_t count, const std::function<void(size_t)>& body);

// An empty, nameless file in $TMPDIR or /var/tmp, open for reading and writing.
int scratch_file(int extra_flags = 0);

// Puts the calling thread, and all that it starts, under a seccomp filter.
void install_filter(std::span<sock_filter> code);
// The same, with a filter that gives `verdict` for those system calls and allows all others.
void filter_calls(std::initializer_list<uint32_t> calls, uint32_t verdict);

// A userfaultfd lets a program hold one of its own faults or forks up, to set a scene.
int own_userfaultfd(uint64_t features);
void register_page(int userfaultfd, uintptr_t page);

// Zero once woken, else the errno.
int futex_wait(const void* word, uint32_t expected, const timespec* timeout);
void futex_wake_all(const void* word);

// Carries pages, or a signal to go on, between threads or across a fork.
class Pipe {
 public:
  Pipe();
  ~Pipe();
  Pipe(const Pipe&) = delete;
  Pipe& operator=(const Pipe&) = delete;

  void send(const void* data, size_t size) const;
  void receive(void* data, size_t size) const;
  void post() const;
  void await() const;

  // Closing the writing end makes a reader fail, not hang, when the last writer dies.
  void close_writing_end();
  int reading_end() const { return ends_[0]; }
  int writing_end() const { return ends_[1]; }

 private:
  int ends_[2];
};

}  // namespace programs
