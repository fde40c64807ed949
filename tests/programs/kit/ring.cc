#include "kit/ring.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "kit/expect.h"

namespace programs {
namespace {

io_uring_sqe request_to_advise(const Pages& pages, int advice) {
  io_uring_sqe request{.opcode = IORING_OP_MADVISE};
  request.addr = reinterpret_cast<uintptr_t>(pages.at(0));
  request.len = pages.bytes();
  request.fadvise_advice = advice;
  return request;
}

}  // namespace

Ring::Ring(uint32_t flags, uint32_t entries) : layout_{.flags = flags} {
  constexpr int kShared = MAP_SHARED | MAP_POPULATE;
  fd_ = static_cast<int>(SYS(syscall(SYS_io_uring_setup, entries, &layout_)));
  EXPECT(layout_.flags == flags, "the flags {:#x} came back as {:#x}", flags, layout_.flags);
  queues_ = static_cast<char*>(SYS(mmap(nullptr, kPage, kReadWrite, kShared, fd_, 0)));
  request_ = static_cast<io_uring_sqe*>(
      SYS(mmap(nullptr, kPage, kReadWrite, kShared, fd_, IORING_OFF_SQES)));
  if ((flags & IORING_SETUP_R_DISABLED) != 0) {
    SYS(syscall(SYS_io_uring_register, fd_, IORING_REGISTER_ENABLE_RINGS, nullptr, 0));
  }
}

Ring::~Ring() {
  SYS(munmap(queues_, kPage));
  SYS(munmap(request_, kPage));
  SYS(close(fd_));
}

void Ring::register_buffer(void* start, size_t bytes) const {
  const iovec buffer{start, bytes};
  SYS(syscall(SYS_io_uring_register, fd_, IORING_REGISTER_BUFFERS, &buffer, 1));
}

int Ring::perform(const io_uring_sqe& request) const {
  *request_ = request;
  ++counter(layout_.sq_off.tail);
  SYS(syscall(SYS_io_uring_enter, fd_, 1, 0, IORING_ENTER_SQ_WAKEUP, nullptr, 0));
  return await_answer();
}

std::pair<int, int> Ring::perform_linked(const io_uring_sqe& first,
                                         const io_uring_sqe& second) const {
  request_[0] = first;
  request_[0].flags |= IOSQE_IO_HARDLINK;
  request_[1] = second;
  const uint32_t place = (counter(layout_.sq_off.tail) + 1) % layout_.sq_entries;
  const auto index_of_second = counter(layout_.sq_off.array + place * sizeof(uint32_t));
  index_of_second = 1;
  counter(layout_.sq_off.tail) += 2;
  SYS(syscall(SYS_io_uring_enter, fd_, 2, 0, 0, nullptr, 0));
  const std::pair<int, int> answers{await_answer(), await_answer()};
  index_of_second = 0;
  return answers;
}

int Ring::await_answer() const {
  while (!has_answer()) {
    syscall(SYS_io_uring_enter, fd_, 0, 1, IORING_ENTER_GETEVENTS, nullptr, 0);
  }
  return take_answer();
}

void Ring::submit_and_wait(const io_uring_sqe& request) const {
  *request_ = request;
  ++counter(layout_.sq_off.tail);
  EXPECT(SYS(syscall(SYS_io_uring_enter, fd_, 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0)) == 1,
         "it was not submitted");
}

int Ring::perform_in_one_call(const io_uring_sqe& request) const {
  submit_and_wait(request);
  EXPECT(has_answer(), "the call has returned before its completion");
  return take_answer();
}

bool Ring::has_answer() const {
  return counter(layout_.cq_off.head) != counter(layout_.cq_off.tail);
}

bool Ring::drop_answer() const {
  const bool any = has_answer();
  counter(layout_.cq_off.head) += any ? 1 : 0;
  return any;
}

int Ring::take_answer() const {
  const auto* answers = reinterpret_cast<const io_uring_cqe*>(queues_ + layout_.cq_off.cqes);
  return answers[counter(layout_.cq_off.head)++ % layout_.cq_entries].res;
}

int Ring::advise(const Pages& pages, int advice) const {
  return perform(request_to_advise(pages, advice));
}

int Ring::advise_and_then(const Pages& pages, int advice, const io_uring_sqe& next) const {
  return perform_linked(request_to_advise(pages, advice), next).second;
}

std::atomic_ref<uint32_t> Ring::counter(uint32_t offset) const {
  return std::atomic_ref(*reinterpret_cast<uint32_t*>(queues_ + offset));
}

}  // namespace programs
