#pragma once

#include <linux/io_uring.h>

#include <atomic>
#include <cstdint>
#include <utility>

#include "kit/pages.h"

namespace programs {

// An io_uring that carries one request at a time. Failing to make it fails the program.
class Ring {
 public:
  // `flags` are those of io_uring_setup. A ring that is made disabled is then enabled.
  explicit Ring(uint32_t flags = 0, uint32_t entries = 1);
  ~Ring();
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;

  // Pins the pages as the ring's buffer 0, for IORING_OP_READ_FIXED and IORING_OP_WRITE_FIXED.
  void register_buffer(void* start, size_t bytes) const;

  // These wait for the result, which is negative for an error.
  int perform(const io_uring_sqe& request) const;
  int perform_in_one_call(const io_uring_sqe& request) const;
  // For a ring of two entries. The second request begins when the first has ended.
  std::pair<int, int> perform_linked(const io_uring_sqe& first, const io_uring_sqe& second) const;
  int advise(const Pages& pages, int advice) const;
  // Links `next` to it, and gives the result of that. The ring must have two entries.
  int advise_and_then(const Pages& pages, int advice, const io_uring_sqe& next) const;

  // For when another thread takes the results. The second is false if there is none.
  void submit_and_wait(const io_uring_sqe& request) const;
  bool drop_answer() const;

 private:
  bool has_answer() const;
  int await_answer() const;
  int take_answer() const;
  std::atomic_ref<uint32_t> counter(uint32_t offset) const;

  io_uring_params layout_{};
  int fd_;
  char* queues_;
  io_uring_sqe* request_;
};

}  // namespace programs
