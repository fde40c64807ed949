// nbd_attach SOCKET DEVICE: makes the default export a block device that is fit for swap, as
// nbd-client does, and leaves a process behind to keep it so.

#include <endian.h>
#include <fcntl.h>
#include <linux/nbd.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <string_view>

#include "kit/expect.h"

int main(int /*count*/, char** words) {
  using namespace std::literals;
  // Fixed newstyle without padding, and then the option that names an export.
  constexpr std::string_view kRequest = "\0\0\0\3IHAVEOPT\0\0\0\1\0\0\0\0"sv;
  struct [[gnu::packed]] {
    std::array<char, 18> greeting;
    uint64_t size;
    uint16_t flags;
  } answer{};

  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  std::strncpy(address.sun_path, words[1], sizeof address.sun_path - 1);
  const int line = SYS(socket(AF_UNIX, SOCK_STREAM, 0));
  SYS(connect(line, reinterpret_cast<sockaddr*>(&address), sizeof address));
  SYS(write(line, kRequest.data(), kRequest.size()));
  SYS(recv(line, &answer, sizeof answer, MSG_WAITALL));

  const int device = SYS(open(words[2], O_RDWR));
  SYS(ioctl(device, NBD_SET_BLKSIZE, 4096UL));
  SYS(ioctl(device, NBD_SET_SIZE, be64toh(answer.size)));
  SYS(ioctl(device, NBD_SET_SOCK, line));
  SYS(daemon(0, 0));
  ioctl(device, NBD_DO_IT);
}
