// Preloaded into a pager: it loses its processor for a moment before each list that it sends to a
// helper, and so between its last look at the threads and the move of a batch.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  int type = 0;
  socklen_t size = sizeof type;
  if (getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size) == 0 && type == SOCK_SEQPACKET) {
    usleep(500);
  }
  return syscall(SYS_sendmsg, socket, message, flags);
}
