// Preloaded into a pager: it loses its processor for a moment before each list that it sends to a
// helper, and so between its last look at the threads and the move of a batch. If the file
// $STALL_TRIGGER exists, it removes that, and stalls for long on both sides of one move.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <cstring>

namespace {

constexpr uint32_t kMoveIoctl = 0xc028'aa05;
constexpr useconds_t kLongStall = 300'000;

bool is_triggered_by(const msghdr& list) {
  const char* const trigger = getenv("STALL_TRIGGER");
  const iovec& calls = list.msg_iov[list.msg_iovlen - 1];
  return trigger != nullptr &&
         memmem(calls.iov_base, calls.iov_len, &kMoveIoctl, sizeof kMoveIoctl) != nullptr &&
         unlink(trigger) == 0;
}

}  // namespace

extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  int type = 0;
  socklen_t size = sizeof type;
  if (getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size) < 0 || type != SOCK_SEQPACKET) {
    return syscall(SYS_sendmsg, socket, message, flags);
  }
  const bool triggered = is_triggered_by(*message);
  usleep(triggered ? kLongStall : 500);
  const ssize_t sent = syscall(SYS_sendmsg, socket, message, flags);
  if (triggered) {
    usleep(kLongStall);
  }
  return sent;
}
